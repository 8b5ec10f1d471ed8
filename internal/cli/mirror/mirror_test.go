package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/mirror"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

func TestChangesGoBothWaysAndCanBeGotBack(t *testing.T) {
	s := newSite(t)
	s.save("mine", "1")
	s.save("old/name", "moved")
	s.put("deep/theirs", "2")
	s.put("gone", "3")
	s.sync()
	s.both("mine", "1")
	s.both("deep/theirs", "2")

	s.must(os.Chmod(s.path("deep/theirs"), 0o700))
	s.save("mine", "4")
	s.must(os.Rename(s.path("old"), s.path("new")))
	s.put("deep/theirs", "5")
	s.put("gone", none)
	s.sync()
	for name, content := range map[string]string{"mine": "4", "deep/theirs": "5", "gone": none, "old/name": none, "new/name": "moved"} {
		s.both(name, content)
	}
	if info, _ := os.Stat(s.path("deep/theirs")); info.Mode().Perm() != 0o700 {
		t.Errorf("the file's mode has become %v", info.Mode())
	}
	if got := slices.Sorted(slices.Values(s.trashed())); !slices.Equal(got, []string{"2", "3"}) {
		t.Errorf("the directory's trash has %q", got)
	}
	for _, name := range []string{"mine", "old/name"} {
		var entries []operator.Trashed
		s.must(s.admin.Call(t.Context(), http.MethodGet, operator.TrashPath+"?name=docs/"+name, nil, &entries))
		if len(entries) != 1 || entries[0].By != "alice/(sync)" {
			t.Errorf("the cluster's trash has %+v for %s", entries, name)
		}
	}

	s.put("deep/theirs", none)
	s.put("deep", "a file in a folder's place")
	s.sync()
	s.both("deep", "a file in a folder's place")
}

func TestAConflictKeepsBothUntilItIsSettled(t *testing.T) {
	s := newSite(t)
	s.save("plan", "a\n\nb\n\nc\n")
	s.sync()
	s.save("plan", "mine\n\nb\n\nc\n")
	s.put("plan", "a\n\nb\n\nC\n")
	s.sync()
	s.both("plan", "mine\n\nb\n\nC\n")

	s.save("plan", "mine\n\nmine\n\nC\n")
	s.put("plan", "mine\n\ntheirs\n\nC\n")
	s.sync("conflict plan")
	s.put("plan", "mine\n\ntheirs\n\nlater\n")
	s.sync("conflict plan")
	s.want("plan", "mine\n\nmine\n\nC\n", "mine\n\ntheirs\n\nlater\n")
	if got := s.file(conflicts + "plan"); got != "mine\n\ntheirs\n\nC\n" {
		t.Fatalf("the copy has %q", got)
	}
	s.save("plan", "mine\n\nours\n\nC\n")
	s.save(conflicts+"plan", none)
	s.sync()
	s.both("plan", "mine\n\nours\n\nlater\n") // what came after the copy is kept
}

func TestOlderContentIsAConflict(t *testing.T) {
	s := newSite(t)
	s.save("plan", "1")
	s.sync()
	s.save("plan", "2")
	s.sync()
	s.save("plan", "1")
	s.sync("conflict plan")
	s.save("plan", "3") // only alice's own change is undone, so her next edit goes through
	s.sync()
	s.both("plan", "3")

	s.put("plan", "4")
	s.sync()
	s.save("plan", "3")
	s.sync("conflict plan")
	s.save("plan", "5")
	s.sync("conflict plan")
	s.want("plan", "5", "4")
	s.save("plan", "3")
	s.save(conflicts+"plan", none)
	s.sync()
	s.both("plan", "3")

	s.put("plan", none)
	s.sync()
	s.save("plan", "3")
	s.sync("conflict plan")
	s.want("plan", "3", none)
}

func TestAChangeOfBranchUndoesNothing(t *testing.T) {
	s := newSite(t)
	s.git("init", "-b", "main")
	s.save("plan", "never synced")
	s.save("same", "1")
	s.commit()
	s.git("switch", "-c", "review")
	s.save("plan", "2")
	s.sync()
	s.put("plan", "3")
	s.put("new", "4")
	s.sync()
	s.commit()

	s.git("switch", "main")
	s.save("same", "5")
	s.sync("conflict new", "conflict plan")
	s.want("plan", "never synced", "3")
	s.want("new", none, "4")
	s.both("same", "5")
	s.git("switch", "review")
	s.sync()
	s.both("new", "4")
	if s.file(conflicts+"plan") != none {
		t.Error("the copy has outlasted its conflict")
	}
}

func TestABranchThatNoPassSawUndoesNothing(t *testing.T) {
	s := newSite(t)
	s.git("init", "-b", "main")
	s.save("plan", "1")
	s.commit()
	s.put("new", "2")
	s.sync()
	s.git("switch", "-c", "review")
	s.commit()
	s.git("switch", "main")
	s.sync("conflict new")
	s.want("new", none, "2")

	s.git("switch", "review")
	s.sync()
	s.git("switch", "main")
	s.git("switch", "review")
	s.save("new", "3") // nothing was left behind on main
	s.sync()
	s.both("new", "3")
}

