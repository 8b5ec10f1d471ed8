package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/raftlog"
	"readgate/internal/verify/knownbug"
)

// A copier stands in for the times of birth that a disk in memory lacks.
type copier struct {
	ofVolumes bool // its copies keep them
	births    [3]int
	memory    [3]func() []byte // each host's
	noteFiles [3][]byte        // for the next start
}

func (c *copier) play(t *testing.T, options nodetest.Options, test func(*stage, *copier)) {
	configure := options.Configure
	options.Configure = func(cfg *node.Config) {
		if configure != nil {
			configure(cfg)
		}
		birth, memory, file := fmt.Sprint(c.births[cfg.ID]), cfg.Note, c.noteFiles[cfg.ID]
		c.memory[cfg.ID], c.noteFiles[cfg.ID] = memory, nil
		cfg.Birth = func(string) string { return birth }
		cfg.Note = func() []byte {
			raftlog.AdoptNote(memory(), file)
			return memory()
		}
	}
	play(t, options, func(s *stage) { test(s, c) })
}

func playWithCopies(t *testing.T, nodes int, configure func(*node.Config), test func(*stage, *copier)) {
	t.Parallel()
	for name, c := range map[string]*copier{"files": {}, "volumes": {ofVolumes: true}} {
		t.Run(name, func(t *testing.T) { c.play(t, nodetest.Options{Nodes: nodes, Configure: configure}, test) })
	}
}

// putBack says that some nodes' next starts are on copies.
func (c *copier) putBack(nodes ...int) {
	for _, i := range nodes {
		if !c.ofVolumes {
			c.births[i]++
		}
	}
}

// refuses reports whether a node serves no read. With copies of files it must not.
func (c *copier) refuses(s *stage, via int) bool {
	s.t.Helper()
	got := s.Do(fmt.Sprint("auditor get plan within=20s node=", via))
	if got != "unavailable" && !c.ofVolumes {
		s.t.Fatalf("after a later commit was acknowledged, a read got %s", got)
	}
	return got == "unavailable"
}

// With copies of volumes, this is to the nodes a loss of power at the moment when those were taken.
func TestOldCopiesOnMostDisksAreNoticedAfterAReboot(t *testing.T) {
	for _, of := range [][2]int{{1, 1}, {2, 2}, {2, 3}, {3, 3}} {
		t.Run(fmt.Sprint(of[0], " of ", of[1]), func(t *testing.T) {
			playWithCopies(t, of[1], nil, func(s *stage, c *copier) {
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				copied := s.all()[:of[0]]
				s.Crash(s.all()[of[0]:]...)
				old := s.copiesOfDisks()
				s.on(0, "sleep 5s", "owner put plan 2 => accepted v2")
				s.Crash(s.all()...)
				c.putBack(copied...)
				if s.putBack(old); c.ofVolumes {
					knownbug.Open(s.t, "KB4", c.refuses(s, 0), "after v2 was acknowledged, the copies were served")
					return
				}
				c.refuses(s, 0)
				s.putBack(s.copiesOfDisks()) // a restart, with the notes that the refused start has left
				c.refuses(s, 0)
				c.putBack(copied...)
				s.putBack(old)
				c.refuses(s, 0)
			})
		})
	}
}

// moves runs a test on a cluster that has made one commit. Afterwards a loss of power must need no operator.
func moves(t *testing.T, options nodetest.Options, test func(*stage, *copier)) {
	t.Run(fmt.Sprint(options.Nodes, " nodes"), func(t *testing.T) {
		new(copier).play(t, options, func(s *stage, c *copier) {
			s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
			test(s, c)
			s.AwaitReady()
			time.Sleep(time.Second)
			s.Crash(s.all()...)
			s.putBack(s.copiesOfDisks())
			if got := s.Do("auditor get plan within=20s"); !strings.HasSuffix(got, " 1") {
				s.t.Fatal("after a loss of power a read got", got)
			}
		})
	})
}

func TestDirectoriesThatAreMovedOneAtATimeNeedNoOperator(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 3} {
		moves(t, nodetest.Options{Nodes: nodes}, func(s *stage, c *copier) {
			for _, i := range s.all() {
				s.evict(i)
				c.putBack(i)
				s.Restart(i)
				s.AwaitReady()
			}
		})
	}
}

func TestDirectoriesThatAreAllMovedToOtherHostsGoOnByAVouch(t *testing.T) {
	copiesGoOnByAVouch(t, (*stage).evict)
}

func TestDirectoriesThatAreAllCopiedWithinABootGoOnByAVouch(t *testing.T) {
	copiesGoOnByAVouch(t, (*stage).shutDown)
}

func copiesGoOnByAVouch(t *testing.T, stop func(*stage, ...int)) {
	t.Parallel()
	for _, nodes := range []int{1, 2, 3} {
		moves(t, nodetest.Options{Nodes: nodes}, func(s *stage, c *copier) {
			stop(s, s.all()...)
			c.putBack(s.all()...)
			s.putBack(s.copiesOfDisks())
			for i := range nodes/2 + 1 {
				s.refuse(i)
				if w := s.Nodes[i].Status().Waiting; w == nil || !strings.Contains(w.Reason, "have been copied") || !w.Quarantine {
					s.t.Fatalf("node %d says %+v", i, w)
				}
				s.must(s.vouch(i, i))
			}
			s.on(0, "sleep 5s", "owner put plan 2 => session_pruned")
		})
	}
}
