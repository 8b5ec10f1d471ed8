package httpapi_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"testing"
	"time"

	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

func TestRcloneKeepsAFileWhoseTargetItCouldNotDate(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, local := startRclone(t), serveS3(t, httpapi.Config{}), t.TempDir()
	forward := &httputil.ReverseProxy{
		Transport: &http.Transport{DisableKeepAlives: true},
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", s.addr },
	}
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead && r.URL.Path == "/team/plan" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	defer relay.Close()
	s.do("PUT", annsShards+"team/plan", "old").ok()
	time.Sleep(1100 * time.Millisecond) // the file must be newer than the shard, and older than rclone's run
	move := func(endpoint string) (copied, kept bool) {
		file := filepath.Join(local, "plan")
		equal(t, "the error of writing", os.WriteFile(file, []byte("newer work"), 0o600), nil)
		t.Log(run(s3Call{Endpoint: endpoint, Session: "ann", Secret: "none"}, "move", "--update", "--low-level-retries=1", local, "gate:team"))
		_, err := os.Stat(file)
		return s.do("GET", annsShards+"team/plan", "").ok().body == "newer work", err == nil
	}
	copied, kept := move(relay.URL)
	knownbug.Open(t, "rclone-dates-a-503-itself", copied || kept, "the file was deleted and never copied")
	copied, _ = move(s.url)
	equal(t, "whether it is copied when no HEAD fails", copied, true)
}
