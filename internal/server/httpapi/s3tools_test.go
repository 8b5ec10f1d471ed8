package httpapi_test

import (
	"os"
	"path/filepath"
	"testing"

	"readgate/internal/server/httpapi"
)

func TestRclonesChecksumSeesAnEditOfTheSameSize(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, local := startRclone(t), serveS3(t, httpapi.Config{}), t.TempDir()
	bob := s3Call{Endpoint: s.url, Session: "bob", Secret: "none"}
	for _, c := range []struct{ content, flag string }{{"900", "-q"}, {"300", "-q"}, {"200", "--user-agent=other"}} {
		equal(t, "the error of writing", os.WriteFile(filepath.Join(local, "budget"), []byte(c.content), 0o600), nil)
		equal(t, "the output", run(bob, "sync", "--checksum", c.flag, local, "gate:team"), "")
		equal(t, "the budget", s.do("GET", annsShards+"team/budget", "").ok().body, c.content)
	}
}
