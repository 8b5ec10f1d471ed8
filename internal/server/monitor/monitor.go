// Package monitor watches the requests that one node answers. It owns their
// counts and waits, the last five minutes by the second, the history of rejections, the
// list of troubled sessions and the ledger of waste, and it gathers all of these from the whole cluster.
//
// It promises that a read or an accept is observed with no lock and no
// allocation, unless it resumes a session or is its holder's first, and that its memory is bounded. Nothing here is durable, and no
// verdict depends on it.
package monitor

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/cores"
	"readgate/internal/base/wait"
	"readgate/internal/node"
	"readgate/internal/server/edge"
	"readgate/internal/server/waste"
)

// Each second the monitor asks replicas about this many troubled sessions at most,
// and gives them this long to answer.
const (
	checksPerSecond = 256
	checkTimeout    = time.Second
)

// A Monitor is one node's.
type Monitor struct {
	// CoresAreScarce is cores.Scarce, unless a test has replaced that.
	CoresAreScarce func() bool

	node        *node.Node
	started     time.Time
	counters    counters
	timeline    timeline
	rejections  rejections
	uses        history
	refusals    refusals
	troubles    troubles
	readers     readers
	waste       *waste.Ledger
	alike       alike
	need        need
	unfit       atomic.Bool
	refill      refill
	stillMillis int64 // see Rates; only Run has it
}

// New returns a monitor, which answers other nodes' surveys from now on.
func New(n *node.Node, logger *slog.Logger) *Monitor {
	m := &Monitor{CoresAreScarce: cores.Scarce, node: n, started: time.Now(), waste: waste.New(n.Gateway())}
	m.rejections.since, m.uses.since, m.refusals.table = m.started, m.started, refusalTable{}
	m.counters.init()
	m.troubles.init(logger)
	m.learnLimit()
	m.need.lock = make(chan struct{}, 1)
	n.OnSurvey(m.answer)
	return m
}

// Observe takes note of an answered request.
func (m *Monitor) Observe(e *edge.Event) {
	m.counters.count(e)
	if e.Resumes {
		m.noteUse(e.Session, e.Began)
	}
	if refused(e) {
		m.refusals.note(e)
	}
	switch {
	case e.Kind == edge.KindRead, e.Kind == edge.KindList:
		if m.readers.picks(e.Duration) {
			m.readers.add(e.Session)
		}
	case failed(e):
		m.noteFailure(e)
	case e.Outcome.Replayed: // the accept that it repeats may be old
	case e.Outcome.Verdict == readgate.Accepted, e.Kind == edge.KindReset && e.Code == "":
		m.troubles.recovered(e.Session)
		if e.Outcome.Crowd != nil || e.Outcome.Stale != nil { // stale, if it was accepted in observe mode
			m.noteSharing(e)
			m.noteWaste(e, noLoss, 0)
		}
		if e.Outcome.Stale == nil && e.Kind != edge.KindReset {
			m.waste.Accepted(e.Session)
		}
	}
}

func (m *Monitor) noteFailure(e *edge.Event) {
	r := rejectionOf(e, m.node.Gateway().Directory.Stamp().Position)
	m.rejections.add(&r)
	after, gap := m.troubles.failed(&r, e.Began)
	if !r.Replayed {
		m.noteSharing(e)
	}
	if !r.Replayed && e.Outcome.Verdict != 0 {
		m.noteWaste(e, after, gap)
	}
}

// noteSharing looks in a commit's outcome for a sign that several agents use its session's name.
func (m *Monitor) noteSharing(e *edge.Event) {
	if crowd := e.Outcome.Crowd; crowd != nil && crowd.Writes >= smallestCrowd {
		// The more writes in a row, the less likely it is that one agent made them.
		m.troubles.looksShared(e.Session, crowd.Shard, e.Outcome.Position, crowd.Writes >= certainCrowd)
	}
	// One agent seldom gets in its own way, but agents that share a name often do.
	for i := range e.Outcome.Stale {
		if s := &e.Outcome.Stale[i]; s.By == e.Session {
			m.troubles.looksShared(e.Session, s.Name, readgate.Position(s.Current), false)
			return
		}
	}
}

// Run closes each second of the timeline, and keeps the list of troubled sessions
// up to date, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var checking sync.WaitGroup
	defer checking.Wait()
	checking.Go(func() { m.waste.Run(ctx) })
	checking.Go(func() { m.watchFitness(ctx) })
	checking.Go(func() {
		for wait.For(ctx, time.Second) {
			m.check(ctx)
		}
	})
	for {
		// On the second, so that the nodes' seconds coincide as far as their clocks do.
		began := time.Now()
		due := began.Add(time.Second - time.Duration(began.Nanosecond()))
		if !wait.For(ctx, time.Until(due)) {
			return
		}
		m.endSecond(due, time.Since(due))
	}
}

// endSecond is late only if the process has stood still.
func (m *Monitor) endSecond(due time.Time, late time.Duration) {
	if late >= minStill {
		m.stillMillis += late.Milliseconds()
	}
	total := m.Totals().sample()
	total.StillMillis = m.stillMillis
	m.timeline.advance(total, due.Add(late.Truncate(time.Second)))
	m.waste.Tick()
}

func (m *Monitor) learnLimit() {
	if clusterMap := m.node.Map(); clusterMap != nil {
		m.readers.setLimit(clusterMap.Settings.MaxReads)
	}
}

// check asks the sessions' replicas what one node cannot see: whether a session has
// recovered through another node, and how many distinct reads it has.
func (m *Monitor) check(ctx context.Context) {
	m.learnLimit()
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(16)
	ask := func(sessions []string, active bool) {
		for _, session := range sessions {
			group.Go(func() error {
				vitals, err := m.node.Gateway().Vitals(ctx, session)
				if err == nil {
					m.troubles.learn(session, vitals, active)
				}
				return err
			})
		}
	}
	ask(m.troubles.sweep(time.Now(), checksPerSecond), false)
	ask(m.readers.take(), true)
	_ = group.Wait() // a session that could not be checked stays as it was, and comes first next time
}