func TestAnEmptyOrUnmountedFolderDeletesNothing(t *testing.T) {
	s := newSite(t)
	s.save("a", "1")
	s.save("sub/b", "2")
	s.save(".hidden", "3")
	s.sync()
	s.save("a", none)
	s.save("sub/b", none)
	s.put("new", "4")
	s.sync("conflict a", "conflict sub/b")
	s.sync("conflict a", "conflict sub/b") // though it is no longer empty
	s.want("a", none, "1")
	s.save(conflicts+"a", none)
	s.sync("conflict sub/b")
	s.both("a", none)

	m, err := s.open(s.alice, func(mirror.Event) {})
	s.must(err)
	s.must(os.Rename(s.dir, filepath.Join(t.TempDir(), "away")))
	s.must(os.Mkdir(s.dir, 0o777))
	if err := m.Once(t.Context()); err == nil {
		t.Error("it went on in a directory that had gone")
	}
	_ = m.Close() // its files have moved
	s.sync()
	s.both("sub/b", "2")
}

func TestNothingIsWrittenIntoGitOrOutside(t *testing.T) {
	s, outside := newSite(t), t.TempDir()
	s.save(".git/config", "git's")
	s.must(os.Symlink(outside, s.path("out")))
	s.must(os.Symlink(".git", s.path("in")))
	s.must(os.Symlink(".git/config", s.path("link")))
	unsynced := []string{".git/hooks/x", ".GIT/x", "sub/.git", ".g\u200cit/x", ".readgate-sync/x", "out/x", "in/x"}
	for _, name := range append(unsynced, "link") {
		s.put(name, "theirs")
	}
	s.save("huge", strings.Repeat("x", readgate.MaxShardBytes+1))
	for range 2 {
		s.sync("left_out huge", "left_out in", "left_out in/x", "left_out link", "left_out out", "left_out out/x")
	}
	for _, name := range unsynced {
		if s.file(name) != none {
			t.Errorf("%s was written", name)
		}
	}
	s.want(".git/config", "git's", none)
}

func TestOnlyOneRunsInADirectory(t *testing.T) {
	s := newSite(t)
	m, err := s.open(s.alice, nil)
	s.must(err)
	defer m.Close()
	if _, err := s.try(t.Context(), s.alice); err == nil || !strings.Contains(err.Error(), "another readgate sync") {
		t.Errorf("got %v", err)
	}
}

func TestItGoesOnFromAnExport(t *testing.T) {
	s := newSite(t)
	s.put("a", "1")
	s.put("b", "2")
	_, _, err := transfer.Export(t.Context(), s.admin, s.dir, "docs/", transfer.Unseen{})
	s.must(err)
	s.save("a", "3")
	s.put("b", "4")
	s.sync()
	s.both("a", "3")
	s.both("b", "4")
	s.want(transfer.BasesFile, s.file(transfer.BasesFile), none)
}

func TestAnotherClusterDeletesNothing(t *testing.T) {
	s := newSite(t)
	s.save("mine", "1")
	s.save("both", "2")
	s.sync()
	s.put("both", "3")
	s.save("theirs", "4")
	s.sync()

	other := startSite(t, nodetest.Options{Nodes: 1, ClusterID: "other"})
	other.dir = s.dir
	other.put("both", "2")
	other.put("theirs", "4")
	other.save("theirs", none)
	other.sync("conflict both")
	other.both("mine", "1")
	other.both("theirs", "4")
	other.want("both", "3", "2")
}

