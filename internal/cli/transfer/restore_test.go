package transfer_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// writeBackup makes a file that is whole, whatever it holds.
func writeBackup(t *testing.T, header archive.Header, records ...archive.Record) (file string) {
	t.Helper()
	for _, r := range records {
		if shard, ok := r.(*archive.Shard); ok {
			header.Shards, header.Bytes = header.Shards+1, header.Bytes+int64(len(shard.Content))
		}
	}
	var packed bytes.Buffer
	zipped, err := zstd.NewWriter(&packed)
	must(t, err)
	out := archive.NewWriter(zipped, header)
	for _, r := range records {
		must(t, out.Write(r))
	}
	must(t, out.End(nil))
	must(t, zipped.Close())
	file = filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(file, packed.Bytes(), 0o600))
	return file
}

func TestARestoreTakesATypeThatIsOverTheLimitForInput(t *testing.T) {
	long := "text/markdown; title*=utf-8''" + strings.Repeat("%D0%9F", 50) + "; charset=utf-8"
	_, empty := newSite(t, nodetest.Options{}).backup()
	file := writeBackup(t, empty.Header, &archive.Shard{Name: "plan", ContentType: long, Content: []byte("план")})
	_, err := transfer.Verify(t.Context(), file, quiet{})
	must(t, err)
	s := foundFor(t, file, nodetest.Options{})
	must(t, s.restore(file))
	equal(t, "the type", s.want("", "a", "GET", "plan", "").contentType, long)
}

func TestVerifyRefusesWhatARestoreWould(t *testing.T) {
	header := archive.Header{ID: 1, Partitions: cluster.MaxPartitions}
	plan := &archive.Shard{Name: "plan", ContentType: "text/plain"}
	for what, file := range map[string]string{
		"an export":           writeBackup(t, archive.Header{Partitions: cluster.MaxPartitions}, plan),
		"no partitions":       writeBackup(t, archive.Header{ID: 1}, plan),
		"an unknown setting":  writeBackup(t, archive.Header{ID: 1, Partitions: cluster.MaxPartitions, Settings: cluster.Choices{"colour": "red"}}),
		"a bad name":          writeBackup(t, header, &archive.Shard{Name: "a//b"}),
		"a type of two lines": writeBackup(t, header, &archive.Shard{Name: "a", ContentType: "a\nb"}),
		"too large a shard":   writeBackup(t, header, &archive.Shard{Name: "a", Content: make([]byte, readgate.MaxShardBytes+1)}),
		"a shard twice":       writeBackup(t, header, plan, plan),
		"stray keys":          writeBackup(t, header, &archive.Keys{Partition: cluster.MaxPartitions}),
	} {
		if _, err := transfer.Verify(t.Context(), file, quiet{}); err == nil {
			t.Errorf("a file with %s was verified", what)
		}
	}
}

func TestARestoreReadsAPipe(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.want("", "ann", "PUT", "budget", "50")
	file, _ := old.backup()
	whole, err := os.ReadFile(file)
	must(t, err)
	r, w, err := os.Pipe()
	must(t, err)
	defer r.Close()
	_, err = w.Write(whole) // it fits in the pipe
	must(t, err)
	must(t, w.Close())
	s := foundFor(t, file, nodetest.Options{})
	must(t, s.restore(fmt.Sprint("/dev/fd/", r.Fd())))
	equal(t, "budget", s.want("", "a", "GET", "budget", "").body, "50")
}

func TestABackupGoesWhereItsLinkPoints(t *testing.T) {
	s := newSite(t, nodetest.Options{})
	target, _ := s.backup()
	link, dangling, pipe := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "dangling"), filepath.Join(t.TempDir(), "pipe")
	must(t, os.Symlink(target, link))
	must(t, os.Symlink(filepath.Join(t.TempDir(), "unmounted", "backup"), dangling))
	must(t, syscall.Mkfifo(pipe, 0o600))
	made, err := transfer.Backup(t.Context(), s.admin, link, quiet{})
	must(t, err)
	found, err := transfer.ReadHeader(target)
	must(t, err)
	equal(t, "the backup at the target", found.ID, made.ID)
	for _, name := range []string{dangling, pipe} {
		if _, err := transfer.Backup(t.Context(), s.admin, name, quiet{}); err == nil {
			t.Errorf("%s was replaced", name)
		}
	}
	for _, name := range []string{link, dangling} {
		_, err = os.Readlink(name)
		must(t, err)
	}
}

