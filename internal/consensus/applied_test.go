package consensus

import (
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/core/sequencer"
)

func TestCutPointsStayFewAndSpreadOut(t *testing.T) {
	const last = 20 * maxCutPoints
	a := &applied{directory: new(cluster.Directory)}
	for a.index = 1; a.index <= last; a.index++ {
		a.addCutPoint()
	}
	if len(a.cutPoints) != maxCutPoints {
		t.Errorf("%d points are kept, want %d", len(a.cutPoints), maxCutPoints)
	}
	var before uint64
	for _, point := range a.cutPoints {
		index := point.GetMetadata().GetIndex()
		if index-before > 3*last/maxCutPoints {
			t.Errorf("the log cannot be cut between %d and %d", before, index)
		}
		before = index
	}
}

func TestASnapshotHasTheWatchOnlyFromVersion10(t *testing.T) {
	for version, want := range map[cluster.Version]sequencer.Watch{9: sequencer.NewWatch(7), 10: sequencer.NewWatch(3)} {
		cfg := &Config{Directory: new(cluster.Directory), WindowSize: 2}
		cfg.Directory.Speak(version)
		a := &applied{index: 1, directory: cfg.Directory, watch: sequencer.NewWatch(3)}
		a.stamp.Position = 7
		a.addCutPoint()
		if restored, err := restore(a.cutPoints[0], cfg); err != nil {
			t.Error(err)
		} else if restored.watch != want {
			t.Errorf("in version %d a restart left the watch %v", version, restored.watch)
		}
	}
}
