package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/continuous"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/objects"
)

// addRival stores the segment that would follow a place's last in a cluster that had gone its own way.
func addRival(t *testing.T, place *continuous.Place) {
	last := filepath.Base(newest(place, "segments"))
	var after readgate.Position
	var lineage uint64
	_, err := fmt.Sscanf(last[:16]+last[strings.LastIndex(last, "-"):], "%d-%x", &after, &lineage)
	must(t, err)
	name := fmt.Sprintf("segments/%016d-%016d-%s-%016x", after+1, after, time.Now().UTC().Format("20060102T150405.000Z"), lineage)
	must(t, durable.Stream(filepath.Join(place.Name, name), func(file *os.File) error {
		packed, _ := zstd.NewWriter(file)
		span := &archive.Span{After: after, Last: archive.Anchor{Position: after + 1, Sum: 1}}
		return errors.Join(archive.NewWriter(packed, archive.Header{ID: lineage, Position: after + 1, Partitions: 16, Span: span}).End(nil), packed.Close())
	}))
}

func wantRefusedAsACopy(t *testing.T, ended <-chan error) {
	t.Helper()
	eventually(t, "the follower's end", func() bool { return len(ended) > 0 })
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "commits that this cluster never made") {
		t.Errorf("the follower ended with %v", err)
	}
}

func TestAFollowerLeavesAPlaceThatIsAheadOfItsCluster(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	ended, _ := s.start(s.follower(place, time.Hour))
	s.awaitReport(backups.Continuous, time.Now())
	// This is how the base of a copy looks that has had a lossy vouch.
	base := newest(place, "bases")
	must(t, os.Link(base, filepath.Join(filepath.Dir(base), "09"+filepath.Base(base)[2:])))
	wantRefusedAsACopy(t, ended)
}

func TestOfTwoCopiesThatStartAtOnceTheSecondToStoreChangesNothing(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	s.follow(place, time.Hour)()
	s.want("", "ann", "PUT", "plan", "only in this copy")
	var before string
	place.Store = faultyStore{Store: place.Store, opening: func(context.Context, string) error {
		if before == "" { // the follower has found the place's end
			addRival(t, place)
			before = fmt.Sprint(files(place, "*"))
		}
		return nil
	}}
	ended, _ := s.start(s.follower(place, time.Nanosecond))
	wantRefusedAsACopy(t, ended)
	equal(t, "the place's files", fmt.Sprint(files(place, "*")), before)
}

func TestACopyThatHasHadAVouchIsRefusedAPlaceThatItsOriginalStillUses(t *testing.T) {
	s, place := vouchedCopy(t)
	cfg := s.follower(place, time.Nanosecond)
	cfg.ContinueAfter = s.wantUnproved(cfg) // so only the rival keeps it out
	var before atomic.Value
	place.Store = faultyStore{Store: place.Store, opening: func(context.Context, string) error {
		if before.Load() == nil { // the follower has found the place's end
			addRival(t, place)
			before.Store(fmt.Sprint(files(place, "*")))
		}
		return nil
	}}
	base := newest(place, "bases")
	ended, stop := s.start(cfg)
	eventually(t, "a refusal or a base", func() bool { return len(ended) > 0 || newest(place, "bases") != base })
	_, advice, _ := strings.Cut(fmt.Sprint(stop()), "--continue-after ")
	equal(t, "the end that the refusal names", advice, fmt.Sprint(cfg.ContinueAfter+1))
	equal(t, "the place's files", fmt.Sprint(files(place, "*")), fmt.Sprint(before.Load()))
	equal(t, "the end that the next start names", s.wantUnproved(cfg), cfg.ContinueAfter+1)
}

// vouchedCopy returns a cluster that has gone on from one disk of another, and that other's place.
func vouchedCopy(t *testing.T) (*site, *continuous.Place) {
	if testing.Short() {
		t.Skip("it waits for real elections")
	}
	s, place := newSite(t, nodetest.Options{Nodes: 3}), newPlace(t)
	s.follow(place, time.Hour)()
	s.Crash(1, 2)
	for _, i := range []int{1, 2} {
		s.Disks[i] = vfs.NewCrashableMem()
		s.Restart(i)
	}
	eventually(t, "the vouch", func() bool {
		_ = s.Nodes[1].Vouch(t.Context(), 1) // which is refused until the node asks for one
		return s.Nodes[0].Gateway().LostBefore() != 0
	})
	return s, place
}

