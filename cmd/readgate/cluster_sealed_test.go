package main

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// expectSigned asks host 0 for an object that does not exist.
func (s *site) expectSigned(secret string, want int, text string) {
	s.t.Helper()
	eventually(s.t, "a signature is judged", func() bool {
		r, err := http.NewRequest(http.MethodGet, urlOf(s.port)+"/b/k", nil)
		must(s.t, err)
		r.Close = true
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		must(s.t, v4.NewSigner().SignHTTP(s.t.Context(), aws.Credentials{AccessKeyID: "ann", SecretAccessKey: secret}, r, "UNSIGNED-PAYLOAD", "s3", "auto", time.Now()))
		answer, err := http.DefaultClient.Do(r)
		must(s.t, err)
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		judged := answer.StatusCode != http.StatusServiceUnavailable
		if judged && (answer.StatusCode != want || !strings.Contains(string(body), text)) {
			s.t.Errorf("got %d %s, want %d and %q", answer.StatusCode, body, want, text)
		}
		return judged
	})
}

func TestSignaturesAreCheckedWithADirectoryFromAnEarlierAdminToken(t *testing.T) {
	// A rotation keeps the old token in the first of these, and then writes the new one, before it changes the directory.
	for _, keptIn := range []string{"admin.token.replaced", "elsewhere"} {
		t.Run(keptIn, func(t *testing.T) {
			s := newSite(t, "--replicas", "1")
			stop := s.startAll(1)[0]
			secret := regexp.MustCompile(`rg_\w+`).FindString(runProgram(t, "token", "issue", "team", "--write", "/"))
			must(t, stop(syscall.SIGTERM))
			const newToken = "rg_AAAAAAAAAAAAAAAAAAAAAAAAAA"
			must(t, os.WriteFile(s.home(0, keptIn), []byte(s.token), 0o600))
			must(t, os.WriteFile(s.home(0, "admin.token"), []byte(newToken), 0o600))
			if s.startAll(1); keptIn == "elsewhere" {
				s.expectSigned(secret, http.StatusForbidden, "readgate token retire")
				t.Setenv("READGATE_TOKEN", newToken)
				runProgram(t, "token", "retire", s.home(0, keptIn))
			}
			s.expectSigned(secret, http.StatusNotFound, "NoSuchKey")
			s.expectSigned(s.token, http.StatusForbidden, "not signed with a token")
		})
	}
}
