package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/server/adminapi"
)

// A repeater is a proxy that keeps a copy of each write, to send it again later.
type repeater struct {
	url    string
	mu     sync.Mutex
	copies []func()
}

// getsAStamp reports whether a request is a command's first change, which is only answered with a stamp.
func getsAStamp(r *http.Request) bool {
	return r.Method != http.MethodGet && r.Header.Get(adminapi.CommandStampHeader) == adminapi.NoStamp
}

// newRepeater calls meanwhile before it passes on each of the first few writes.
func newRepeater(t *testing.T, node string, writes int, meanwhile func()) *repeater {
	target, err := url.Parse(node)
	must(t, err)
	p, forward := new(repeater), httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.mu.Lock()
		defer p.mu.Unlock()
		body, _ := io.ReadAll(r.Body)
		send := func(w http.ResponseWriter) {
			again := r.Clone(t.Context())
			again.Body = io.NopCloser(bytes.NewReader(body))
			forward.ServeHTTP(w, again)
		}
		if r.Method != http.MethodGet && !getsAStamp(r) {
			if p.copies = append(p.copies, func() { send(httptest.NewRecorder()) }); len(p.copies) <= writes {
				meanwhile()
			}
		}
		send(w)
	}))
	t.Cleanup(server.Close)
	p.url = server.URL
	return p
}

func (p *repeater) repeat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, send := range p.copies {
		send()
	}
}

// annSends has an agent write a shard once for each method, with text as its content.
func annSends(node, shard, methods, text string) {
	for method := range strings.FieldsSeq(methods) {
		ask(http.MethodDelete, node+"/s/ann/v1/session", "")
		ask(http.MethodGet, node+"/s/ann/v1/shards/"+shard, "")
		ask(method, node+"/s/ann/v1/shards/"+shard, map[string]string{http.MethodPut: text}[method])
	}
}

func TestALateCopyOfARefusedCommandWritesNothing(t *testing.T) {
	node := upAlone(t)
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv("VISUAL", "echo mine >>")
	for shard, c := range map[string]struct{ before, command, meanwhile, refusal, after string }{
		"absent":    {"", "rm", "", "There is no shard", "PUT"},
		"going":     {"PUT", "rm", "DELETE", "There is no shard", "PUT"},
		"unleaked":  {"", "rm --purge", "", "There is no shard", "PUT"},
		"revived":   {"PUT DELETE", "rm --purge --if-version 0", "PUT", "precondition_failed", "DELETE"},
		"present":   {"PUT", "put", "", "nothing was written", "DELETE"},
		"new":       {"", "put", "PUT", "nothing was written", "DELETE"},
		"reborn":    {"PUT DELETE", "put --if-version 0", "PUT", "precondition_failed", "DELETE"},
		"edited":    {"", "edit", "PUT", "nothing was saved", "DELETE"},
		"unwritten": {"", "revert", "", "There is no shard", "PUT PUT"},
		"single":    {"PUT", "revert", "", "No earlier version", "PUT"},
		"undeleted": {"PUT DELETE", "revert --if-version 0", "PUT", "precondition_failed", "DELETE"},
	} {
		annSends(node, shard, c.before, "before")
		proxy := newRepeater(t, node, 1, func() { annSends(node, shard, c.meanwhile, "meanwhile") })
		typeIn(t, "mine", "error: .*"+c.refusal, append(strings.Fields(c.command), shard, "--url", proxy.url)...)
		annSends(node, shard, c.after, "after")
		proxy.repeat()
		if history := typeIn(t, "", "ann", "history", shard); strings.Contains(history, "(put)") || strings.Contains(history, "(rm)") || strings.Contains(history, "(revert)") {
			t.Errorf("a refused %s of %s was applied:\n%s", c.command, shard, history)
		}
	}
}

// The first copy is held back, and so spends no key.
func TestALateCopyOfAPurgeSparesWhatWasWrittenSince(t *testing.T) {
	node := upAlone(t)
	annSends(node, "notes", "PUT", "hunter2")
	proxy := newRepeater(t, node, 1, func() { panic(http.ErrAbortHandler) })
	typeIn(t, "", "error: .*no answer", "rm", "--purge", "notes", "--url", proxy.url)
	typeIn(t, "", "^Purged notes", "rm", "--purge", "notes")
	annSends(node, "notes", "PUT", "clean")
	proxy.repeat()
	typeIn(t, "", "^clean$", "get", "notes")
}

func TestALateCopyOfASessionsResetEndsNoLaterRead(t *testing.T) {
	node := upAlone(t)
	annSends(node, "plan", "PUT", "first")
	proxy := newRepeater(t, node, 0, nil)
	typeIn(t, "", "^Reset ann", "session", "reset", "ann", "--url", proxy.url)
	ask(http.MethodGet, node+"/s/ann/v1/shards/budget", "")
	proxy.repeat()
	typeIn(t, "", "^Reset ann", "session", "reset", "ann") // which is refused if no read counts
}

func TestRmDeletesAShardThatIsWrittenAllTheTime(t *testing.T) {
	node := upAlone(t)
	write := func() { annSends(node, "log", "DELETE PUT", "more") }
	write()
	typeIn(t, "", "^Deleted log", "rm", "log", "--url", newRepeater(t, node, 100, write).url)
	typeIn(t, "", "was deleted", "get", "log")
}

