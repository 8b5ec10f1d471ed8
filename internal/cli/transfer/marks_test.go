package transfer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/operator"
)

func TestAFollowerGoesOnThoughEveryBodyIsDamagedAfterManyMarks(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	for i := range 300 {
		s.want("", "-", "POST", fmt.Sprint(operator.LineagePath, "?mark=", i), "")
	}
	s.follow(place, time.Hour)()
	s.Stop(0)
	names, err := s.Disks[0].List("/data/blobs")
	must(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".segment") {
			f, err := s.Disks[0].OpenReadWrite("/data/blobs/"+name, vfs.WriteCategoryUnspecified)
			must(t, err)
			info, err := f.Stat()
			must(t, err)
			_, err = f.WriteAt(make([]byte, info.Size()), 0)
			must(t, err)
			must(t, f.Close())
		}
	}
	s.Restart(0)
	s = serve(t, s.Cluster)
	s.note("plan", "later")
	s.want("", "-", "POST", operator.LineagePath+"?mark=another", "")
	s.AwaitReady()
	s.follow(place, time.Hour)()
	s.wantLatest(place)
}
