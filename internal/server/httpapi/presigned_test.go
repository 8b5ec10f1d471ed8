package httpapi_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"readgate/internal/core/cluster"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// presign returns the path and query of a URL that is good for a minute, with some signed headers.
func (s signer) presign(method, path string, headers ...string) string {
	req := s.request(method, path+"?X-Amz-Expires=60", "", headers...)
	signed, _, err := v4.NewSigner(asS3Does).PresignHTTP(s.t.Context(), s.Credentials, req, "UNSIGNED-PAYLOAD", "s3", "auto", time.Now().Add(s.skew),
		func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true })
	equal(s.t, "the error of presigning", err, nil)
	u, _ := url.Parse(signed)
	return u.RequestURI()
}

// visit uses a presigned URL as somebody who has no token.
func (s *s3Site) visit(method, uri, body string, headers ...string) s3Answer {
	s.t.Helper()
	outsider := signer{s3Site: s}
	return outsider.send(outsider.request(method, uri, body, headers...))
}

func TestAPresignedURLThatShowsItsTokenIsRefused(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired})
	secret := s.issue(`"write": ["team/"]`).Secret
	ann := s.as("ann", secret)
	ann.do("PUT", "/team/a", "1").ok()
	s.visit("GET", ann.presign("GET", "/t/"+secret+"/team/a"), "").is(403, "AccessDenied", "gives the token away")
	ann.SessionToken = secret
	for _, method := range []string{"GET", "DELETE"} {
		s.visit(method, ann.presign("GET", "/team/a"), "").is(403, "AccessDenied", "gives the token away")
	}
}

func TestAPresignedURLExpiresAlsoWhereItProvesNothing(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	ann := s.as("ann", "none")
	s.visit("PUT", ann.presign("PUT", "/team/a"), "1").ok()
	ann.skew = -time.Hour
	s.visit("GET", ann.presign("GET", "/team/a"), "").is(403, "AccessDenied", "expired")
	s.visit("GET", ann.presign("GET", "/team/a"), "", asAdmin).is(403, "AccessDenied", "expired")
}

func TestAPresignedURLShowsNothingElse(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired})
	secret := s.issue(`"write": ["team/", "pay/"]`).Secret
	ann, bob := s.as("ann", secret), s.as("bookkeeper", secret)
	bob.do("PUT", "/pay/salaries", "100\n").ok()
	ann.do("GET", "/pay/salaries", "").ok()
	bob.do("PUT", "/pay/salaries", "123456\n").ok()
	for _, a := range []s3Answer{
		s.visit("PUT", ann.presign("PUT", "/team/report"), "").is(409, "StaleRead"),
		s.visit("PUT", ann.presign("PUT", "/team/report"), "", "Prefer: diffs").is(409, "StaleRead"),
		s.visit("PUT", ann.presign("PUT", "/team/report", "Prefer: diffs"), "", "Prefer: diffs").is(409, "StaleRead"),
		s.visit("PUT", ann.presign("PUT", "/other/report"), "").is(403, "AccessDenied"),
		s.visit("GET", ann.presign("GET", "/other/report"), "").is(403, "AccessDenied"),
	} {
		for _, hidden := range []string{"pay/", "123456", "bookkeeper", "receipt"} {
			if strings.Contains(a.body, hidden) {
				t.Errorf("the bearer of a presigned URL is shown %s: %s", hidden, a.body)
			}
		}
	}

	rejection := s.do("PUT", "/s/ann/v1/shards/team/report", "", "Authorization: Bearer "+secret, "Prefer: diffs").problem
	s.visit("PUT", ann.presign("PUT", "/team/report"), "", "Rejection-Receipt: "+rejection.Receipt).is(409, "StaleRead")
	ann.do("GET", "/pay/salaries", "").ok()
	s.visit("PUT", ann.presign("PUT", "/team/report"), "a,b", "Content-Type: text/csv", "If-None-Match: *").ok()
	part := s.visit("GET", ann.presign("GET", "/team/report"), "", "Range: bytes=2-").is(206, "")
	equal(t, "the part and its type", part.body+" "+part.header.Get("Content-Type"), "b text/csv")
}

func TestAPresignedURLObeysNothingUnsigned(t *testing.T) {
	naming := byAddress
	naming.Header, naming.Cookie = "X-Task", "task"
	for _, naming.From = range []cluster.SessionSource{cluster.FromRequest, cluster.FromAddress} {
		s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired, Naming: named(naming), AllowedHosts: []string{"gate.test"}})
		secret := s.issue(`"write": [""]`).Secret
		ann, fleet := s.as("ann", secret), s.as("minioadmin", secret)
		for _, name := range []string{"Agent-Session: bob", "X-Task: bob", "Cookie: task=bob"} {
			s.visit("PUT", ann.presign("PUT", "/team/a"), "", name).is(400, "AmbiguousSession")
			s.visit("PUT", fleet.presign("PUT", "/team/a"), "", name).is(403, "AccessDenied", "not signed")
		}
		s.visit("PUT", fleet.presign("PUT", "/team/a", "X-Task: bob"), "", "X-Task: bob").ok()
		for _, key := range []string{"Idempotency-Key: 1", "Amz-Sdk-Invocation-Id: 1"} {
			s.visit("PUT", fleet.presign("PUT", "/s/ann/team/b"), "", key).is(403, "AccessDenied", "does not cover")
		}
		s.visit("PUT", fleet.presign("PUT", "/s/ann/team/b", "Idempotency-Key: 1"), "", "Idempotency-Key: 1").ok()
	}
}

func TestASignatureCoversWhatIsObeyed(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired, AllowedHosts: []string{"team.gate.test", "gate.test"}, ShardMounts: mounts(t, "wiki.test/team=wiki/")})
	ann := s.as("ann", s.issue(`"write": [""]`).Secret)
	ann.do("PUT", "/team/a b", "secret").ok()
	status := func(line string, headers ...string) int {
		return s.dial(line + " HTTP/1.1\r\nHost: " + s.addr + "\r\nContent-Length: 0\r\n" + strings.Join(headers, "") + "\r\n").answer().status
	}
	equal(t, "the status for another host", status("PUT http://wiki.test"+ann.presign("PUT", "/team/b")), 403)
	equal(t, "the status for its own host", status("PUT "+s.url+ann.presign("PUT", "/team/b")), 200)
	source := "X-Amz-Copy-Source: team/a"
	equal(t, "the status with a folded line", status("PUT "+ann.presign("PUT", "/team/c", source), source+"\r\n b\r\n"), 403)
	equal(t, "the status with an empty first line", status("PUT "+ann.presign("PUT", "/team/c", source), "X-Amz-Copy-Source:\r\n"+source+"\r\n"), 403)
}