func TestItIsNoWayAroundTheRules(t *testing.T) {
	s := newSite(t)
	s.put("budget", "1")
	s.sync()
	_, err := s.do(http.MethodGet, "/s/bob/v1/shards/docs/budget", "")
	s.must(err)
	s.save("budget", "2")
	s.sync()
	refused := func(what string, code readgate.Code, err error) {
		t.Helper()
		if p, ok := errors.AsType[*api.Problem](err); !ok || p.Code != code {
			t.Errorf("%s: got %v, want %s", what, err, code)
		}
	}
	_, err = s.do(http.MethodPut, "/s/bob/v1/shards/plan", "on the old budget")
	refused("a plan on a stale read", "stale_read", err)

	pinned := s.issue(access.Grant{Holder: "agents", Write: []string{"docs/"}, Session: "one"})
	other := s.issue(access.Grant{Holder: "carol", Write: []string{"hers/"}})
	named := s.client(s.url+"/s/task", s.alice.Token())
	for what, call := range map[string]func(context.Context, string, string, any, any) error{"a token with a session": pinned.Call, "another folder's token": other.Call, "a URL with a session": named.Call} {
		refused(what, api.Forbidden, call(t.Context(), http.MethodGet, operator.SyncChangesPath+"?prefix=docs/", nil, nil))
		refused(what, api.Forbidden, call(t.Context(), http.MethodPost, operator.SyncFetchPath, []string{"docs/budget"}, nil))
		refused(what, api.Forbidden, call(t.Context(), http.MethodPost, operator.SyncCommitPath, []operator.Copy{{Shard: "docs/x", WasAbsent: true}}, nil))
	}
	refused("the session of sync", api.BadName, s.alice.Call(t.Context(), http.MethodGet, "/s/(sync)/v1/shards/docs/budget", nil, nil))

	s.must(s.admin.Call(t.Context(), http.MethodPatch, operator.SettingsPath, cluster.Choices{"quota": "docs/few/=1KiB"}, nil))
	s.save("few/b", strings.Repeat("x", 2000))
	s.save("beside", "5")
	s.sync("left_out few/b")
	s.both("beside", "5")
	s.save("few/b", none)

	s.save("budget", "3")
	s.put("news", "4")
	troubles, err := s.try(t.Context(), s.issue(access.Grant{Holder: "reader", Read: []string{"docs/"}}))
	if s.must(err); !slices.Equal(troubles, []string{"left_out budget"}) {
		t.Errorf("a token that only reads got %q", troubles)
	}
	s.want("budget", "3", "2")
	s.both("news", "4")
}

// Two people and an agent each change their own line of the same files, while passes are cut off before or after a request.
func TestNoEditIsLostWhenPassesAreCutShort(t *testing.T) {
	s := newSite(t)
	random := rand.New(rand.NewPCG(3, 4))
	var mu sync.Mutex
	var left int // requests until the cut
	var cut context.CancelFunc
	var applied bool // the one that is cut
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if left--; left < 0 {
			defer cut()
			if !applied || left < -1 {
				return
			}
			w = httptest.NewRecorder()
		}
		answer, err := s.alice.Open(t.Context(), r.Method, r.URL.RequestURI(), http.Header{operator.SyncOriginHeader: r.Header[operator.SyncOriginHeader]}, r.Body)
		if err != nil {
			t.Error(err)
			return
		}
		defer answer.Body.Close()
		_, _ = io.Copy(w, answer.Body)
	}))
	defer proxy.Close()
	through := s.client(proxy.URL, "")
	people := []*site{s, {T: t, url: s.url, dir: t.TempDir(), admin: s.admin, alice: s.alice}}
	want := map[string][]string{}
	for _, name := range []string{"a", "sub/b"} {
		want[name] = strings.Split("0,-,1,=,2", ",")
		s.put(name, strings.Join(want[name], "\n"))
	}
	people[0].sync()
	people[1].sync()
	for step := range 60 {
		name, who := []string{"a", "sub/b"}[random.IntN(2)], random.IntN(3)
		read, write := s.shard, s.put
		if who < 2 {
			read, write = people[who].file, people[who].save
		}
		lines := strings.Split(read(name), "\n")
		lines[2*who] = fmt.Sprint("step ", step)
		want[name][2*who] = lines[2*who]
		write(name, strings.Join(lines, "\n"))

		ctx, cancel := context.WithCancel(t.Context())
		mu.Lock()
		left, applied, cut = random.IntN(5), random.IntN(2) == 0, cancel
		mu.Unlock()
		troubles, _ := people[random.IntN(2)].try(ctx, through)
		if cancel(); troubles != nil {
			t.Fatalf("step %d: %q", step, troubles)
		}
	}
	for _, i := range []int{0, 1, 0} {
		people[i].sync()
	}
	for name, lines := range want {
		people[0].both(name, strings.Join(lines, "\n"))
		people[1].both(name, strings.Join(lines, "\n"))
	}
}

func TestItFollowsBothSides(t *testing.T) {
	s := newSite(t)
	s.save("first", "0")
	m, err := s.open(s.alice, func(mirror.Event) {})
	s.must(err)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- m.Follow(ctx, func() {}) }()
	defer func() {
		stop()
		s.must(errors.Join(<-ended, m.Close()))
	}()
	await := func(name, content string) { // for as long as the test may run
		for s.file(name) != content || s.shard(name) != content {
			time.Sleep(20 * time.Millisecond)
		}
	}
	await("first", "0")
	s.save("a/b/c", "1")
	await("a/b/c", "1")
	s.put("a/b/c", "2")
	await("a/b/c", "2")
	s.must(os.Rename(s.path("a"), s.path("z")))
	await("z/b/c", "2")
	await("a/b/c", none)
	s.save("z/b/c", "3")
	await("z/b/c", "3")
	s.save("z/b/c", "2")
	for m.Count(mirror.Conflict) == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	s.save(conflicts+"z/b/c", none)
	await("z/b/c", "2")
	s.put("z/b/c", none)
	await("z/b/c", none)
}
