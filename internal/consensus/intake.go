package consensus

import (
	"sync"
	"time"

	"readgate/internal/consensus/protocol"
	"readgate/internal/consensus/sentset"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// An intake holds what gateways have sent until the peer's next step takes it. It is apart
// from the inbox so that heartbeats and votes never wait behind operations, or are dropped for them.
type intake struct {
	mu       sync.Mutex
	parcels  []*parcel
	bytes    int
	sentSets event.SentSets
	// full is set while the leader could not order more, and so needs no step.
	full bool

	taken []*parcel // the baton guards it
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

func (p *Peer) onSubmission(from string, s *protocol.Submission) {
	p.submit(&parcel{Parcel: protocol.Parcel{Submissions: []protocol.Submission{*s}}, from: from})
}

func (p *Peer) onParcel(from string, m *protocol.Parcel) {
	p.intake.addSentSets(m.SentSets)
	p.submit(&parcel{Parcel: *m, stored: true, from: from})
}

func (p *Peer) submit(next *parcel) {
	if p.intake.add(next) {
		p.drive()
	}
}

// add reports whether the parcel could be ordered now. It runs on the goroutine
// of the sender's connection, so decoding uses every core.
func (in *intake) add(p *parcel) bool {
	p.received, p.admitted, p.decoded = time.Now(), make([]bool, len(p.Submissions)), make([]*sequencer.Decoded, len(p.Submissions))
	for i := range p.Submissions {
		ops := &p.Submissions[i].Ops
		p.bytes, p.decoded[i] = p.bytes+ops.Bytes(), decodedOps.Get().(*sequencer.Decoded).Decode(ops)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes > maxWaitingBytes {
		return false
	}
	in.parcels, in.bytes = append(in.parcels, p), in.bytes+p.bytes
	return !in.full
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

// setFull reports whether parcels wait that could be ordered now.
func (in *intake) setFull(full bool) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.full = full
	return !full && len(in.parcels) > 0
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
