package transfer_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/continuous"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/objects"
)

func newPlace(t *testing.T) *continuous.Place {
	place, err := continuous.At(t.TempDir())
	must(t, err)
	return place
}

func files(place *continuous.Place, dir string) []string {
	names, _ := filepath.Glob(filepath.Join(place.Name, dir, "0*"))
	return names
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for", what)
		}
	}
}

func (s *site) follower(place *continuous.Place, keep time.Duration) continuous.Config {
	return continuous.Config{
		Nodes: []*admin.Client{s.client("/no/node", adminToken), s.admin}, Place: place, Interval: 20 * time.Millisecond, Keep: keep,
		Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil)),
	}
}

// follow starts a follower, and waits until the cluster has been told that the backup is up to date.
func (s *site) follow(place *continuous.Place, keep time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	ended := make(chan error, 1)
	go func() {
		defer close(ended)
		ended <- continuous.Follow(ctx, s.follower(place, keep))
	}()
	stop = func() {
		cancel()
		must(s.t, <-ended)
	}
	s.t.Cleanup(stop)
	s.awaitReport(backups.Continuous, time.Now())
	return stop
}

func (s *site) awaitReport(kind backups.Kind, since time.Time) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint("a report of kind ", kind), func() bool {
		at, _ := backups.Latest(s.Nodes[0].Gateway(), kind)
		return at.After(since)
	})
}

func (s *site) addBase(place *continuous.Place) {
	file, contents := s.backup()
	other := files(place, "bases")[0]
	name := fmt.Sprintf("%016d-%016d-%s%s", contents.Position, 0, time.UnixMilli(contents.WallMillis).UTC().Format("20060102T150405.000Z"), other[strings.LastIndex(other, "-"):])
	must(s.t, os.Rename(file, filepath.Join(filepath.Dir(other), name)))
}

// wantLatest holds a place's latest moment against the cluster.
func (s *site) wantLatest(place *continuous.Place) {
	s.t.Helper()
	got, err := place.Verify(s.t.Context(), continuous.Moment{}, quiet{})
	must(s.t, err)
	if _, want := s.backup(); !maps.Equal(got.Fingerprints, want.Fingerprints) {
		s.t.Fatalf("the backup has %v, and the cluster %v", got.Fingerprints, want.Fingerprints)
	}
}

