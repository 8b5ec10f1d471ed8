package transfer_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/tombstone"
)

func (s *site) backup() (file string, contents transfer.Contents) {
	s.t.Helper()
	file = filepath.Join(s.t.TempDir(), "backup")
	contents, err := transfer.Backup(s.t.Context(), s.admin, file, quiet{})
	must(s.t, err)
	return file, contents
}

func (s *site) restore(file string) error {
	_, err := transfer.Restore(s.t.Context(), s.admin, file, false, quiet{})
	return err
}

func (s *site) issue(grant access.Grant) (bearer string) {
	s.t.Helper()
	var token adminapi.IssuedToken
	must(s.t, s.admin.Call(s.t.Context(), http.MethodPost, "/v1/admin/tokens", grant, &token))
	return "Authorization: Bearer " + token.Secret
}

func TestARestoreKeepsThePromisesOfTheClusterBefore(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	reader := old.issue(access.Grant{Holder: "readers", Read: []string{""}})
	old.want("", "ann", "PUT", "budget", "50", "Content-Type: text/csv")
	const once = `{"writes": [{"shard": "ledger", "append": "paid\n"}]}`
	old.want("", "ann", "POST", "/v1/commits", once, "Idempotency-Key: pay")
	file, contents := old.backup()
	equal(t, "shards and keys", fmt.Sprint(contents.Shards, contents.Keys), "2 1")
	old.want("", "bob", "GET", "budget", "")
	old.want("", "bob", "PUT", "budget", "20")
	last := old.want("", "bob", "PUT", "lost", "").version

	s := foundFor(t, file, nodetest.Options{Nodes: 3})
	s.want(readgate.Unavailable, "bob", "GET", "budget", "")
	s.want(readgate.Unavailable, "bob", "GET", "/v1/shards", "")
	s.want(readgate.Unavailable, "bob", "PUT", "plan", "")
	s.want(readgate.Unavailable, "bob", "DELETE", "/v1/session", "")
	s.want(readgate.PreconditionFailed, "-", "PUT", operator.ShardPath+"?name=plan", "")
	s.want(readgate.PreconditionFailed, "-", "DELETE", operator.QuarantinePath, "")
	must(t, s.restore(file))
	equal(t, "a second restore", codeOf(s.restore(file)), readgate.PreconditionFailed)
	s.Crash(1, 2) // what follows must not rest on memory alone
	s.Restart(1)
	s.Restart(2)
	s.AwaitReady()

	s.want("", "-", "POST", "/v1/admin/tokens/resume", `{"all": true}`)
	budget := s.want("", "bob", "GET", "budget", "", reader)
	equal(t, "budget", budget.body+" "+budget.contentType, "50 text/csv")
	equal(t, "a version goes forward", budget.version > last, true)
	equal(t, "so does that of a lost shard", s.want(api.NotFound, "bob", "GET", "lost", "").version > last, true)
	s.issue(access.Grant{Holder: "newcomers", Read: []string{""}})

	s.want(readgate.SessionPruned, "bob", "PUT", "plan", "spend 20")
	s.want(readgate.SessionPruned, "unheard-of", "PUT", "plan", "")
	s.want("", "ann", "DELETE", "/v1/session", "")
	s.want("", "ann", "GET", "ledger", "")
	s.want(readgate.KeyExpired, "ann", "POST", "/v1/commits", once, "Idempotency-Key: pay")
	s.want("", "ann", "PUT", "plan", "spend 50", "Idempotency-Key: plan")

	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	s.want("", "new", "PUT", "notes", "")
	s.want(readgate.SessionPruned, "bob", "PUT", "other", "")
	_, contents = s.backup()
	equal(t, "keys in the next backup", contents.Keys, 2)
}