// The original's follower may be down, or only slow.
func TestAfterAVouchAFollowerStartsOnlyOnTheOperatorsWord(t *testing.T) {
	s, place := vouchedCopy(t)
	cfg := s.follower(place, time.Hour)
	advised := s.wantUnproved(cfg)
	cfg.ContinueAfter = advised - 1
	cfg.ContinueAfter = s.wantUnproved(cfg)
	s.note("plan", "since the vouch")
	_, stop := s.start(cfg)
	s.awaitReport(backups.Continuous, time.Now())
	must(t, stop())
	s.follow(place, time.Hour)()
	s.wantLatest(place)
}

// wantUnproved wants a follower to be refused, and to change nothing. It returns the position that the refusal advises.
func (s *site) wantUnproved(cfg continuous.Config) (advised readgate.Position) {
	s.t.Helper()
	before := fmt.Sprint(files(cfg.Place, "*"))
	ended, stop := s.start(cfg)
	eventually(s.t, "a refusal or an object", func() bool { return len(ended) > 0 || fmt.Sprint(files(cfg.Place, "*")) != before })
	_, advice, _ := strings.Cut(fmt.Sprint(stop()), "--continue-after ")
	equal(s.t, "the place's files", fmt.Sprint(files(cfg.Place, "*")), before)
	_, err := fmt.Sscan(advice, &advised)
	must(s.t, err)
	return advised
}

// copied returns a cluster that has gone on from a snapshot of a lone node's disk.
func (s *site) copied(options nodetest.Options) *site {
	c := nodetest.Start(s.t, options)
	c.Crash(0)
	c.Disks[0] = s.Disks[0].CrashClone(vfs.CrashCloneCfg{})
	c.Restart(0)
	c.AwaitReady()
	return serve(s.t, c)
}

// note writes a shard as an operator.
func (s *site) note(name, content string) readgate.Position {
	return s.want("", "-", "PUT", operator.ShardPath+"?name="+name, content).version
}

func TestOnlyTheOriginalGoesOnFromAPlaceThatEndsBeforeItsRecord(t *testing.T) {
	forgetful := nodetest.Options{Configure: func(c *node.Config) { c.CheckpointEvery, c.RecordBytes = 50*time.Millisecond, 2500 }}
	original, place := newSite(t, forgetful), newPlace(t)
	original.follow(place, time.Hour)()
	other := original.copied(forgetful)
	original.note("plan", "the original's")
	original.follow(place, time.Hour)()
	end, err := place.Header(t.Context())
	must(t, err)
	for _, s := range []*site{original, other} {
		eventually(t, "the record to pass the place's end", func() bool {
			s.note(fmt.Sprint("note", time.Now().UnixNano()), "later")
			return s.do("-", "GET", operator.SegmentQuery{After: end.Position}.Path(), "").code == readgate.ChangesGone
		})
	}
	other.wantUnproved(other.follower(place, time.Hour))
	original.follow(place, time.Hour)()
	original.wantLatest(place)
}

// A gatedStore stores no segment while it is shut.
type gatedStore struct {
	objects.Store
	open *atomic.Bool
}

func (s gatedStore) Put(ctx context.Context, name string, content []byte) (objects.Object, error) {
	if !s.open.Load() {
		return objects.Object{}, os.ErrDeadlineExceeded
	}
	return s.Store.Put(ctx, name, content)
}

func TestACopyThatIsRefusedLeavesNoBase(t *testing.T) {
	for _, from := range []string{"before the first follower", "before the place", "the place's end"} {
		t.Run(from, func(t *testing.T) {
			original, place := newSite(t, nodetest.Options{}), newPlace(t)
			switch from {
			case "before the place":
				original.follow(newPlace(t), time.Hour)()
			case "the place's end":
				original.follow(place, time.Hour)()
			}
			other := original.copied(nodetest.Options{})
			other.note("plan", "the copy's")
			var open atomic.Bool
			var asked atomic.Int32
			cfg := other.follower(&continuous.Place{Name: place.Name, Store: gatedStore{place.Store, &open}}, time.Nanosecond)
			cfg.Nodes = []*admin.Client{other.through(func(_ http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == operator.BackupPath {
					asked.Add(1)
				}
				return true
			})}
			before := fmt.Sprint(files(place, "bases"))
			ended, _ := other.start(cfg)
			eventually(t, "a second try at a base", func() bool { return asked.Load() > 1 })
			equal(t, "the bases", fmt.Sprint(files(place, "bases")), before)
			original.note("plan", "the original's")
			original.follow(place, time.Hour)()
			before = fmt.Sprint(files(place, "*"))
			open.Store(true)
			eventually(t, "the follower's end", func() bool { return len(ended) > 0 })
			equal(t, "the place's files", fmt.Sprint(files(place, "*")), before)
			original.wantLatest(place)
		})
	}
}

