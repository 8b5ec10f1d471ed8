package node_test

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// A badSector makes one file of node 0 unreadable, until that is moved away.
type badSector struct{ path atomic.Value }

func (b *badSector) configure(cfg *node.Config) {
	if cfg.ID != 0 {
		return
	}
	cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch bad, _ := b.path.Load().(string); {
		case op.Kind == errorfs.OpRename && strings.HasPrefix(bad+"/", op.Path+"/"):
			b.path.Store("")
		case (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && op.Path == bad:
			return &fs.PathError{Op: "read", Path: bad, Err: syscall.EIO}
		}
		return nil
	}))
}

// strike kills node 0, and has the sector go bad in the last of its files that match a pattern.
func (b *badSector) strike(s *stage, pattern string) {
	s.Run("owner put plan " + marked("plan") + " => accepted v1 \n sleep 25s")
	s.Kill(0)
	b.goBad(s, pattern)
}

func (b *badSector) goBad(s *stage, pattern string) {
	b.path.Store(slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(s.filesIn(0, "/data"))), func(file string) bool {
		return !matches("/data/"+pattern, file)
	})))
}

func matches(pattern, file string) bool {
	matched, _ := path.Match(pattern, file)
	return matched
}

// runs starts node 0, and reports whether it is still running some seconds later.
func (s *stage) runs() bool { return s.TryRestart(0) == nil && s.lasts(10*time.Second) }

// lasts reports whether node 0 goes on for some time.
func (s *stage) lasts(span time.Duration) bool {
	select {
	case err := <-s.Nodes[0].Failed():
		if !errors.Is(err, syscall.EIO) {
			s.t.Error("it stopped with", err)
		}
		_ = s.Nodes[0].Close() // its disk has failed
		s.Nodes[0] = nil
		return false
	case <-time.After(span):
		return true
	}
}

func TestABadSectorStopsANodeOnceAtMost(t *testing.T) {
	for pattern, setAside := range map[string][]string{
		"blobs/*.segment":       {"*.segment"},
		"partitions/*.sst":      {"partitions", "partitions.flushes"},
		"partitions/MANIFEST-*": {"partitions", "partitions.flushes"},
		"partitions/OPTIONS-*":  {"partitions", "partitions.flushes"},
		"partitions.flushes":    {"partitions", "partitions.flushes"},
		"raft/*.segment":        {"node.json", "partitions", "partitions.flushes", "raft"},
		"raft/tally":            {"node.json", "partitions", "partitions.flushes", "raft"},
		"node.json":             {"node.json", "partitions", "partitions.flushes", "raft"},
	} {
		t.Run(pattern, func(t *testing.T) {
			sector := new(badSector)
			play(t, nodetest.Options{Nodes: 3, Configure: sector.configure}, func(s *stage) {
				sector.strike(s, pattern)
				for stops := 1; !s.runs(); stops++ {
					if stops == 2 {
						s.t.Fatal("it stopped twice")
					}
				}
				s.AwaitReady()
				names, _ := s.Disks[0].List("/data/damaged") // which may be missing
				if slices.Sort(names); !slices.EqualFunc(setAside, names, matches) {
					s.t.Errorf("it set aside %v, and not %v", names, setAside)
				}
				s.Kill(0)
				s.restart(0)
				s.Stop(1)
				s.on(0, "auditor get plan => v1 "+marked("plan"))
			})
		})
	}
}

func TestATableThatGoesBadUnderARunningNodeStopsItOnce(t *testing.T) {
	sector := new(badSector)
	oftenFlushed := func(cfg *node.Config) {
		sector.configure(cfg)
		cfg.CheckpointEvery = time.Second
	}
	play(t, nodetest.Options{Nodes: 3, Configure: oftenFlushed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 3s")
		sector.goBad(s, "partitions/*.sst")
		if s.lasts(2 * time.Minute) {
			s.t.Fatal("no compaction met the table")
		}
		if !s.runs() || !s.hasSetAside(0) {
			s.t.Fatal("its next start did not set the database aside")
		}
		s.on(0, "auditor get plan => v1 1")
	})
}

func TestAReadThatFailsOnlyForAWhileCostsNoFile(t *testing.T) {
	for _, pattern := range []string{"blobs/*.segment", "partitions/*.sst", "raft/*.segment", "node.json"} {
		t.Run(pattern, func(t *testing.T) {
			for _, nodes := range []int{1, 3} {
				t.Run("", func(t *testing.T) {
					sector := new(badSector)
					play(t, nodetest.Options{Nodes: nodes, Configure: sector.configure}, func(s *stage) {
						sector.strike(s, pattern)
						err := s.TryRestart(0)
						if sector.path.Store(""); err != nil {
							s.Restart(0)
						}
						if s.AwaitReady(); s.hasSetAside(0) {
							s.t.Error("it set files aside")
						}
						s.on(0, "auditor get plan => v1 "+marked("plan"))
					})
				})
			}
		})
	}
}
