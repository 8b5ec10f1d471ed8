package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

// A trimmer is an agent that leaves only the last few lines of a log, to which another appends.
type trimmer struct {
	*plainAgent
	keeps int
	lines atomic.Int64
}

// eachTrimmer plays a history with one that keeps a line and one that keeps none, with all nodes and without one.
func eachTrimmer(t *testing.T, history func(*trimmer)) {
	for _, keeps := range []int{0, 1} {
		for _, down := range []bool{false, true} {
			t.Run(fmt.Sprintf("keeps %d, down %t", keeps, down), func(t *testing.T) {
				play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
					s.chooseAll(cluster.Choices{cluster.Merge: "log=log"})
					_, lost, next := s.roles()
					s.plainAgent("creator", next).mustPut("log", "a\nb\nc\nd\ne\nf\n", readgate.Accepted)
					if down {
						s.Kill(lost)
					}
					history(&trimmer{plainAgent: s.plainAgent("bob", next), keeps: keeps})
				})
			})
		}
	}
}

func (a *trimmer) othersLine() {
	w := readgate.Write{Shard: "log", Kind: readgate.Append, Content: fmt.Appendf(nil, "line %d\n", a.lines.Add(1))}
	_, _ = a.gateway().Commit(a.t.Context(), gateway.CommitRequest{Session: "ann", Writes: []readgate.Write{w}}) // a turn may refuse it
}

// passes makes some attempts, and reports whether one was accepted.
func (a *trimmer) passes(attempts int, between, meanwhile func()) bool {
	for range attempts {
		lines := strings.SplitAfter(a.get("log"), "\n")
		meanwhile()
		if a.put("log", strings.Join(lines[len(lines)-1-a.keeps:], "")).Verdict == readgate.Accepted {
			return true
		}
		between()
	}
	return false
}

func TestATrimPassesThoughItsLogGrowsBetweenAttempts(t *testing.T) {
	t.Parallel()
	eachTrimmer(t, func(a *trimmer) {
		if !a.passes(3, a.othersLine, func() {}) {
			a.t.Error("every attempt was rejected")
		}
	})
}

func TestATrimPassesBesideASteadyWriter(t *testing.T) {
	t.Parallel()
	eachTrimmer(t, func(a *trimmer) {
		var writer sync.WaitGroup
		var done atomic.Bool
		writer.Go(func() {
			for ; !done.Load(); time.Sleep(40 * time.Millisecond) {
				a.othersLine()
			}
		})
		if !a.passes(60, func() {}, func() { time.Sleep(100 * time.Millisecond) }) {
			a.t.Error("every attempt was rejected")
		}
		done.Store(true)
		writer.Wait()
	})
}