func TestALateBatchOfARestoreIsRefusedThoughItsNodeThinksTheClusterClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3, Found: func(s *cluster.Settings) { operator.Await(s, archive.Header{ID: 1}) }})
		leader := c.Leader()
		late := (leader + 1) % 3
		restore := func() error {
			_, err := c.Nodes[late].Gateway().Commit(t.Context(), gateway.CommitRequest{
				Session: readgate.SystemSession("restore"), Scope: readgate.ScopeCommit, Forced: true, Writes: []readgate.Write{{Shard: "budget", Content: []byte("old")}},
			})
			return err
		}
		must(t, restore())
		c.Net.Pause(nodetest.Address(late))
		must(t, c.Nodes[leader].Advance(t.Context(), consensus.Open(c.Nodes[leader].Map().Settings.Floor)))
		script := c.Script()
		script.Run(fmt.Sprintf(`
			ann reset node=%[1]d          => done
			ann get budget node=%[1]d     => v1 old
			ann put budget new node=%[1]d => accepted v2`, leader))
		refused := make(chan error)
		go func() { refused <- restore() }()
		synctest.Wait()
		equal(t, "the backup that the late node awaits", c.Nodes[late].Map().Settings.Awaits, 1)
		c.Net.Resume(nodetest.Address(late))
		if err := <-refused; err == nil || api.ProblemOf(err).Code != readgate.PreconditionFailed {
			t.Errorf("the late batch got %v", err)
		}
		script.Run("bob get budget => v2 new")
	})
}

func TestVersionsRiseAcrossEveryOrderOfRestores(t *testing.T) {
	const perSecond = 140_000 // the most positions that a cluster has been seen to use
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var reached readgate.Position // the highest position of any cluster so far
	// run has a cluster work for two hours, and returns the backup from halfway.
	run := func(floor readgate.Position) archive.Header {
		backup := archive.Header{Position: floor + 3600*perSecond, WallMillis: now.Add(time.Hour).UnixMilli()}
		now, reached = now.Add(2*time.Hour), floor+7200*perSecond
		return backup
	}
	restore := func(backup archive.Header, clock time.Time) archive.Header {
		t.Helper()
		floor := operator.FloorAt(clock, backup)
		if floor <= reached || floor >= 1<<52 {
			t.Fatalf("a restore begins at %d, and an earlier cluster has reached %d", floor, reached)
		}
		return run(floor)
	}
	backups := []archive.Header{run(0)}
	for _, i := range []int{0, 1, 1, 0, 3, 2, 5, 5, 1} {
		backups = append(backups, restore(backups[i], now))
	}

	// Release 6f358d0 put a third restore in a row this far ahead of its clock.
	ahead := run(readgate.Position(now.Sub(time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)).Milliseconds()*4000 + 2<<44))
	restore(backups[0], now)
	last := restore(ahead, now)

	// A clock may be wrong, and trusted all the same.
	last = restore(last, time.Unix(0, 0))
	restore(last, now)
	restore(last, now)
}

func TestTokensCannotChangeUntilARestoreIsOver(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.issue(access.Grant{Holder: "old", Reset: true})
	file, _ := old.backup()
	s := foundFor(t, file, nodetest.Options{})
	err := s.admin.Call(t.Context(), http.MethodPost, "/v1/admin/tokens", access.Grant{Holder: "new", Reset: true}, nil)
	equal(t, "issuing before the restore", codeOf(err), readgate.Unavailable)
	s.want("", "-", "POST", operator.RestorePath, asBatch(t, file)) // a restore that is cut short after the tokens
	tokens := decode[adminapi.TokenList](t, s.want("", "-", "GET", "/v1/admin/tokens", "")).Tokens
	s.want(readgate.Unavailable, "-", "DELETE", "/v1/admin/tokens/"+tokens[0].ID, "")
	must(t, s.restore(file))
	s.want("", "a", "DELETE", "/v1/session", "", s.issue(access.Grant{Holder: "new", Reset: true}))
}

func TestATokenThatWasRevokedAfterABackupStaysRevoked(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	bearer := old.issue(access.Grant{Holder: "leaked", Read: []string{""}})
	kept, other := old.issue(access.Grant{Holder: "kept", Read: []string{""}}), old.issue(access.Grant{Holder: "other", Read: []string{""}})
	file, _ := old.backup()
	tokens := decode[adminapi.TokenList](t, old.want("", "-", "GET", "/v1/admin/tokens", "")).Tokens
	old.want("", "-", "DELETE", "/v1/admin/tokens/"+tokens[0].ID, "")
	s := foundFor(t, file, nodetest.Options{})
	must(t, s.restore(file))
	const resume = "/v1/admin/tokens/resume"
	s.want(api.NotFound, "-", "POST", resume, `{"ids": ["`+tokens[0].ID+`", "mistyped"]}`)
	s.want(api.BadRequest, "-", "POST", resume, `{"ids": []}`)
	s.want("", "-", "POST", resume, `{"ids": ["`+tokens[1].ID+`"]}`)
	s.want(api.Unauthorized, "a", "GET", "/v1/shards", "", bearer)
	s.want("", "a", "GET", "/v1/shards", "", kept)
	for _, token := range decode[adminapi.TokenList](t, s.want("", "-", "GET", "/v1/admin/tokens", "")).Tokens {
		equal(t, token.Holder+" is suspended", token.Suspended, token.Holder != "kept")
	}
	s.want("", "-", "DELETE", "/v1/admin/tokens/"+tokens[0].ID, "")
	s.want(api.Unauthorized, "a", "GET", "/v1/shards", "", other)
	s.want("", "-", "POST", resume, `{"all": true}`)
	s.want("", "a", "GET", "/v1/shards", "", other)
	s.want(api.Unauthorized, "a", "GET", "/v1/shards", "", bearer)
}

