package consensus

import (
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/consensus/protocol"
	"readgate/internal/consensus/sentset"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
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
// It goes from the intake into a batch, and then carries its own verdicts back. Parcels are used again, so that makes no garbage.
type parcel struct {
	protocol.Parcel
	frame    []byte // which that points into
	stored   bool   // it is a relay's
	from     string
	received time.Time
	// admitted says which of its submissions are to be ordered.
	admitted []bool
	decoded  []*sequencer.Decoded // there may be more than it has submissions
	// receipts has one for each submission, which is zero unless its verdicts are to bring a summary.
	receipts []register.Receipt
	report   register.Report // is memory that is used again

	answer protocol.Returned
	dated  []readgate.Position // for each of its verdicts; see protocol.Submission
}

var spareParcels = sync.Pool{New: func() any { return new(parcel) }}

// newParcel returns a parcel with a copy of a message, which has yet to be decoded.
func newParcel(from string, message []byte, stored bool) *parcel {
	p := spareParcels.Get().(*parcel)
	*p = parcel{
		Parcel: protocol.Parcel{Submissions: p.Submissions[:0]}, frame: append(p.frame[:0], message...), stored: stored, from: from, received: time.Now(),
		admitted: p.admitted[:0], decoded: p.decoded, answer: protocol.Returned{Verdicts: p.answer.Verdicts[:0]}, dated: p.dated[:0],
		receipts: p.receipts[:0], report: p.report,
	}
	return p
}

// release lets its memory be used again.
func (p *parcel) release() { spareParcels.Put(p) }

// claims returns the decoded operations of each of its submissions.
func (p *parcel) claims() []*sequencer.Decoded { return p.decoded[:len(p.Submissions)] }

// addVerdicts starts those of one of its submissions.
func (p *parcel) addVerdicts(s *protocol.Submission) *protocol.Verdicts {
	n := len(p.answer.Verdicts)
	p.answer.Verdicts, p.dated = slices.Grow(p.answer.Verdicts, 1)[:n+1], append(p.dated, s.Dated)
	v := &p.answer.Verdicts[n]
	*v = protocol.Verdicts{Stream: s.Stream, Timeline: v.Timeline[:0]}
	return v
}

func (p *Peer) onSubmission(from string, message []byte) {
	next := newParcel(from, message, false)
	if next.Submissions = append(next.Submissions, protocol.Submission{}); wire.Unmarshal(next.frame, &next.Submissions[0]) == nil {
		p.submit(next)
	}
}

func (p *Peer) onParcel(from string, message []byte) {
	if next := newParcel(from, message, true); wire.Unmarshal(next.frame, &next.Parcel) == nil {
		next.answer.Group, next.answer.Number = next.Bundle.Group, next.Bundle.Number
		p.intake.addSentSets(next.SentSets)
		p.submit(next)
	}
}

func (p *Peer) submit(next *parcel) {
	r := p.register.Load()
	if hearReports(r, next); p.intake.add(next, r) {
		p.drive()
	}
}

// add reports whether the parcel could be ordered now. It runs on the goroutine
// of the sender's connection, so decoding uses every core. The register may be nil.
func (in *intake) add(p *parcel, r *register.Register) bool {
	for i := range p.Submissions {
		if i == len(p.decoded) {
			p.decoded = append(p.decoded, new(sequencer.Decoded))
		}
		if p.decoded[i].Decode(&p.Submissions[i].Ops); r != nil {
			p.decoded[i].CheckDoubts(r)
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes > maxWaitingBytes {
		return false
	}
	in.parcels, in.bytes = append(in.parcels, p), in.bytes+len(p.frame)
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
