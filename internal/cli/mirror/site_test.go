package mirror_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/mirror"
	"readgate/internal/cli/transfer"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

// none stands for a file or a shard that does not exist.
const none = "(none)"

// A site is a cluster, and a directory that alice syncs with docs/.
type site struct {
	*testing.T
	url, dir     string
	admin, alice *admin.Client
	exclude      transfer.Patterns
}

func newSite(t *testing.T) *site {
	t.Parallel()
	return startSite(t, nodetest.Options{Nodes: 1})
}

func startSite(t *testing.T, options nodetest.Options) *site {
	n := nodetest.Start(t, options).Nodes[0]
	server := httpapi.New(httpapi.Config{
		Gateway: n.Gateway(), Check: n.Check, Remove: n.Remove, Status: func() any { return n.Status() },
		Tokens: edge.TokensRequired, AdminToken: "let-me-in", Timeout: time.Minute,
	})
	operator.Mount(server.Admin, n)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s := &site{T: t, dir: t.TempDir()}
	s.must(err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { s.must(server.Shutdown(context.Background())) })
	s.url = "http://" + listener.Addr().String()
	s.admin = s.client(s.url, "let-me-in")
	s.alice = s.issue(access.Grant{Holder: "alice", Write: []string{"docs/"}})
	return s
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) client(url, token string) *admin.Client {
	client, err := admin.New(url, token, "")
	s.must(err)
	s.Cleanup(client.Close)
	return client
}

func (s *site) issue(grant access.Grant) *admin.Client {
	var issued adminapi.IssuedToken
	s.must(s.admin.Call(s.Context(), http.MethodPost, "/v1/admin/tokens", grant, &issued))
	return s.client(s.url, issued.Secret)
}

func (s *site) do(method, path, body string) (string, error) {
	answer, err := s.admin.Open(s.Context(), method, path, nil, strings.NewReader(body))
	if p, ok := errors.AsType[*api.Problem](err); ok && p.Code == api.NotFound {
		return none, nil
	} else if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	content, err := io.ReadAll(answer.Body)
	return string(content), err
}

func (s *site) shard(name string) string {
	s.Helper()
	content, err := s.do(http.MethodGet, operator.ShardPath+"?name=docs/"+name, "")
	s.must(err)
	return content
}

// put changes a shard, as somebody other than alice.
func (s *site) put(name, content string) {
	s.Helper()
	method := http.MethodPut
	if content == none {
		method, content = http.MethodDelete, ""
	}
	_, err := s.do(method, operator.ShardPath+"?name=docs/"+name, content)
	s.must(err)
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) file(name string) string {
	content, err := os.ReadFile(s.path(name))
	if err != nil {
		return none
	}
	return string(content)
}

// save changes a file, by renaming another over it.
func (s *site) save(name, content string) {
	s.Helper()
	if content == none {
		s.must(os.Remove(s.path(name)))
		return
	}
	s.must(os.MkdirAll(filepath.Dir(s.path(name)), 0o777))
	s.must(os.WriteFile(s.path(name+"~"), []byte(content), 0o666))
	s.must(os.Rename(s.path(name+"~"), s.path(name)))
}

// write changes a file in place, as most editors do.
func (s *site) write(name, content string) {
	s.Helper()
	s.must(os.WriteFile(s.path(name), []byte(content), 0o666))
}

// another returns a second directory of the same cluster.
func (s *site) another() *site {
	other := *s
	other.dir = s.TempDir()
	return &other
}

func (s *site) open(client *admin.Client, report func(mirror.Event)) (*mirror.Mirror, error) {
	return mirror.Open(mirror.Config{Client: client, Dir: s.dir, Prefix: "docs/", Exclude: s.exclude, Progress: transfer.Unseen{}, Report: report, Die: func(err error) { panic(err) }})
}

// try makes one pass, and returns its troubles, as "kind name".
func (s *site) try(ctx context.Context, client *admin.Client) ([]string, error) {
	troubles := map[string]bool{}
	m, err := s.open(client, func(e mirror.Event) {
		if e.Kind == mirror.Conflict || e.Kind == mirror.LeftOut {
			troubles[string(e.Kind)+" "+e.Name] = true
			s.Logf("%s: %s", e.Name, e.Why)
		}
	})
	if err == nil {
		err = errors.Join(m.Once(ctx), m.Close())
	}
	return slices.Sorted(maps.Keys(troubles)), err
}

// sync makes a pass, which must have exactly some troubles.
func (s *site) sync(troubles ...string) {
	s.Helper()
	got, err := s.try(s.Context(), s.alice)
	if s.must(err); !slices.Equal(got, troubles) {
		s.Fatalf("got the troubles %q, want %q", got, troubles)
	}
}

func (s *site) want(name, file, shard string) {
	s.Helper()
	if f, sh := s.file(name), s.shard(name); f != file || sh != shard {
		s.Fatalf("%s: the file has %q and the shard %q, want %q and %q", name, f, sh, file, shard)
	}
}

func (s *site) both(name, content string) {
	s.Helper()
	s.want(name, content, content)
}

const conflicts = ".readgate-sync/conflicts/"

// trashed returns the contents of the directory's trash.
func (s *site) trashed() (contents []string) {
	_ = filepath.WalkDir(s.path(".readgate-sync/trash"), func(path string, _ fs.DirEntry, _ error) error {
		if content, err := os.ReadFile(path); err == nil {
			contents = append(contents, string(content))
		}
		return nil
	})
	return contents
}

func (s *site) git(args ...string) {
	s.Helper()
	if out, err := s.tryGit(args...); err != nil {
		s.Fatalf("git %v: %v: %s", args, err, out)
	}
}

func (s *site) tryGit(args ...string) ([]byte, error) {
	if _, err := exec.LookPath("git"); err != nil {
		s.Skip("git is not installed")
	}
	git := exec.Command("git", append([]string{"-c", "user.name=a", "-c", "user.email=a@example.com", "-c", "maintenance.auto=false"}, args...)...)
	git.Dir, git.Env = s.dir, []string{"GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1", "PATH=" + os.Getenv("PATH")}
	return git.CombinedOutput()
}

func (s *site) commit() {
	s.git("add", "-A")
	s.git("commit", "--allow-empty", "-m", "work")
}