func TestAContinuousBackupRestoresAMoment(t *testing.T) {
	old, place, ctx := newSite(t, nodetest.Options{}), newPlace(t), t.Context()
	long := strings.Repeat("a line of the plan\n", 5000)
	old.want("", "ann", "PUT", "plan", long, "Idempotency-Key: before")
	stop := old.follow(place, time.Hour)
	header, err := place.Header(ctx) // a standby is founded before the moment
	must(t, err)
	s := newSite(t, nodetest.Options{Found: func(s *cluster.Settings) { operator.Await(s, header) }})

	old.want("", "ann", "PUT", "plan", long+"one\n", "Idempotency-Key: accepted")
	old.want("", "ann", "PUT", "plan", long+"one\ntwo\n", "Content-Type: text/markdown")
	old.want(readgate.UnreadTarget.Code(), "bob", "PUT", "plan", "blind", "Idempotency-Key: rejected")
	old.want("", "bob", "DELETE", "/v1/session", "", "Idempotency-Key: reset")
	old.want("", "ann", "PUT", "large", strings.ToUpper(long))
	old.want("", "ann", "PUT", "empty", "")
	old.want("", "ann", "PUT", "gone", "soon")
	old.want("", "ann", "DELETE", "gone", "")
	old.want("", "-", "POST", epochsPath, `{"holders": ["past"]}`)
	retired := old.writer("past")
	old.want("", "-", "DELETE", epochsPath+"/1", "")
	team := old.writer("team")
	old.want("", "-", "PATCH", operator.SettingsPath, `{"key-retention": "7h"}`)
	old.awaitReport(backups.Continuous, time.Now())
	rogue := old.want("", "ann", "PUT", "plan", "ruined", "Idempotency-Key: rogue").version
	last := old.want("", "ann", "PUT", "later", "too late").version
	stop()
	old.wantLatest(place)

	_, err = place.Restore(ctx, continuous.Moment{Position: rogue - 1}, s.admin, false, quiet{})
	must(t, err)
	plan := s.want("", "cy", "GET", "plan", "")
	if plan.body != long+"one\ntwo\n" || plan.contentType != "text/markdown" || plan.version <= last {
		t.Errorf("the plan has %d bytes of %s, and version %d after %d", len(plan.body), plan.contentType, plan.version, last)
	}
	equal(t, "the large shard", s.want("", "cy", "GET", "large", "").body == strings.ToUpper(long), true)
	s.want(api.NotFound, "cy", "GET", "later", "")
	equal(t, "the deleted name", strings.Contains(s.want(api.NotFound, "-", "GET", operator.ShardPath+"?name=gone", "").body, "was deleted"), true)
	equal(t, "whether the shards' inputs count as not known", strings.Contains(s.want("", "-", "GET", operator.OutdatedPath, "").body, `"unknown":3`), true)
	s.want(readgate.SessionPruned, "cy", "PUT", "plan", "in quarantine")
	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	for key, session := range map[string]string{"before": "ann", "accepted": "ann", "rejected": "bob", "reset": "bob"} {
		s.want(readgate.KeyExpired, session, "PUT", "new", "again", "Idempotency-Key: "+key)
	}
	s.want("", "ann", "PUT", "new", "once", "Idempotency-Key: rogue")
	s.want(api.Unauthorized, "dee", "GET", "plan", "", team)
	s.want("", "-", "POST", "/v1/admin/tokens/resume", `{"all": true}`)
	s.want("", "dee", "GET", "plan", "", team)
	s.want(api.Unauthorized, "dee", "GET", "plan", "", retired)
	state, err := s.Nodes[0].Gateway().Session(ctx, readgate.Owner("past", 1)+"/any")
	must(t, err)
	equal(t, "whether a session of the retired epoch is pruned", state.Pruned, true)
	settings, err := s.Nodes[0].Gateway().Settings(ctx)
	must(t, err)
	equal(t, "whether the setting came", strings.HasPrefix(settings.Stored()["key-retention"], "7h"), true)

	// The restored cluster is another, and so is a copy that has gone its own way.
	before := fmt.Sprint(files(place, "*"))
	if err := continuous.Follow(ctx, s.follower(place, time.Nanosecond)); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("following into the old cluster's place gave %v", err)
	}
	equal(t, "the place's files", fmt.Sprint(files(place, "*")), before)
	s.want(readgate.PreconditionFailed, "-", "GET", fmt.Sprintf("%s&lineage=%x", operator.SegmentQuery{After: plan.version}.Path(), header.ID), "")
	s.want(readgate.ChangesGone, "-", "GET", operator.SegmentQuery{After: last}.Path(), "") // as after a lossy vouch
	gap := s.want(readgate.ChangesGone, "-", "GET", fmt.Sprint(operator.ChangesPath, "?until=", last), "")
	_, begins, _ := strings.Cut(gap.body, "after position ")
	begins, _, named := strings.Cut(begins, ",")
	equal(t, "whether the gap names the record's start", named, true)
	s.want("", "-", "GET", operator.ChangesPath+"?until="+begins, "")
	old.want(readgate.PreconditionFailed, "-", "GET", operator.SegmentQuery{After: plan.version}.Path(), "")
	old.want(readgate.PreconditionFailed, "-", "GET", operator.SegmentQuery{After: last, Last: archive.Anchor{Position: last, Sum: 1}}.Path(), "")
}

func TestAFollowerResumesMendsGapsAndDropsWhatIsOld(t *testing.T) {
	s, place, written := newSite(t, nodetest.Options{}), newPlace(t), 0
	write := func() {
		written++
		s.want("", "ann", "PUT", "log", strings.Repeat("a line of the log\n", 200+written))
	}
	verifyAll := func() error {
		_, err := place.VerifyAll(t.Context(), quiet{})
		return err
	}
	for range 2 {
		first, second := s.follow(place, time.Hour), s.follow(place, time.Hour)
		write()
		first()
		s.awaitReport(backups.Continuous, time.Now())
		write()
		second()
		write()
	}
	// A follower may be killed once it has stored a base, and before its segments have come that far.
	s.addBase(place)
	s.follow(place, time.Hour)()
	s.wantLatest(place)
	_, gap := backups.Latest(s.Nodes[0].Gateway(), backups.Gap)
	equal(t, "whether there was a gap", gap, false)
	must(t, verifyAll())

	for _, spoil := range []func(string) error{os.Remove, func(file string) error { return os.Truncate(file, 20) }} {
		write()
		known := len(files(place, "segments"))
		s.follow(place, time.Hour)()
		must(t, spoil(files(place, "segments")[known]))
		spoiled, bases := time.Now(), len(files(place, "bases"))
		stop := s.follow(place, time.Hour)
		s.awaitReport(backups.Gap, spoiled)
		eventually(t, "a new base", func() bool { return len(files(place, "bases")) > bases })
		write()
		stop()
		s.wantLatest(place)
		equal(t, "whether all of the backup passes its check", verifyAll() == nil, false)
	}

	bases, segments := files(place, "bases"), files(place, "segments")
	stop := s.follow(place, time.Millisecond)
	eventually(t, "all that was there to be dropped", func() bool {
		return cmp.Or(files(place, "bases")...) > bases[len(bases)-1] && cmp.Or(files(place, "segments")...) > segments[len(segments)-1]
	})
	write()
	stop()
	s.wantLatest(place)
	must(t, verifyAll())
}

