package httpapi_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	minio "github.com/minio/minio-go/v7/pkg/signer"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

func TestS3Signatures(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired})
	token := s.issue(`"write": ["team/"]`)
	ann := s.as("ann", token.Secret)
	ann.do("PUT", "/team/a", "1", "Content-Type: text/plain;   charset=utf-8").ok()
	s.do("PUT", "/s/ann/v1/shards/team/a", "2", "Authorization: Bearer "+token.Secret).ok() // which is the same session
	s.as("ann", "root").do("PUT", "/team/a", "").is(409, "UnreadTarget")                    // and this is not
	ann.do("PUT", "/other/a", "").is(403, "AccessDenied", "may not write")
	ann.do("PUT", "/team/b", "", "X-Amz-Copy-Source: other/a").is(403, "AccessDenied", "may not read")
	ann.do("GET", "/other?list-type=2", "").is(403, "AccessDenied", "may not read")
	s.as("bob", s.issue(`"read": [""], "session": "cy"`).Secret).do("GET", "/team/a", "").is(400, "AmbiguousSession")

	sum := sha256.Sum256([]byte(token.Secret))
	for _, secret := range []string{"none", token.ID, string(sum[:]), fmt.Sprintf("%x", sum)} {
		s.as("ann", secret).do("GET", "/team/a", "").is(403, "AccessDenied", "not signed with a token")
	}
	bearer := s.as("ann", "none")
	bearer.SessionToken = token.Secret
	bearer.do("PUT", "/team/a", "3").ok()

	for _, ann.tamper = range []func(*http.Request){
		func(r *http.Request) { r.URL.Path = "/team/b" },
		func(r *http.Request) { r.URL.RawQuery = "x-id=PutObject" },
		func(r *http.Request) { r.Method = "DELETE" },
		func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "team/b") },
		func(r *http.Request) { r.Header.Del("If-Match") },
	} {
		ann.do("PUT", "/team/a", "4", "If-Match: *").is(403, "AccessDenied")
	}
	ann.tamper = func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader("5")) }
	ann.do("PUT", "/team/a", "4").is(400, "BadDigest")
	ann.tamper = func(r *http.Request) { r.Header.Set("Authorization", "AWS ann:c2ln") }
	ann.do("PUT", "/team/a", "4").is(400, "InvalidRequest", "s3v4")
	ann.tamper = nil
	for _, ann.skew = range []time.Duration{-time.Hour, time.Hour} {
		ann.do("PUT", "/team/a", "4").is(403, "RequestTimeTooSkewed")
	}
	ann.skew = 0

	presigned := func(seconds string) s3Answer {
		req := ann.request("GET", "/team/a?X-Amz-Expires="+seconds, "")
		signed, _, _ := v4.NewSigner(asS3Does).PresignHTTP(t.Context(), ann.Credentials, req, "UNSIGNED-PAYLOAD", "s3", "auto", time.Now().Add(-time.Hour))
		req.URL, _ = url.Parse(signed)
		return ann.send(req)
	}
	equal(t, "the object", presigned("86400").ok().body, "3")
	presigned("60").is(403, "AccessDenied", "expired")

	long := strings.Repeat("123456789", 10_000)
	for _, trailer := range []http.Header{nil, {"x-amz-checksum-sha256": {fmt.Sprintf("%x", sha256.Sum256([]byte(long)))}}} {
		for change, status := range map[string]int{"89": 200, "98": 403} {
			req := ann.request("PUT", "/team/a", long)
			req.Trailer = trailer
			req = minio.StreamingSignV4(req, "ann", token.Secret, "", "us-east-1", int64(len(long)), time.Now().UTC(), closableHash{sha256.New()})
			body, _ := io.ReadAll(req.Body)
			req.Body, req.Trailer = io.NopCloser(bytes.NewReader(bytes.Replace(body, []byte("23456789\r\n"), []byte("234567"+change+"\r\n"), 1))), nil
			a := ann.send(req)
			equal(t, "the status of signed chunks "+a.body, a.status, status)
		}
	}
	equal(t, "the object", ann.do("GET", "/team/a", "").ok().body, long)

	for _, path := range []string{operator.BackupPath, operator.SegmentQuery{}.Path()} {
		backup, err := archive.NewReader(strings.NewReader(s.do("GET", path, "", asAdmin).ok().body))
		equal(t, "the error of "+path, err, nil)
		var text strings.Builder
		err = backup.Each(func(record archive.Record) error { return json.NewEncoder(&text).Encode(record) })
		has := func(shard string) bool { return strings.Contains(text.String(), `"`+shard+`"`) }
		equal(t, "the hashes and the signers in "+path, fmt.Sprint(has("/tokens"), has(readgate.SignersShard), err), "true false <nil>")
	}
}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

func TestS3TokenWorksOnEveryNodeAndIsNeverTakenForNone(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	here, there := serveS3On(t, httpapi.Config{Gateway: g}), serveS3On(t, httpapi.Config{Gateway: g})
	there.as("anyone", "none").do("PUT", "/other/a", "").ok()
	var tokens []adminapi.IssuedToken
	for _, s := range []*s3Site{here, there, here} {
		tokens = append(tokens, s.issue(`"write": ["team/"]`))
	}
	for i, token := range tokens {
		there.as(fmt.Sprint(i), token.Secret).do("PUT", "/other/b", "").is(403, "AccessDenied", "may not write")
	}
	there.do("DELETE", "/v1/admin/tokens/"+tokens[0].ID, "").want(204, "")
	there.issue(`"write": ["team/"]`)
	there.as("new", tokens[0].Secret).do("GET", "/team/a", "").is(403, "AccessDenied", "revoked")
}

func TestS3OverTheRateIsToldToSlowDown(t *testing.T) {
	s := serveS3(t, httpapi.Config{WithinRate: func(holder string) bool { return holder != "hasty" }})
	ann := s.as("ann", strings.TrimPrefix(s.bearer(`{"holder": "hasty", "write": ["team/"]}`), "Authorization: Bearer "))
	ann.do("PUT", "/team/a", "1").is(503, "SlowDown", "quota")
	ann.do("GET", "/team?list-type=2", "").is(503, "SlowDown", "quota")
	ann.do("HEAD", "/team/a", "").is(503, "")
}
