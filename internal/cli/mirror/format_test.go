package mirror_test

import (
	"archive/zip"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

var release9 = flag.String("release9", "", "the readgate of release 9, with which to write "+fixture)

// The fixture is a directory that release 9 has synced, with its repository. Never make it again: it stands for users' data.
const fixture = "testdata/format9.zip"

// tell is the fixture's story. With no sync it only gives the cluster the same shards.
func tell(s *site, sync func()) {
	for _, name := range []string{"sent", "received", "stashed", "older", "disputed", "deleted", "late"} {
		s.save(name, plan)
		s.put(name, plan)
	}
	s.run("init -b main --template=;add -A;commit -m first")
	sync()
	for _, name := range []string{"sent", "stashed", "older", "disputed"} {
		s.put(name, paid)
	}
	s.put("deleted", none)
	s.write("disputed", plan+"mine\n")
	sync()
}

func TestMakeFixture(t *testing.T) {
	if *release9 == "" {
		t.Skip("it needs -release9")
	}
	s := startSite(t, nodetest.Options{Nodes: 1, Version: 9})
	tell(s, func() {
		sync := exec.Command(*release9, "sync", s.dir, "--prefix", "docs/", "--once", "--url", s.url)
		sync.Env = append(os.Environ(), "READGATE_TOKEN="+s.alice.Token())
		out, _ := sync.CombinedOutput()
		t.Logf("%s", out)
	})
	f, err := os.OpenFile(fixture, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	s.must(err)
	archive := zip.NewWriter(f)
	s.must(archive.AddFS(os.DirFS(s.dir)))
	s.must(archive.Close())
	s.must(f.Close())
}

func TestTheStateOfRelease9OpensWhole(t *testing.T) {
	t.Parallel()
	s := startSite(t, nodetest.Options{Nodes: 1, Version: 9})
	for i := range 200 { // so that every version is later than the fixture's
		_, err := s.do(http.MethodPut, operator.ShardPath+"?name=padding", fmt.Sprint(i))
		s.must(err)
	}
	tell(s.another(), func() {})
	archive, err := zip.OpenReader(fixture)
	s.must(err)
	defer archive.Close()
	s.must(os.CopyFS(s.dir, archive))

	s.write("sent", retitle(paid))
	s.put("sent", paid+"more\n")
	s.put("received", paid)
	s.run("restore stashed")
	s.write("stashed", retitle(plan))
	s.sync("conflict disputed", "conflict stashed")
	s.both("sent", retitle(paid)+"more\n")
	s.both("received", paid)
	s.both("deleted", none)
	s.want("stashed", retitle(plan), paid)

	s.write("older", plan)
	s.write("late", paid)
	s.save(conflicts+"disputed", none)
	s.sync("conflict older", "conflict stashed")
	s.both("disputed", plan+"mine\n")
	s.both("late", paid)
}

// A node of release 9 tells of no history.
func TestAnOldNodeLeavesMoreInDoubt(t *testing.T) {
	s := newRepo(t)
	s.alice = s.through(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/history") {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprintf(w, `{"status": 404, "code": %q, "detail": "No such route."}`, api.NoRoute)
			return true
		}
		return false
	})
	s.write("board", withTask)
	s.commit()
	s.write("plan", retitle(plan))
	s.put("plan", paid)
	s.put("board", board+"T3\n")
	s.sync("conflict board")
	s.both("plan", retitle(paid))
}
