//go:build linux && amd64

package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// A secure connection has crypto/tls make its handshake, and then seals and opens its own records, in the loop's buffers.
// It knows only TLS 1.3 with AES-128-GCM, and no KeyUpdate.
type secure struct {
	ready    bool
	in, out  direction
	raw      []byte // has come, and is not yet a whole record
	net.Conn        // nil; only Read and Write are used
	fd, left int
	woken    chan struct{}
}

type direction struct {
	cipher.AEAD
	iv, nonce [12]byte
	header    [5]byte
	sequence  uint64
}

func (d *direction) next() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.sequence)
	d.sequence++
	return d.nonce[:]
}

var certificates = sync.OnceValue(func() []tls.Certificate { return []tls.Certificate{must(tls.LoadX509KeyPair(*tlsFile, *tlsFile))} })

func (l *loop) startHandshake(fd int) *secure {
	s := &secure{fd: fd, woken: make(chan struct{}, 1)}
	go func() {
		c := tls.Server(s, &tls.Config{Certificates: certificates(), MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, KeyLogWriter: (*keyLog)(s)})
		if c.Handshake() != nil || c.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
			s.raw = []byte{21, 3, 3, 0, 0} // open then ends the connection
		}
		l.handshaken <- int32(fd)
	}()
	return s
}

func (s *secure) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

// Read gives crypto/tls one record at a time, so that it takes nothing that follows the handshake.
func (s *secure) Read(p []byte) (int, error) {
	for s.left == 0 {
		if len(s.raw) >= 5 && len(s.raw) >= 5+int(binary.BigEndian.Uint16(s.raw[3:])) {
			s.left = 5 + int(binary.BigEndian.Uint16(s.raw[3:]))
			break
		}
		s.raw = slices.Grow(s.raw, 2048)
		if n, err := unix.Read(s.fd, s.raw[len(s.raw):cap(s.raw)]); err == unix.EAGAIN {
			<-s.woken
		} else if n <= 0 {
			return 0, io.EOF
		} else {
			s.raw = s.raw[:len(s.raw)+n]
		}
	}
	n := copy(p, s.raw[:s.left])
	s.raw, s.left = s.raw[n:], s.left-n
	return n, nil
}

func (s *secure) Write(p []byte) (int, error) {
	return unix.SendmsgN(s.fd, p, nil, nil, unix.MSG_NOSIGNAL)
}

type keyLog secure

func (k *keyLog) Write(line []byte) (int, error) {
	words, d := bytes.Fields(line), &k.in
	if !bytes.HasSuffix(words[0], []byte("_SECRET_0")) {
		return len(line), nil
	} else if words[0][0] == 'S' {
		d = &k.out
	}
	secret := must(hex.DecodeString(string(words[2])))
	d.AEAD = must(cipher.NewGCM(must(aes.NewCipher(must(hkdf.Expand(sha256.New, secret, "\x00\x10\x09tls13 key\x00", 16))))))
	copy(d.iv[:], must(hkdf.Expand(sha256.New, secret, "\x00\x0c\x08tls13 iv\x00", 12)))
	return len(line), nil
}

// open decrypts in place. over is set by an alert or a bad record.
func (s *secure) open(b []byte) (plain []byte, over bool) {
	if len(s.raw) > 0 {
		b, s.raw = append(s.raw, b...), nil
	}
	for plain = b[:0]; len(b) >= 5 && len(b) >= 5+int(binary.BigEndian.Uint16(b[3:])); {
		record := b[5:][:binary.BigEndian.Uint16(b[3:])]
		if b[0] != 23 {
			return nil, true
		}
		text, err := s.in.Open(record[:0], s.in.next(), record, b[:5])
		if err != nil || len(text) == 0 || text[len(text)-1] != 23 {
			return nil, true
		}
		plain, b = append(plain, text[:len(text)-1]...), b[5+len(record):]
	}
	if len(b) > 0 {
		s.raw = bytes.Clone(b)
	}
	return plain, false
}

func (s *secure) seal(out, head, body []byte) []byte {
	for out = slices.Grow(out, len(head)+len(body)+len(body)/256+64); len(head)+len(body) > 0; head = nil {
		n := min(len(body), 16<<10-len(head))
		size := len(head) + n + 17
		out = append(out, 23, 3, 3, byte(size>>8), byte(size))
		text := append(append(append(out[len(out):], head...), body[:n]...), 23)
		s.out.Seal(text[:0], s.out.next(), text, out[len(out)-5:])
		out, body = out[:len(out)+size], body[n:]
	}
	return out
}