func TestTheQuarantineHoldsInObserveMode(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	observed := old.issue(access.Grant{Holder: "fleet", Write: []string{""}, Observe: true})
	file, _ := old.backup()
	s := foundFor(t, file, nodetest.Options{})
	must(t, s.restore(file))
	s.want("", "-", "POST", "/v1/admin/tokens/resume", `{"all": true}`)
	s.want(readgate.SessionPruned, "ann", "PUT", "plan", "", observed)
	s.want("", "-", "PATCH", operator.SettingsPath, `{"observe": "true"}`)
	s.want(readgate.SessionPruned, "bob", "PUT", "plan", "")
	s.want("", "bob", "DELETE", "/v1/session", "")
	s.want("", "bob", "PUT", "plan", "")
	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	s.want("", "ann", "PUT", "plan", "", observed)
}

func TestASessionThatTheQuarantineRefusedStaysRefused(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.want("", "ann", "PUT", "notes", "", "Idempotency-Key: k")
	file, _ := old.backup()
	s := foundFor(t, file, nodetest.Options{Nodes: 3})
	must(t, s.restore(file))
	s.want(readgate.KeyExpired, "ann", "PUT", "notes", "", "Idempotency-Key: k")
	s.want(readgate.SessionPruned, "bob", "PUT", "plan", "made on a lost read")
	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	s.want(readgate.SessionPruned, "ann", "PUT", "plan", "made on a lost read")
	s.want(readgate.SessionPruned, "bob", "PUT", "plan", "made on a lost read")
	s.want("", "bob", "DELETE", "/v1/session", "")
	s.want("", "bob", "PUT", "plan", "made afresh")
}

func TestAnExportTakesANewVolumeForEmpty(t *testing.T) {
	s, volume := newSite(t, nodetest.Options{}), t.TempDir()
	s.want("", "ann", "PUT", "budget", "50")
	must(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
	_, _, err := transfer.Export(t.Context(), s.admin, volume, "", quiet{})
	must(t, err)
	equal(t, "budget", readTree(t, volume)["budget"], "50")
	_, _, err = transfer.Export(t.Context(), s.admin, volume, "", quiet{})
	equal(t, fmt.Sprint(err, " names the file"), strings.Contains(fmt.Sprint(err), `"budget"`), true)
}

func TestNoCommitStoresATypeThatIsOverTheLimit(t *testing.T) {
	s := newSite(t, nodetest.Options{})
	titled := `text/markdown; title=\"` + strings.Repeat("П", 48) + `\"`
	s.want(readgate.TooLarge, "ann", "POST", "/v1/commits", `{"writes": [{"shard": "plan", "content": "план", "content_type": "`+titled+`"}]}`)
	s.want("", "ann", "PUT", "plan", "plan", "Content-Type: text/"+strings.Repeat("x", readgate.MaxContentTypeBytes-len("text/")))
	s.want("", "ann", "POST", "/v1/commits", `{"writes": [{"shard": "plan", "append": "s"}]}`)
	s.want(readgate.TooLarge, "ann", "POST", "/v1/commits", `{"writes": [{"shard": "plan", "append": "план"}]}`)
}

func TestAnImportAfterARestoreLeavesWhatWasDeleted(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	writeTree(t, dir, map[string]string{"kept": "1", "old/deleted": "2"})
	s.importDir(dir, "")
	s.want("", "ann", "GET", "old/deleted", "")
	s.want("", "ann", "DELETE", "old/deleted", "")
	for range 2 {
		file, contents := s.backup()
		equal(t, "shards", contents.Shards, 1)
		s = foundFor(t, file, nodetest.Options{})
		must(t, s.restore(file))
		s.importDir(dir, "")
		equal(t, "the shards", fmt.Sprint(s.exportAll()), "map[kept:1]")
	}
}