// A fullStore has no room for a base while any of some files is there.
type fullStore struct {
	objects.Store
	files []string
}

func (s fullStore) Stream(ctx context.Context, name string, write func(io.Writer) error) error {
	for _, file := range s.files {
		if _, err := os.Stat(file); err == nil {
			return syscall.ENOSPC
		}
	}
	return s.Store.Stream(ctx, name, write)
}

func TestAFullPlaceIsClearedForTheBaseThatEndsAGap(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	s.follow(place, time.Hour)()
	s.addBase(place)
	s.follow(place, time.Hour)()
	segments := files(place, "segments")
	must(t, os.Truncate(segments[len(segments)-1], 20))
	unfinished := filepath.Join(place.Name, "bases", "."+filepath.Base(files(place, "bases")[0])+"4711")
	must(t, errors.Join(os.WriteFile(unfinished, nil, 0o600), os.Chtimes(unfinished, time.Time{}, time.Now().Add(-time.Hour))))
	bases := files(place, "bases")
	place.Store = fullStore{place.Store, []string{unfinished, bases[0]}}

	stop := s.follow(place, time.Millisecond)
	eventually(t, "a new base", func() bool { return cmp.Or(files(place, "bases")...) > bases[1] })
	stop()
	s.wantLatest(place)
}

func TestAVouchThatLosesCommitsIsAGap(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for real elections")
	}
	s, place := newSite(t, nodetest.Options{Nodes: 3}), newPlace(t)
	stop := s.follow(place, time.Hour)
	kept := s.want("", "ann", "PUT", "plan", "kept").version
	s.awaitReport(backups.Continuous, time.Now())
	s.Crash(1, 2)
	for _, i := range []int{1, 2} {
		s.Disks[i] = vfs.NewCrashableMem()
		s.Restart(i)
	}
	eventually(t, "the vouch", func() bool {
		_ = s.Nodes[1].Vouch(t.Context(), 1) // which is refused until the node asks for one
		return s.Nodes[0].Gateway().LostBefore() != 0
	})
	s.awaitReport(backups.Gap, time.Time{})
	s.want("", "-", "PUT", operator.ShardPath+"?name=note", "since")
	s.awaitReport(backups.Continuous, time.Now())
	stop()
	s.wantLatest(place)
	_, err := place.Verify(t.Context(), continuous.Moment{Position: kept}, quiet{})
	must(t, err)
	if _, err := place.Verify(t.Context(), continuous.Moment{Position: s.Nodes[0].Gateway().LostBefore() - 1}, quiet{}); !errors.Is(err, continuous.ErrGap) {
		t.Errorf("a position that may have been lost gave %v", err)
	}
}

func TestAClusterThatDoesNotReadBackAsTheBackupStaysClosed(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.want("", "ann", "PUT", "plan", "right", "Content-Type: text/plain")
	file, contents := old.backup()
	s := foundFor(t, file, nodetest.Options{})
	_, err := transfer.Restore(t.Context(), s.admin, file, false, meddler{func() {
		var batch bytes.Buffer
		out := archive.NewWriter(&batch, contents.Header)
		_ = errors.Join(out.Write(&archive.Shard{Name: "plan", ContentType: "text/plain", Content: []byte("wrong")}), out.End(nil))
		s.do("-", "POST", operator.RestorePath, batch.String())
	}})
	if err == nil || !strings.Contains(err.Error(), `"plan" is not the backup's`) {
		t.Errorf("the restore gave %v", err)
	}
	s.want(readgate.Unavailable, "ann", "GET", "plan", "")
}

// A meddler acts after each batch of a restore.
type meddler struct{ act func() }

func (meddler) Begin(string, int) {}
func (m meddler) Add(int, int64)  { m.act() }
