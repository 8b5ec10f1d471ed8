package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"readgate"
	"readgate/internal/cli/continuous"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/backups"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/objects"
	"readgate/internal/verify/knownbug"
)

// addRival stores the segment that would follow a place's last in a cluster that had gone its own way.
func addRival(t *testing.T, place *continuous.Place) {
	last := filepath.Base(newest(place, "segments"))
	var after readgate.Position
	var lineage uint64
	_, err := fmt.Sscanf(last[:16]+last[strings.LastIndex(last, "-"):], "%d-%x", &after, &lineage)
	must(t, err)
	name := fmt.Sprintf("segments/%016d-%016d-%s-%016x", after+1, after, time.Now().UTC().Format("20060102T150405.000Z"), lineage)
	must(t, objects.WriteFile(filepath.Join(place.Name, name), func(file io.Writer) error {
		packed, _ := zstd.NewWriter(file)
		span := &archive.Span{After: after, Last: archive.Anchor{Position: after + 1, Sum: 1}}
		return errors.Join(archive.NewWriter(packed, archive.Header{ID: lineage, Position: after + 1, Partitions: 16, Span: span}).End(nil), packed.Close())
	}))
}

func wantRefusedAsACopy(t *testing.T, ended <-chan error) {
	t.Helper()
	eventually(t, "the follower's end", func() bool { return len(ended) > 0 })
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "a copy") {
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
	// With this interval it waits a minute for a sign of the original.
	cfg := s.follower(place, time.Nanosecond)
	cfg.Interval = 4 * time.Second
	before := len(files(place, "*"))
	ended, _ := s.start(cfg)
	instant()
	addRival(t, place)
	wantRefusedAsACopy(t, ended)
	equal(t, "the number of files", len(files(place, "*")), before+1)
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

func TestACopyThatHasHadAVouchIsRefusedAPlaceWhoseFollowerIsDown(t *testing.T) {
	s, place := vouchedCopy(t)
	before := len(files(place, "bases"))
	ended, _ := s.start(s.follower(place, time.Hour))
	eventually(t, "a refusal or a base", func() bool { return len(ended) > 0 || len(files(place, "bases")) > before })
	knownbug.Open(t, "vouched-copy-takes-over-backup", len(ended) > 0, "the copy has stored a base in its original's place")
}
