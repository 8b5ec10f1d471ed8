package sigv4

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

// Roots are stored, so this also guards against a change in how Go marshals a hash.
func TestRootIsAllThatHMACUsesOfAKey(t *testing.T) {
	for length := range 150 {
		key, text := []byte(strings.Repeat("k", length)), []byte(strings.Repeat("t", length))
		want := hmac.New(sha256.New, key)
		want.Write(text)
		if got := new(rootOfKey(key)).mac(text); !hmac.Equal(got[:], want.Sum(nil)) {
			t.Errorf("the MACs differ for %d bytes", length)
		}
	}
}

const authorization = "Authorization: AWS4-HMAC-SHA256 Credential=ann/20270108/us-east-1/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=" + emptySum + "\r\nX-Amz-Date: 20270108T120000Z"

func headWith(lines string) (*fasthttp.RequestHeader, error) {
	h := new(fasthttp.RequestHeader)
	return h, h.Read(bufio.NewReader(strings.NewReader("GET /a/b HTTP/1.1\r\nHost: localhost\r\n" + lines + "\r\n\r\n")))
}

func FuzzNoMadeUpSignatureHolds(f *testing.F) {
	f.Add(authorization, "prefix=a")
	f.Add("Authorization: AWS4-HMAC-SHA256 /s3/aws4_request", "")
	f.Add("Authorization: AWS4-HMAC-SHA256 Credential=/s3/aws4_request,Signature="+emptySum, "%")
	f.Add("A: b", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=a///s3/aws4_request&X-Amz-Expires=-1&X-Amz-Signature="+emptySum)
	signer := &Signer{Root: RootOf("secret")}
	f.Fuzz(func(t *testing.T, lines, query string) {
		h, err := headWith(lines)
		if err != nil || !ForS3(h, query) {
			return
		}
		if s, err := Parse(h, query); err == nil {
			_, _ = s.CheckTime(time.Now()), s.Cover(h, "/a/b", query)
			if s.By(signer) {
				t.Error("it holds")
			}
		}
	})
}

// BenchmarkPlainRequest is all that S3 adds to one.
func BenchmarkPlainRequest(b *testing.B) {
	h, _ := headWith("Accept: */*\r\nAgent-Session: task-17\r\nAuthorization: Bearer rg_secret")
	for b.Loop() {
		ForS3(h, "")
	}
}

// BenchmarkTryToken is a step in the search for a new session's token.
func BenchmarkTryToken(b *testing.B) {
	h, _ := headWith(authorization)
	s, _ := Parse(h, "")
	_ = s.Cover(h, "/a/b", "")
	signer := &Signer{Root: RootOf("secret")}
	b.Run("first of the day", func(b *testing.B) {
		for b.Loop() {
			s.By(&Signer{Root: signer.Root})
		}
	})
	b.Run("later", func(b *testing.B) {
		for b.Loop() {
			s.By(signer)
		}
	})
}
