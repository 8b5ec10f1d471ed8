// Package sigv4 reads and checks AWS's Signature Version 4, as S3's clients send it: in a header or in a presigned URL.
//
// Libraries only make signatures, each from a secret and a net/http request. A node has no secret, only a [Root],
// and may have to try many on one request, so it needs the steps apart.
package sigv4

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	algorithm  = "AWS4-HMAC-SHA256"
	timeLayout = "20060102T150405Z"
	// scopeEnd follows the day and the region in a signature's scope.
	scopeEnd = "/s3/aws4_request"
	emptySum = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	// These two are S3's. They bound how long an overheard request can be sent again.
	maxSkew     = 15 * time.Minute
	maxLifetime = 7 * 24 * time.Hour
)

// ForS3 reports whether a request is signed for S3, by any version of the signature.
func ForS3(h *fasthttp.RequestHeader, query string) bool {
	if value := h.Peek("Authorization"); bytes.HasPrefix(value, []byte("AWS")) {
		return bytes.Contains(value, []byte(scopeEnd)) || bytes.HasPrefix(value, []byte("AWS "))
	}
	return query != "" && (strings.Contains(query, "X-Amz-Credential=") || strings.Contains(query, "AWSAccessKeyId="))
}

// A Signature is what a request says of its signer.
type Signature struct {
	AccessKey     string
	SecurityToken string

	scope, time, headers string
	expires              string // in seconds; set only in a presigned URL
	sum                  [sha256.Size]byte
	text                 []byte // that was signed; see Cover
	escapedText          []byte // that was signed instead, if the path has lost escapes since
}

var (
	errVersion   = errors.New("its signature is not of Version 4: set your client's signature version to s3v4")
	errMalformed = errors.New("its signature is malformed: sign it with an S3 library, and an access key that is not empty")
)

// Parse reads the signature of a request that is ForS3. An error completes "The request was refused, because".
func Parse(h *fasthttp.RequestHeader, query string) (*Signature, error) {
	s := new(Signature)
	var scheme, credential, sum string
	if value := string(h.Peek("Authorization")); strings.HasPrefix(value, "AWS") {
		scheme, value, _ = strings.Cut(value, " ")
		_, value, _ = strings.Cut(value, "Credential=")
		end := max(0, strings.LastIndex(value, scopeEnd)) // an access key may have commas
		field := func(name string) string {
			_, rest, _ := strings.Cut(value[end:], name)
			rest, _, _ = strings.Cut(rest, ",")
			return strings.TrimSpace(rest)
		}
		credential, s.headers, sum = value[:min(len(value), end+len(scopeEnd))], field("SignedHeaders="), field("Signature=")
		s.time, s.SecurityToken = string(h.Peek("X-Amz-Date")), string(h.Peek("X-Amz-Security-Token"))
	} else {
		q, _ := url.ParseQuery(query)
		scheme, credential, s.headers, sum = q.Get("X-Amz-Algorithm"), q.Get("X-Amz-Credential"), q.Get("X-Amz-SignedHeaders"), q.Get("X-Amz-Signature")
		s.time, s.SecurityToken, s.expires = q.Get("X-Amz-Date"), q.Get("X-Amz-Security-Token"), cmp.Or(q.Get("X-Amz-Expires"), "0")
	}
	if scheme != algorithm {
		return nil, errVersion
	}
	key, forS3 := strings.CutSuffix(credential, scopeEnd)
	for range 2 { // the region and the day
		key = key[:max(0, strings.LastIndexByte(key, '/'))]
	}
	decoded, err := hex.DecodeString(sum)
	if !forS3 || key == "" || err != nil || len(decoded) != len(s.sum) {
		return nil, errMalformed
	}
	s.AccessKey, s.scope, s.sum = key, credential[len(key)+1:], [sha256.Size]byte(decoded)
	return s, nil
}

// Presigned reports whether the signature is in the URL.
func (s *Signature) Presigned() bool { return s.expires != "" }

// Covers reports whether a header is among the signed ones.
func (s *Signature) Covers(header string) bool {
	return slices.Contains(strings.Split(s.headers, ";"), strings.ToLower(header))
}

// ErrSkew is the error of a signature whose time is far from the node's. SDKs set their clocks by the answer.
var ErrSkew = fmt.Errorf("its X-Amz-Date is over %.0f minutes from the node's time: set your clock", maxSkew.Minutes())

// CheckTime refuses a signature that is not in force. An error is worded as those of Parse.
func (s *Signature) CheckTime(now time.Time) error {
	signed, err := time.Parse(timeLayout, s.time)
	seconds, _ := strconv.ParseInt(s.expires, 10, 32)
	switch age := now.Sub(signed); {
	case err != nil || !strings.HasPrefix(s.scope, s.time[:len("20060102")]):
		return errMalformed
	case age < -maxSkew, s.expires == "" && age > maxSkew:
		return ErrSkew
	case s.expires != "" && age > min(time.Duration(seconds)*time.Second, maxLifetime):
		return errors.New("its presigned URL has expired: make a new one")
	}
	return nil
}

