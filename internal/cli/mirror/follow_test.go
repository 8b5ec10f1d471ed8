package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/mirror"
	"readgate/internal/server/operator"
)

var longAgo = time.Now().Add(-time.Hour)

// follow keeps the directory in step until the test ends.
func (s *site) follow() *mirror.Mirror {
	m, err := s.open(s.alice, func(mirror.Event) {})
	s.must(err)
	ctx, stop := context.WithCancel(context.Background())
	ended, ready := make(chan error, 1), make(chan struct{})
	go func() { ended <- m.Follow(ctx, func() { close(ready) }) }()
	s.Cleanup(func() {
		stop()
		s.must(errors.Join(<-ended, m.Close()))
	})
	<-ready
	return m
}

// await waits for as long as the test may run.
func await(done func() bool) {
	for !done() {
		time.Sleep(10 * time.Millisecond)
	}
}

// through returns a client whose requests are first shown to a function, which may answer them.
func (s *site) through(answers func(http.ResponseWriter, *http.Request) bool) *admin.Client {
	node, err := url.Parse(s.url)
	s.must(err)
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(node) }}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !answers(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	s.Cleanup(server.Close)
	return s.client(server.URL, s.alice.Token())
}

func TestASaveReachesAShardThatNeverRests(t *testing.T) {
	s := newSite(t)
	s.save("plan", plan)
	s.sync()
	s.save("plan", retitle(plan))
	far := s.through(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == operator.SyncCommitPath {
			s.put("plan", s.shard("plan")+"more\n")
		}
		return false
	})
	if troubles, err := s.try(t.Context(), far); err != nil || troubles != nil {
		t.Fatal(troubles, err)
	}
	s.both("plan", retitle(plan)+"more\n")
}

func TestTheTrashOfABusyShardIsThinned(t *testing.T) {
	s := newSite(t)
	s.save("log", "mine\n")
	m, err := s.open(s.alice, func(mirror.Event) {})
	s.must(err)
	defer m.Close()
	for i := range 30 {
		s.must(m.Once(t.Context()))
		s.put("log", fmt.Sprintln(i))
	}
	s.save("log", "mine again\n"+s.file("log"))
	s.put("log", "28\nlast\n")
	s.must(m.Once(t.Context()))
	if kept := s.trashed(); len(kept) > 15 || strings.Count(strings.Join(kept, ""), "mine") != 2 {
		t.Errorf("the trash has %q", kept)
	}
}

func TestASaveAndACommitAreSentAtOnce(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	m := s.follow()
	s.save("plan", plan+"unpaid\n")
	s.commit()
	await(func() bool { return m.Count(mirror.Conflict) == 1 || s.shard("plan") != paid })
	s.both("plan", plan+"unpaid\n")
}

func TestGitIsFollowed(t *testing.T) {
	s := newRepo(t)
	m := s.follow()
	s.put("plan", paid)
	await(func() bool { return s.file("plan") == paid })
	s.run("restore .")
	s.write("plan", retitle(plan))
	await(func() bool { return m.Count(mirror.Conflict) == 1 || s.shard("plan") != paid })
	s.want("plan", retitle(plan), paid)
	s.save(conflicts+"plan", none)
	await(func() bool { return s.shard("plan") == retitle(plan) })
}
