package consensus

import (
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

	mu       sync.Mutex
	parcels  []*parcel
	bytes    int
	sentSets event.SentSets
	// full is set while the leader could not order more, and so need not be woken.
	full bool

	taken []*parcel // the peer's goroutine owns it
}

// A parcel is what has reached this node in one message: a gateway's submission with its payload, or a relay's several without.
type parcel struct {
	protocol.Parcel
	stored   bool // it is a relay's
	from     string
	received time.Time
	bytes    int
	// admitted says which of its submissions are to be ordered.
	admitted []bool
	decoded  []*sequencer.Decoded
}

var decodedOps = sync.Pool{New: func() any { return new(sequencer.Decoded) }}

// release lets its decoded operations' memory be used again.
func (p *parcel) release() {
	for _, ops := range p.decoded {
		decodedOps.Put(ops)
	}
	p.decoded = nil
}

func (in *intake) addSubmission(from string, s *protocol.Submission) {
	in.add(&parcel{Parcel: protocol.Parcel{Submissions: []protocol.Submission{*s}}, from: from})
}

func (in *intake) addParcel(from string, p *protocol.Parcel) {
	in.addSentSets(p.SentSets)
	in.add(&parcel{Parcel: *p, stored: true, from: from})
}

// add runs on the goroutine of the sender's connection, so decoding uses every core.
func (in *intake) add(p *parcel) {
	p.received, p.admitted, p.decoded = time.Now(), make([]bool, len(p.Submissions)), make([]*sequencer.Decoded, len(p.Submissions))
	for i := range p.Submissions {
		ops := &p.Submissions[i].Ops
		p.bytes, p.decoded[i] = p.bytes+ops.Bytes(), decodedOps.Get().(*sequencer.Decoded).Decode(ops)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes > maxWaitingBytes {
		return
	}
	in.parcels, in.bytes = append(in.parcels, p), in.bytes+p.bytes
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
	if in.full = full; !full && len(in.parcels) > 0 {
		signal(in.ready)
	}
}

// takeIn gives the intake to the sequencer. A node that does not lead keeps the sent sets, and relays' claims, for when it does.
func (p *Peer) takeIn() {
	in := &p.intake
	in.mu.Lock()
	sentSets := in.sentSets.List()
	in.taken, in.parcels, in.bytes, in.sentSets = in.parcels, in.taken[:0], 0, event.SentSets{}
	in.mu.Unlock()
	defer clear(in.taken)

	o := p.leaderState()
	if o == nil {
		for _, l := range sentSets {
			p.heard.Add(l)
		}
		for _, next := range in.taken {
			if next.stored && p.member != nil {
				p.member.applied.overheard.add(next)
			} else {
				next.release()
			}
		}
		return
	}
	for _, l := range sentSets {
		o.sequencer.Hear(l)
	}
	for _, next := range in.taken {
		o.admit(next)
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
