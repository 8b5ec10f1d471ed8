package consensus

import (
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/gather"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

const (
	maxBatchBytes = 1 << 20
	// What arrives while fewBatchesFlying are in Raft shares the next batch, which saves syncs and packets.
	// A large cluster's batches take milliseconds to order and to send, so those steps must overlap:
	// with two in flight 60 servers made 41,000 attempts a second, and with eight 47,500.
	fewBatchesFlying, maxBatchesFlying = 2, 8
	maxWaitingBytes                    = 64 << 20
	// A batch with busyOps operations is a sign that the next is about to follow.
	busyOps = 8
)

// A leaderState is a leader's state for one term.
type leaderState struct {
	*member
	controller
	term      uint64
	sequencer *sequencer.Sequencer
	opened    time.Time
	openedAt  time.Duration // in log time
	inherited readgate.Position

	register      *register.Register
	closeRegister func()

	latest       map[uint64]admitted // by client
	waiting      []*parcel
	waitingBytes int
	flying       []flight
	proposed     time.Time
	busy         bool // see busyOps
	paces        paces
	gathering    gather.Wait
	gathered     *time.Timer // wakes the peer at its end
	// notBefore keeps positions behind the clock; see cluster.TimeOwed.
	notBefore time.Time

	silentNodes []cluster.NodeID // see silentAsOfTick
	silentUntil int
	// silentBefore is how long each node had been silent under earlier leaders.
	silentBefore map[cluster.NodeID]time.Duration
}

// admitted is a client's last submission.
type admitted struct {
	number uint64
	at     time.Time
}

// A flight is a proposed batch, and the parcels to answer when it commits.
type flight struct {
	index   uint64
	parcels []*parcel
}

func openLeaderState(m *member) *leaderState {
	//sim:probe leader elected
	a := m.applied
	s := sequencer.New(a.stamp.Position, a.lendWindows(), a.sentSets)
	s.Watch = &a.watch
	for _, l := range slices.Backward(m.heard.List()) {
		s.Hear(l)
	}
	m.heard = event.SentSets{}
	a.timeline.Backdate(time.Since(m.appended)) // log time has stood still since then, at least
	m.appended = time.Now()
	o := &leaderState{
		member: m, controller: newController(a.cluster), term: a.term, sequencer: s,
		opened: time.Now(), openedAt: a.stamp.Time, inherited: a.stamp.Position, latest: map[uint64]admitted{}, paces: paces{},
		gathered: time.AfterFunc(0, m.baton.pass), silentBefore: m.inheritSilences(),
	}
	o.openRegister()
	return o
}

// admit has a parcel wait for the next batch, if any of its submissions is its client's next.
func (o *leaderState) admit(p *parcel) {
	if o.waitingBytes > maxWaitingBytes {
		return
	}
	now := time.Now()
	for i := range p.Submissions {
		p.admitted = append(p.admitted, o.follows(p.Submissions[i].Stream, now))
	}
	switch {
	case !slices.Contains(p.admitted, true):
		return
	case p.stored:
		o.gathering.Add(p.Bundle.Relay, slices.ContainsFunc(p.Submissions, func(s protocol.Submission) bool { return s.Ticking }), now)
	default:
		s := &p.Submissions[0]
		o.gathering.Add(s.Client, s.Ticking, now)
	}
	o.waiting, o.waitingBytes = append(o.waiting, p), o.waitingBytes+len(p.frame)
}

// follows reports whether a submission is for this term and later than its client's last, which it then becomes.
func (o *leaderState) follows(s protocol.Stream, now time.Time) bool {
	//sim:plant overtaken-submission-placed false 2
	if s.Term != o.term || s.Number <= o.latest[s.Client].number {
		return false
	}
	if s.Number == 1 { // a node has started: forget those that stopped long ago
		maps.DeleteFunc(o.latest, func(_ uint64, a admitted) bool { return now.Sub(a.at) > timing.ForgetClientAfter })
	}
	o.latest[s.Client] = admitted{s.Number, now}
	return true
}

// logTime returns a time on the log's clock, as it runs in this term.
func (o *leaderState) logTime(t time.Time) time.Duration { return o.openedAt + t.Sub(o.opened) }

// flightLimit returns how many batches may be in Raft at a time.
func (o *leaderState) flightLimit() int {
	if o.current.Large() {
		return maxBatchesFlying
	}
	return fewBatchesFlying
}

// full reports whether the next batch has to wait for one that is in Raft. It never waits long
// while there is room: on slow disks that would add a third sync to the two that a round can take.
func (o *leaderState) full() bool {
	return len(o.flying) >= maxBatchesFlying || len(o.flying) >= o.flightLimit() && time.Since(o.proposed) < timing.IdleBatchEvery
}

// propose orders the waiting operations into a batch, if one is due.
func (o *leaderState) propose() {
	since, status := time.Since(o.proposed), o.raft.BasicStatus()
	switch {
	case o.full(), o.Log.DiskBehind(),
		status.LeadTransferee != raft.None: // Raft would drop it
		return
	case time.Now().Before(o.notBefore):
		o.gathered.Reset(time.Until(o.notBefore))
		return
	case o.next != nil, o.copying.hasPiece(o), since >= timing.IdleBatchEvery:
	case len(o.waiting) > 0:
		left := o.gathering.Left(time.Now())
		if left > 0 && o.waitingBytes < maxBatchBytes {
			o.gathered.Reset(left)
			return
		}
	case !o.sequencer.HasNews(), since < timing.NewsWait:
		return
	}
	o.gathered.Stop()
	o.gathering.End()
	header := event.Header{
		Stamp:      cluster.Stamp{Time: o.logTime(time.Now())},
		Barrier:    o.applied.stamp.Position,
		WallMillis: time.Now().UnixMilli(),
		Cut:        o.cut,
	}
	if status.GetCommit() > o.applied.index {
		header.Barrier = o.sequencer.Position() // followers may have answered from beyond what is applied here
	}
	if o.next != nil || len(o.current.Periods) == 0 {
		o.amend().NotePeriod(o.sequencer.Position(), header.WallMillis)
	}
	if o.next != nil {
		if o.next.LeavesStray(o.current) {
			o.next.StrayUntil = header.Time + cluster.StrayFor
		}
		o.current, o.next, header.Map = o.next, nil, wire.Marshal(o.next)
	}
	o.register.Follow(o.current)
	o.sequencer.Open(header, o.current)
	o.addPiece()
	first, began := o.sequencer.Position(), time.Now()
	parcels := o.order()
	o.notBefore = began.Add(cluster.TimeOwed(first, o.sequencer.Position(), header.WallMillis))
	o.proposed = time.Now()
	for _, p := range parcels {
		for i := range p.answer.Verdicts {
			v := &p.answer.Verdicts[i]
			v.Stamp, v.Barrier = cluster.Stamp{Position: o.sequencer.Position(), Time: header.Time}, header.Barrier
			v.Horizon, v.SessionHorizon, v.MaxReads = o.sequencer.Horizon(), o.sequencer.SessionHorizon(), o.current.Settings.MaxReads
		}
	}
	// advance has stored all that Raft had, so the batch goes at the next index.
	o.flying = append(o.flying, flight{o.Log.Standing().LastIndex + 1, parcels})
	if err := o.raft.Propose(o.sequencer.Close()); err != nil {
		// The sequencer has run ahead of a log that will not follow.
		o.vacate("a batch was dropped: " + err.Error())
		o.closeRegister()
		o.leaderState = nil
	}
}

// order puts waiting parcels through the sequencer until the batch is full, and returns them.
func (o *leaderState) order() (parcels []*parcel) {
	shed := o.LogFull()
	taken, bytes, ordered := 0, 0, 0
	for ; taken < len(o.waiting) && bytes < maxBatchBytes; taken++ {
		p := o.waiting[taken]
		if bytes += len(p.frame); p.stored && !o.sequencer.Name(&p.Bundle, p.Incarnations) {
			//sim:probe parcel refused
			continue
		}
		ordered += o.orderParcel(p, shed)
	}
	parcels = slices.Clone(o.waiting[:taken])
	o.waiting, o.waitingBytes, o.busy = slices.Delete(o.waiting, 0, taken), o.waitingBytes-bytes, ordered >= busyOps
	return parcels
}

// orderParcel gives a parcel its verdicts, and returns the number of its operations.
func (o *leaderState) orderParcel(p *parcel, shed bool) (ops int) {
	pace := o.paces.of(p)
	for i := range p.Submissions {
		s := &p.Submissions[i]
		ops += s.Ops.Count
		if pace.count(s.Client, p.received); !p.admitted[i] {
			o.sequencer.Skip(s.Ops.Count)
			continue
		}
		v := p.addVerdicts(s)
		v.Receipt = p.receipts[i]
		if v.Tick, v.Received = pace.tick, o.logTime(p.received)-s.Held; p.stored {
			v.Results = o.sequencer.OrderStored(p.decoded[i], shed)
		} else {
			v.Results = o.sequencer.Order(p.decoded[i], shed)
		}
	}
	return ops
}

// release sends the results of the batches that have committed.
func (o *leaderState) release() {
	//sim:plant early-verdict true 2
	for len(o.flying) > 0 && o.flying[0].index <= o.applied.index {
		assert.That(o.applied.term == o.term, "a result leaves only if its own term's entry has committed")
		parcels, now := o.flying[0].parcels, o.logTime(time.Now())
		spared := protocol.MaxExactMarks
		o.register.NoteAnswered(o.applied.stamp.Position)
		summary := sync.OnceValue(o.register.Summary)
		for _, p := range parcels {
			for i := range p.answer.Verdicts {
				v := &p.answer.Verdicts[i]
				v.Inherited, v.Released, v.Timeline = o.inherited, now, o.applied.timeline.After(p.dated[i], spared, v.Timeline)
				if spared = max(0, spared-len(v.Timeline)); v.HasReceipt() {
					v.Summary = summary()
				}
			}
		}
		o.answerer.answer(parcels)
		o.flying = slices.Delete(o.flying, 0, 1)
	}
}