func TestARestoreNeedsItsOwnClusterAndAWholeFile(t *testing.T) {
	old, dir := newSite(t, nodetest.Options{}), t.TempDir()
	files := map[string]string{}
	for i := range 3000 {
		files[fmt.Sprint(i)] = fmt.Sprintf("%x", readgate.ShardID(fmt.Sprint(i))) + strings.Repeat(" ", 100)
	}
	writeTree(t, dir, files)
	old.importDir(dir, "")
	file, _ := old.backup()
	other, _ := old.backup()
	equal(t, "into a cluster in use", codeOf(old.restore(file)), readgate.PreconditionFailed)
	s := foundFor(t, file, nodetest.Options{})
	equal(t, "another backup", codeOf(s.restore(other)), readgate.PreconditionFailed)

	whole, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(other, whole[:len(whole)*3/4], 0o600))
	if _, err := transfer.Verify(t.Context(), other, quiet{}); err == nil || s.restore(other) == nil {
		t.Fatal("part of a backup passed for all of it")
	}
	s.want(readgate.Unavailable, "a", "GET", "0", "")
	must(t, s.restore(file))
	equal(t, "the same files", maps.Equal(s.exportAll(), files), true)
}

func (s *site) exportAll() map[string]string {
	s.t.Helper()
	dir := s.t.TempDir()
	_, _, err := transfer.Export(s.t.Context(), s.admin, dir, "", quiet{})
	must(s.t, err)
	return readTree(s.t, dir)
}

// A ledger makes commits that create, replace and delete, and knows the state
// after each of them.
type ledger struct {
	positions []readgate.Position
	states    []map[string]string
}

func (l *ledger) run(ctx context.Context, t *testing.T, g *gateway.Gateway, name string, started func()) {
	for i, state := 0, map[string]string{}; ctx.Err() == nil; i++ {
		state = maps.Clone(state)
		gone := fmt.Sprint(name, "/", (i+4)%8)
		writes := []readgate.Write{{Shard: gone, Kind: readgate.Delete}}
		delete(state, gone)
		for _, shard := range []string{fmt.Sprint(name, "/", i%8), name + "/last"} {
			state[shard] = strings.Repeat("filler ", 300) + fmt.Sprint(i) // a blob, and then deltas
			writes = append(writes, readgate.Write{Shard: shard, Content: []byte(state[shard])})
		}
		outcome, err := g.Commit(t.Context(), gateway.CommitRequest{Session: name, Writes: writes})
		if i == 0 {
			started()
		}
		if err != nil || outcome.Verdict != readgate.Accepted {
			t.Errorf("commit %d of %s: %+v, %v", i, name, outcome, err)
			return
		}
		l.positions, l.states = append(l.positions, outcome.Position), append(l.states, state)
	}
}

func (l *ledger) at(position readgate.Position) (state map[string]string) {
	for i := 0; i < len(l.positions) && l.positions[i] <= position; i++ {
		state = l.states[i]
	}
	return state
}

func TestABackupUnderLoadIsOfOnePosition(t *testing.T) {
	old := newSite(t, nodetest.Options{Nodes: 5})
	ctx, stop := context.WithCancel(t.Context())
	var started, running sync.WaitGroup
	defer running.Wait()
	defer stop()
	ledgers := make([]ledger, 4)
	for i := range ledgers {
		started.Add(1)
		g := old.Nodes[i%2].Gateway()
		running.Go(func() { ledgers[i].run(ctx, t, g, fmt.Sprint("writer", i), started.Done) })
	}
	started.Wait()
	backups := map[string]readgate.Position{}
	for round := range 3 {
		if round == 2 {
			old.Crash(2)
		}
		file, contents := old.backup()
		backups[file] = contents.Position
	}
	stop()
	running.Wait()
	for file, position := range backups {
		want := map[string]string{}
		for i := range ledgers {
			maps.Copy(want, ledgers[i].at(position))
		}
		s := foundFor(t, file, nodetest.Options{})
		must(t, s.restore(file))
		equal(t, fmt.Sprint("the state at ", position), maps.Equal(s.exportAll(), want), true)
	}
}

func TestASnapshotHoldsItsHistoryOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) {
			cfg.HistoryBytes, cfg.CheckpointEvery = 100, time.Second
		}})
		g := c.Nodes[0].Gateway()
		put := func(content string) {
			_, err := g.Commit(t.Context(), gateway.CommitRequest{Session: "a", Writes: []readgate.Write{{Shard: "plan", Content: []byte(content)}}})
			must(t, err)
		}
		first := strings.Repeat("1", 500)
		put(first)
		holding, release := context.WithCancel(t.Context())
		defer release()
		snapshot, err := g.Snapshot(holding)
		must(t, err)
		read := func() (content string, err error) {
			err = snapshot.EachShard(t.Context(), func(string) bool { return true }, func(_ string, doc readgate.Document) error {
				content = string(doc.Content)
				return nil
			})
			return content, err
		}
		put("2")
		time.Sleep(15 * time.Second)
		content, err := read()
		must(t, err)
		equal(t, "held content", content, first)

		release()
		time.Sleep(15 * time.Second)
		_, err = read()
		equal(t, "once the hold has lapsed", api.ProblemOf(err).Code, readgate.VersionGone)
	})
}

func TestASnapshotHasEverySpentKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
		time.Sleep(15 * time.Second) // every replica's filter of known keys is now in use
		session, want := readgate.SessionID("a"), map[tombstone.Mark]bool{}
		commit := func(key string) error {
			_, err := g.Commit(t.Context(), gateway.CommitRequest{Session: "a", Key: key, Writes: []readgate.Write{{Shard: "plan"}}})
			return err
		}
		// Several pages of keys that have expired, mixed with two of keys that have outcomes.
		var expired []readgate.ID
		for i := range 20_000 {
			id := readgate.KeyID(session, fmt.Sprint(i))
			if want[tombstone.MarkOf(id, tombstone.UsedKey)] = true; i < 17_500 {
				expired = append(expired, id)
			} else {
				must(t, commit(fmt.Sprint(i)))
			}
		}
		must(t, commit("")) // no client can send this one again
		must(t, g.Partitions.Spend(t.Context(), g.Directory.Map().PartitionOf(session), &event.Spent{Keys: expired}))
		equal(t, "a spent key", api.ProblemOf(commit("0")).Code, readgate.KeyExpired)

		ctx, release := context.WithCancel(t.Context())
		defer release()
		snapshot, err := g.Snapshot(ctx)
		must(t, err)
		got := map[tombstone.Mark]bool{} // one partition has them all, so one goroutine writes it
		must(t, snapshot.EachSpent(ctx, func(_ int, spent *event.Spent) error {
			for mark := range slices.Chunk(spent.Marks, event.MarkBytes) {
				got[tombstone.Mark(binary.BigEndian.Uint64(mark))] = true
			}
			return nil
		}))
		equal(t, "the same keys", maps.Equal(got, want), true)
	})
}

func TestEveryRouteNeedsAnAdmin(t *testing.T) {
	s := newSite(t, nodetest.Options{})
	writer := s.issue(access.Grant{Holder: "writers", Write: []string{""}, Reset: true})
	for method, paths := range map[string][]string{
		"GET":    {operator.ShardPath, operator.NamesPath, operator.HistoryPath, operator.ExportPath, operator.BackupPath},
		"PUT":    {operator.ShardPath},
		"POST":   {operator.ImportPath, operator.BeginPath, operator.RestorePath, operator.OpenPath},
		"DELETE": {operator.QuarantinePath},
	} {
		for _, path := range paths {
			s.want(api.Forbidden, "a", method, path+"?name=x", "", writer)
		}
	}
	// A token that may reset is a launcher's, and may ask about its own sessions.
	agent := s.issue(access.Grant{Holder: "writers", Write: []string{""}})
	s.want(api.Forbidden, "a", "GET", operator.SessionPath+"?name=x", "", agent)
}
