package raftlog

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
)

func TestARosterOutlastsAPowerCutAndLeavesTheGenerationAlone(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, disk)
	defer l.Close()
	before := l.Standing().Generation
	roster := cluster.Roster{Grants: []cluster.Grant{{Node: 1, Tenure: 1 << 60}}, Replaced: []cluster.HostID{7}, Removed: []cluster.NodeID{3}, Formed: true}
	l.SetRoster(roster)
	appendDurably(l, nil, nil)

	reopened := mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer reopened.Close()
	for _, each := range []*Log{l, reopened} {
		if got, generation := each.Roster(), each.Standing().Generation; !reflect.DeepEqual(got, roster) || generation != before {
			t.Errorf("it has %+v, and its generation has gone from %v to %v", got, before, generation)
		}
	}
}
