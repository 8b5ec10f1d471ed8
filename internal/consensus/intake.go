package consensus

import (
	"slices"
	"sync"
	"time"

	"readgate/internal/consensus/protocol"
	"readgate/internal/consensus/sentset"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// An intake holds what gateways have sent until the peer's goroutine takes it. It is apart
// from the inbox so that heartbeats and votes never wait behind operations, or are dropped for them.
type intake struct {
	ready chan struct{}

	mu          sync.Mutex
	submissions []*submission
	bytes       int
	sentSets    event.SentSets
	// full is set while the leader could not order more, and so need not be woken.
	full bool

	taken []*submission // the peer's goroutine owns it
}

// A submission is one that has reached this node.
type submission struct {
	protocol.Submission
	from     string
	received time.Time
	decoded  *decoded
}

// decoded is a submission's operations, and room for their results. It is used again once those are sent.
type decoded struct {
	sequencer.Decoded
	results []sequencer.Result
}

var decodedOps = sync.Pool{New: func() any { return new(decoded) }}

// addSubmission runs on the goroutine of the sender's connection, so decoding uses every core.
func (in *intake) addSubmission(from string, s *submission) {
	s.from, s.received, s.decoded = from, time.Now(), decodedOps.Get().(*decoded)
	s.decoded.Decode(s.Ops) // if it is malformed, the client sees too few results
	s.decoded.results = slices.Grow(s.decoded.results[:0], s.decoded.Len())[:s.decoded.Len()]
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes > maxWaitingBytes {
		return
	}
	in.submissions, in.bytes = append(in.submissions, s), in.bytes+len(s.Ops)
	if !in.full {
		signal(in.ready)
	}
}

// addSentSets wakes nobody. A sent set matters only to a commit, which is ordered after the intake
// has been taken, and it reaches the log by the peer's next tick.
func (in *intake) addSentSets(sentSets []event.SentSet) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, l := range sentSets {
		in.sentSets.Add(l)
	}
}

func (in *intake) setFull(full bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.full = full; !full && len(in.submissions) > 0 {
		signal(in.ready)
	}
}

// takeIn gives the intake to the sequencer. A node that does not lead keeps the sent sets for when it does.
func (p *Peer) takeIn() {
	in := &p.intake
	in.mu.Lock()
	sentSets := in.sentSets
	in.taken, in.submissions, in.bytes, in.sentSets = in.submissions, in.taken[:0], 0, nil
	in.mu.Unlock()
	defer clear(in.taken)

	o := p.leaderState()
	if o == nil {
		for _, l := range sentSets {
			p.heard.Add(l)
		}
		return
	}
	for _, l := range sentSets {
		o.sequencer.Hear(l)
	}
	for _, s := range in.taken {
		o.admit(s)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// onSentSets gives some sent sets to the sequencer, or keeps them for when this node leads.
func (p *Peer) onSentSets(_ string, m *sentset.Page) { p.intake.addSentSets(m.SentSets) }
