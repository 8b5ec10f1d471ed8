package secure

// This file is the record layer of TLS 1.3: sections 4.6.3, 5 and 7.2 to 7.3 of RFC 8446.

import (
	"bytes"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"readgate/internal/base/prefetch"
)

const (
	// maxUselessRecords in a row may have no text.
	maxUselessRecords = 16
	// recordsPerKey is within AES-GCM's limit of 2^24.5.
	recordsPerKey = 1 << 23
	// keyUpdate begins that message. Its last byte is 1 if it asks for one in return.
	keyUpdate = "\x18\x00\x00\x01"
)

// An alertError is a fault of the client's, as the code of the alert that tells it so.
type alertError byte

func (e alertError) Error() string { return tls.AlertError(e).Error() }

const (
	closeNotify              = 0
	errUnexpected alertError = 10
	errBadRecord  alertError = 20
	errOverflow   alertError = 22
	userCanceled             = 90
)

// farewell returns the last alert, given why reading has ended.
func farewell(readErr error) []byte {
	const warning, fatal = 1, 2
	if e, ok := errors.AsType[alertError](readErr); ok {
		return []byte{fatal, byte(e)}
	}
	return []byte{warning, closeNotify}
}

// keys protect the records of one direction.
type keys struct {
	aead      cipher.AEAD
	records   uint64 // that they have protected
	iv, nonce [12]byte
	secret    []byte
}

// keysOf takes a traffic secret, whose length tells the two suites apart.
func keysOf(secret []byte) (k keys, err error) {
	keyBytes := 16
	if len(secret) == crypto.SHA384.Size() {
		keyBytes = 32
	}
	k.secret = secret
	copy(k.iv[:], k.expand("iv", len(k.iv)))
	block, err := aes.NewCipher(k.expand("key", keyBytes))
	if err == nil {
		k.aead, err = cipher.NewGCM(block) // which the strictest mode of FIPS 140 refuses
	}
	return k, err
}

// expand is HKDF-Expand-Label with no context.
func (k *keys) expand(label string, size int) []byte {
	hash := crypto.SHA256
	if len(k.secret) == crypto.SHA384.Size() {
		hash = crypto.SHA384
	}
	label = "tls13 " + label
	key, _ := hkdf.Expand(hash.New, k.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size) // which fails only for a long one
	return key
}

// update moves on to the next secret.
func (k *keys) update() { *k, _ = keysOf(k.expand("traffic upd", len(k.secret))) } // it has worked for the first

func (k *keys) prefetch() { prefetch.Pointee(k.aead) }

func (k *keys) nextNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.records)
	return k.nonce[:]
}

// seal makes a record of what out has after an offset: room for the header, and then the text.
func (k *keys) seal(out []byte, from int, kind byte) []byte {
	out = append(out, kind)
	header, text := out[from:][:headerBytes], out[from+headerBytes:]
	copy(header, []byte{applicationData, 3, 3})
	binary.BigEndian.PutUint16(header[3:], uint16(len(text)+k.aead.Overhead()))
	out = k.aead.Seal(out[:from+headerBytes], k.nextNonce(), text, header)
	k.records++
	return out
}

// open decrypts a record in place.
func (k *keys) open(record []byte) (kind byte, text []byte, _ error) {
	text, err := k.aead.Open(record[headerBytes:headerBytes], k.nextNonce(), record[headerBytes:], record[:headerBytes])
	if err != nil {
		return 0, nil, errBadRecord
	}
	if k.records++; len(text) > maxTextBytes+1 {
		return 0, nil, errOverflow
	}
	if text = bytes.TrimRight(text, "\x00"); len(text) == 0 { // its padding
		return 0, nil, errUnexpected
	}
	return text[len(text)-1], text[:len(text)-1], nil
}

// open returns the text of a record, which has none if it is TLS's own.
func (c *Conn) open(record []byte) ([]byte, error) {
	switch kind, text, err := c.in.open(record); {
	case err != nil:
		return nil, err
	case kind == applicationData:
		return text, nil
	case kind == handshake && (string(text) == keyUpdate+"\x00" || string(text) == keyUpdate+"\x01"):
		c.in.update()
		c.owesUpdate = c.owesUpdate || text[len(keyUpdate)] == 1
		return nil, nil
	case kind != alert || len(text) != 2:
		return nil, errUnexpected
	case text[1] == closeNotify:
		return nil, io.EOF
	case text[1] == userCanceled: // which Java sends ahead of that
		return nil, nil
	default:
		return nil, fmt.Errorf("the client has sent the alert %w", tls.AlertError(text[1]))
	}
}

// appendUpdate comes before any text is sealed. It adds a KeyUpdate, if one is due.
func (c *Conn) appendUpdate(out []byte) []byte {
	if c.owesUpdate || c.out.records >= recordsPerKey {
		out = c.out.seal(append(append(out, make([]byte, headerBytes)...), keyUpdate+"\x00"...), len(out), handshake)
		c.out.update()
		c.owesUpdate = false
	}
	return out
}

// spied is what a handshake has shown: its traffic secrets, and all that the server wrote once it had those.
type spied struct{ client, server, written []byte }

// Write takes a line of the key log.
func (s *spied) Write(line []byte) (_ int, err error) {
	switch words := bytes.Fields(line); string(words[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.AppendDecode(nil, words[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.AppendDecode(nil, words[2])
	}
	return len(line), err
}

// keys returns those with which the connection goes on, if its suite is one of ours.
func (s *spied) keys(suite uint16) (in, out keys, ok bool) {
	if suite != tls.TLS_AES_128_GCM_SHA256 && suite != tls.TLS_AES_256_GCM_SHA384 || s.client == nil || s.server == nil {
		return in, out, false
	}
	in, inErr := keysOf(s.client)
	out, outErr := keysOf(s.server)
	if inErr != nil || outErr != nil {
		return in, out, false
	}
	// crypto/tls has used the server's key for any tickets, and no nonce may be used twice. Those are the records that open.
	for rest := s.written; len(rest) > 0; {
		size := headerBytes + int(binary.BigEndian.Uint16(rest[3:]))
		_, _, _ = out.open(rest[:size])
		rest = rest[size:]
	}
	return in, out, true
}