func TestALateCopyOfAnImportWritesNoShardThatItLeft(t *testing.T) {
	node, dir := upAlone(t), filepath.Join(t.TempDir(), "files")
	annSends(node, "plan", "PUT", "first")
	typeIn(t, "", "", "export", dir)
	must(t, os.WriteFile(filepath.Join(dir, "plan"), []byte("mine"), 0o600))
	annSends(node, "plan", "PUT", "second")
	proxy := newRepeater(t, node, 0, nil)
	typeIn(t, "", "plan.*error: ", "import", dir, "--url", proxy.url)
	annSends(node, "plan", "PUT", "first")
	proxy.repeat()
	typeIn(t, "", "^first$", "get", "plan")
}

func TestALateCopyOfAForcedImportThatWroteNothingWritesNothing(t *testing.T) {
	node, dir := upAlone(t), filepath.Join(t.TempDir(), "files")
	annSends(node, "plan", "PUT", "first")
	typeIn(t, "", "", "export", dir)
	proxy := newRepeater(t, node, 0, nil)
	typeIn(t, "", "0 shards new", "import", dir, "--force", "--url", proxy.url)
	annSends(node, "plan", "PUT", "second")
	proxy.repeat()
	typeIn(t, "", "^second$", "get", "plan")
}

// A long history takes so long to send that a busy shard is written meanwhile.
func TestRevertFetchesOnlyTheCurrentVersion(t *testing.T) {
	node := upAlone(t)
	annSends(node, "log", "PUT DELETE PUT DELETE PUT", "more")
	target, err := url.Parse(node)
	must(t, err)
	var versions atomic.Int64
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		_ = r.Body.Close()
		r.Body = io.NopCloser(bytes.NewReader(body))
		versions.Add(int64(bytes.Count(body, []byte(`"version"`))))
		return err
	}
	proxy := httptest.NewServer(forward)
	defer proxy.Close()
	if typeIn(t, "", "is deleted", "revert", "log", "--url", proxy.URL); versions.Load() != 1 {
		t.Errorf("it was sent %d versions", versions.Load())
	}
}

// The proxy plays a node that holds up one request of a command, and says since when.
func TestACommandThatHasHungOnceChangesNothingThatCameLater(t *testing.T) {
	node, dir := upAlone(t), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "imported"), []byte("late"), 0o600))
	target, err := url.Parse(node)
	must(t, err)
	for _, c := range []struct {
		command, shard, meanwhile string
		held                      int32 // the request's number
	}{
		{"rm --purge notes", "notes", "PUT", 2},
		{"rm --purge first second", "second", "PUT", 1},
		{"trash purge --yes", "trashed", "", 1},
		{"revert --session ann --since 1h --yes", "reverted", "PUT", 1},
		{"import --force " + dir, "imported", "PUT", 1},
	} {
		annSends(node, "first", "PUT", "old")
		annSends(node, c.shard, "PUT", "old")
		var requests atomic.Int32
		var since string
		forward := httputil.NewSingleHostReverseProxy(target)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !getsAStamp(r) && requests.Add(1) == c.held {
				since = typeIn(t, "", "", "put", "clock", "--force")
				if annSends(node, c.shard, c.meanwhile, "clean"); c.meanwhile == "" {
					typeIn(t, "", "", "rm", c.shard)
				}
				r.Header.Set(adminapi.HeldSinceHeader, since)
			}
			forward.ServeHTTP(w, r)
		}))
		typeIn(t, "", "(?s)error: .*held up", append(strings.Fields(c.command), "--url", proxy.URL)...)
		if proxy.Close(); c.meanwhile == "" {
			typeIn(t, "", c.shard, "trash", "list")
		} else {
			typeIn(t, "", "^clean$", "get", c.shard)
		}
	}
}

// The proxy is slow with one request, of which no node can know. The operator goes on without it.
func TestASlowCommandUndoesNoLaterOne(t *testing.T) {
	node := upAlone(t)
	target, err := url.Parse(node)
	must(t, err)
	const refused = "(?s)error: .*held up"
	for _, c := range []struct {
		command, shard, later, says string
		slow                        int32 // the request's number
	}{
		{"rm --purge looked", "looked", "rm --purge", refused, 1},
		{"rm --purge sent", "sent", "rm --purge", refused, 2},
		{"rm --purge first second", "second", "rm --purge", refused, 1},
		{"rm deleted", "deleted", "rm", refused, 2},
		{"revert reverted", "reverted", "rm", refused, 1},
		{"put --force forced", "forced", "rm", refused, 2},
		{"trash purge --yes trashed", "trashed", "rm", "error: .*left 1 that may have come after", 1},
		{"revert --session ann --since 1h --yes", "undone", "", "undone .*LEAVE: its change may have come after.*error: ", 1},
	} {
		annSends(node, "first", "PUT", "old")
		annSends(node, c.shard, "PUT PUT", "old")
		var requests atomic.Int32
		forward := httputil.NewSingleHostReverseProxy(target)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !getsAStamp(r) && requests.Add(1) == c.slow {
				time.Sleep(600 * time.Millisecond)
				if c.later != "" {
					typeIn(t, "", "", append(strings.Fields(c.later), c.shard)...)
				}
				annSends(node, c.shard, "PUT", "clean")
			}
			forward.ServeHTTP(w, r)
		}))
		typeIn(t, "late", c.says, append(strings.Fields(c.command), "--url", proxy.URL)...)
		proxy.Close()
		typeIn(t, "", "^clean$", "get", c.shard)
	}
	typeIn(t, "", "trashed", "trash", "list", "trashed")
}