// Cover works out what was signed, from the request's head and its path and query as they were sent.
// It refuses a head that has something unsigned which changes its meaning. An error is worded as those of Parse.
func (s *Signature) Cover(h *fasthttp.RequestHeader, path, query string) error {
	payload := string(h.Peek("X-Amz-Content-Sha256"))
	switch {
	case s.expires != "":
		payload = "UNSIGNED-PAYLOAD"
	case payload == "" && h.IsPut():
		return errors.New("it does not say how its body is signed: add X-Amz-Content-Sha256")
	}
	text := append(append(make([]byte, 0, 1024), h.Method()...), '\n')
	text = append(append(text, path...), '\n')
	text = append(appendQuery(text, query), '\n')
	text, err := appendHeaders(text, string(h.RawHeaders()), strings.Split(s.headers, ";"))
	text = append(text, "\n"+s.headers+"\n"+cmp.Or(payload, emptySum)...)
	s.escapedText = nil
	if strings.ContainsFunc(path, needsEscape) {
		at := len(h.Method()) + len("\n")
		sum := sha256.Sum256(slices.Concat(text[:at], escape(path), text[at+len(path):]))
		s.escapedText = hex.AppendEncode(s.appendStart(nil, ""), sum[:])
	}
	sum := sha256.Sum256(text)
	s.text = hex.AppendEncode(s.appendStart(text[:0], ""), sum[:])
	return err
}

func needsEscape(c rune) bool {
	plain := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.ContainsRune("/-._~%", c)
	return !plain
}

// escape puts back the escapes that a signer writes and some HTTP libraries drop, such as %28 for a bracket.
// It undoes none and cleans nothing, so the result has the same segments as the path, and names the same object.
func escape(path string) (escaped []byte) {
	const digits = "0123456789ABCDEF"
	for _, c := range []byte(path) {
		if needsEscape(rune(c)) {
			escaped = append(escaped, '%', digits[c>>4], digits[c&15])
		} else {
			escaped = append(escaped, c)
		}
	}
	return escaped
}

func (s *Signature) appendStart(text []byte, kind string) []byte {
	return append(text, algorithm+kind+"\n"+s.time+"\n"+s.scope+"\n"...)
}

func appendQuery(text []byte, query string) []byte {
	if query == "" {
		return text
	}
	values, _ := url.ParseQuery(query) // whoever obeys the query refuses a malformed one
	values.Del("X-Amz-Signature")
	for _, list := range values {
		slices.Sort(list)
	}
	return append(text, strings.ReplaceAll(values.Encode(), "+", "%20")...)
}

// appendHeaders works on the lines as they came, since the parser rewrites or drops some, such as Transfer-Encoding.
func appendHeaders(text []byte, lines string, signed []string) ([]byte, error) {
	values, met := make([]string, len(signed)), make([]bool, len(signed))
	for line := range strings.Lines(lines) {
		name, value, _ := strings.Cut(line, ":")
		if value = strings.TrimSpace(value); strings.Contains(value, "  ") || strings.Contains(value, "\t") {
			value = strings.Join(strings.Fields(value), " ")
		}
		switch i := slices.IndexFunc(signed, func(s string) bool { return len(s) == len(name) && strings.EqualFold(s, name) }); {
		case line[0] == ' ' || line[0] == '\t': // the parser adds it to the header before
			return text, errors.New("a header of it goes on in a second line, which its signature does not cover: send each header in one line")
		case i >= 0 && !met[i]:
			values[i], met[i] = value, true
		case i >= 0:
			values[i] += "," + value
		case strings.EqualFold(name, "host"), strings.EqualFold(name[:min(len(name), len("x-amz-"))], "x-amz-"):
			return text, fmt.Errorf("its signature does not cover the header %.60s: sign that too, or leave it out", name)
		}
	}
	for i, name := range signed {
		text = append(append(append(append(text, name...), ':'), values[i]...), '\n')
	}
	return text, nil
}

// By reports whether a signer made the signature. Call it after Cover.
func (s *Signature) By(signer *Signer) bool {
	key := signer.keyFor(s.scope)
	signs := func(text []byte) bool {
		sum := key.mac(text)
		return hmac.Equal(sum[:], s.sum[:])
	}
	return signs(s.text) || s.escapedText != nil && signs(s.escapedText)
}

// A Chain checks the signatures of a streamed body's chunks, each of which covers the one before.
type Chain struct {
	head *Signature
	key  *Root
	last [sha256.Size]byte
}

// Chain returns the chain that starts at the signature.
func (s *Signature) Chain(signer *Signer) *Chain { return &Chain{s, signer.keyFor(s.scope), s.sum} }

// Chunk reports whether a signature is that of the body's next chunk.
func (c *Chain) Chunk(data []byte, signature string) bool {
	return c.next("-PAYLOAD", emptySum+"\n", data, signature)
}

// Trailer is Chunk for the fields that follow the last chunk, each with a line feed.
func (c *Chain) Trailer(fields []byte, signature string) bool {
	return c.next("-TRAILER", "", fields, signature)
}

func (c *Chain) next(kind, between string, data []byte, signature string) bool {
	c.last = c.key.mac(fmt.Appendf(c.head.appendStart(nil, kind), "%x\n%s%x", c.last, between, sha256.Sum256(data)))
	return hmac.Equal(hex.AppendEncode(nil, c.last[:]), []byte(signature))
}