func TestAFollowerThatNeverLivesToReadABaseBackStillTakesOne(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	s.follow(place, time.Hour)()
	old := newest(place, "bases")
	place.Store = faultyStore{Store: place.Store, opening: func(ctx context.Context, name string) error {
		for strings.HasPrefix(name, "bases/") && newest(place, "bases") == old && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return ctx.Err()
	}}
	s.start(s.follower(place, time.Millisecond))
	eventually(t, "a new base", func() bool { return newest(place, "bases") > old })
}

// A slowlyListed store calls a function before each listing.
type slowlyListed struct {
	objects.Store
	meanwhile func()
}

func (s slowlyListed) List(ctx context.Context, dir, after string) iter.Seq2[objects.Object, error] {
	s.meanwhile()
	return s.Store.List(ctx, dir, after)
}

func TestAFollowerStartsThoughAnotherStoresWhileItLists(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	s.follow(place, time.Hour)()
	listing, stored := make(chan struct{}), make(chan struct{})
	store := slowlyListed{place.Store, sync.OnceFunc(func() {
		close(listing)
		<-stored
	})}
	ended, _ := s.start(s.follower(&continuous.Place{Name: place.Name, Store: store}, time.Hour))
	<-listing
	s.note("plan", "first")
	s.follow(place, time.Hour)()
	before := len(files(place, "*"))
	s.note("plan", "second")
	close(stored)
	eventually(t, "a segment of the second follower's", func() bool { return len(ended) > 0 || len(files(place, "*")) > before })
	if len(ended) > 0 {
		t.Fatal(<-ended)
	}
}

// A meetingStore has two followers both store their first segment, and both open the other's, before either goes on.
type meetingStore struct {
	objects.Store
	ready, stored, opened func()
}

func (s meetingStore) Put(ctx context.Context, name string, content []byte) (objects.Object, error) {
	s.ready()
	defer s.stored()
	return s.Store.Put(ctx, name, content)
}

func (s meetingStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	defer s.opened()
	return s.Store.Open(ctx, name)
}

func TestOfTwoCopiesThatSeeEachOtherOneKeepsThePlace(t *testing.T) {
	original, place := newSite(t, nodetest.Options{}), newPlace(t)
	original.follow(newPlace(t), time.Hour)()
	sites := []*site{original, original.copied(nodetest.Options{})}
	var meetings [3]sync.WaitGroup
	meet := func(i int) func() {
		meetings[i].Add(1)
		return sync.OnceFunc(func() {
			meetings[i].Done()
			meetings[i].Wait()
		})
	}
	var followers []continuous.Config
	left, leave := context.WithCancel(t.Context())
	defer leave()
	for i, s := range sites {
		for range 1 + 20*i { // so that their segments' names differ
			s.note("plan", fmt.Sprint(instant()))
		}
		var met atomic.Bool
		opened := meet(2)
		store := slowlyListed{meetingStore{place.Store, meet(0), meet(1), func() { opened(); met.Store(true) }}, func() {
			if met.Load() { // however slowly the other gives way
				<-left.Done()
			}
		}}
		followers = append(followers, s.follower(&continuous.Place{Name: place.Name, Store: store}, time.Hour))
	}
	first, stopFirst := sites[0].start(followers[0])
	second, stopSecond := sites[1].start(followers[1])
	eventually(t, "a follower's end", func() bool { return len(first)+len(second) > 0 })
	leave()
	keeper, stop, kept, refused := sites[0], stopFirst, first, second
	if len(first) > 0 {
		keeper, stop, kept, refused = sites[1], stopSecond, second, first
	}
	wantRefusedAsACopy(t, refused)
	eventually(t, "a refusal or a base", func() bool { return len(kept) > 0 || len(files(place, "bases")) > 0 })
	must(t, stop())
	keeper.wantLatest(place)
}

func TestALoneBaseOfVersion7IsRefusedForItsOwnReason(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	s.follow(place, time.Hour)()
	must(t, os.RemoveAll(filepath.Join(place.Name, "segments")))
	base := newest(place, "bases")
	fields := strings.Split(filepath.Base(base), "-")
	fields[2] = "20200101T000000.000Z" // a name that the cluster does not remember
	must(t, os.Rename(base, filepath.Join(filepath.Dir(base), strings.Join(fields, "-"))))
	cfg := s.follower(place, time.Hour)
	s.wantUnproved(cfg)
	if err := continuous.Follow(t.Context(), cfg); !strings.Contains(fmt.Sprint(err), "version 7 has left no commit") {
		t.Errorf("the follower ended with %v", err)
	}
}
