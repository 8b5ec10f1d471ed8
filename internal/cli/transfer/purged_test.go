package transfer_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/operator"
)

func TestAnExportOrABackupThatMeetsAPurgeBeginsAgain(t *testing.T) {
	const shards = 40
	for name, run := range map[string]func(client *admin.Client, dir string) (int, error){
		"export": func(client *admin.Client, dir string) (int, error) {
			_, _, err := transfer.Export(t.Context(), client, dir, "", quiet{})
			entries, _ := os.ReadDir(dir)
			return len(entries) - 1, err // without its record of versions
		},
		"backup": func(client *admin.Client, dir string) (int, error) {
			contents, err := transfer.Backup(t.Context(), client, filepath.Join(dir, "file"), quiet{})
			return contents.Shards, err
		},
	} {
		// The archive is far more than the sockets take, so the node is still reading it when the proxy makes the purges.
		s := newSite(t, nodetest.Options{})
		for i := range shards {
			s.want("", "-", "PUT", fmt.Sprint(operator.ShardPath, "?name=", i, "/notes"), strings.Repeat(fmt.Sprintf("%02d", i), 1<<19))
		}
		tries := 0
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer, err := s.admin.Open(r.Context(), r.Method, r.URL.RequestURI(), nil, nil)
			must(t, err)
			defer answer.Body.Close()
			for i := 1; i < shards && tries == 0; i++ {
				s.want("", "-", "DELETE", fmt.Sprint(operator.ErasePath, "?name=", i, "/notes"), "")
			}
			tries++
			_, _ = io.Copy(w, answer.Body)
		}))
		client, err := admin.New(proxy.URL, adminToken, "")
		must(t, err)
		left, err := run(client, t.TempDir())
		proxy.Close()
		must(t, err)
		equal(t, "the tries of the "+name+", and the shards that it has", fmt.Sprint(tries, left), "2 1")
	}
}
