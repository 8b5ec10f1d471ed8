package consensus

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

const (
	// idleBatchEvery keeps log time moving when there is nothing to order.
	idleBatchEvery = 200 * time.Millisecond
	// newsWait is how long after the last batch a sent set gets one of its own.
	newsWait = 6 * time.Millisecond

	maxBatchBytes = 1 << 20
	// What arrives while maxBatchesFlying are in Raft shares the next batch.
	maxBatchesFlying = 2
	maxWaitingBytes  = 64 << 20
	// forgetClientAfter is far longer than a repeated submission can be on its way.
	forgetClientAfter = time.Hour
	// activityShare is the window of writes' size over that of sessions and keys.
	// Theirs must outlast an agent's think time: with 12 GB of memory it holds
	// 500,000, which is five seconds at 100,000 commits a second.
	activityShare = 4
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
	inherited reached

	latest       map[uint64]admitted // by client
	waiting      []*submission
	waitingBytes int
	flying       []flight
	proposed     time.Time
	busy         bool // see busyOps
	pace         pace
	gathering    gathering
	gathered     *time.Timer // wakes the peer at its end
}

// admitted is a client's last submission.
type admitted struct {
	number uint64
	at     time.Time
}

// A flight is a proposed batch, and what to tell its clients when it commits.
type flight struct {
	index   uint64
	answers []answer
}

func openLeaderState(m *member) *leaderState {
	//sim:probe leader elected
	a := m.applied
	s := sequencer.New(a.stamp.Position, a.lendWindow(), a.sentSets, max(2, m.WindowSize/activityShare))
	for _, l := range slices.Backward(m.heard) {
		s.Hear(l)
	}
	m.heard = nil
	return &leaderState{
		member: m, controller: newController(a.cluster), term: a.term, sequencer: s,
		opened: time.Now(), openedAt: a.stamp.Time, latest: map[uint64]admitted{},
		inherited: reached{a.stamp.Position, m.appended},
		gathering: gathering{ticked: map[uint64]time.Time{}}, gathered: time.AfterFunc(0, func() { signal(m.intake.ready) }),
	}
}

func (o *leaderState) admit(s *submission) {
	if s.term != o.term || s.number <= o.latest[s.client].number || o.waitingBytes > maxWaitingBytes {
		return
	}
	if s.number == 1 { // a node has started: forget those that stopped long ago
		maps.DeleteFunc(o.latest, func(_ uint64, a admitted) bool { return time.Since(a.at) > forgetClientAfter })
	}
	now := time.Now()
	o.latest[s.client] = admitted{s.number, now}
	o.pace.count(s.client, now)
	o.gathering.add(s, now)
	o.waiting, o.waitingBytes = append(o.waiting, s), o.waitingBytes+len(s.ops)
}

// propose orders the waiting operations into a batch, if one is due.
func (o *leaderState) propose() {
	since, status := time.Since(o.proposed), o.raft.BasicStatus()
	switch {
	case len(o.flying) >= maxBatchesFlying, o.Log.Backlogged(),
		status.LeadTransferee != raft.None: // Raft would drop it
		return
	case o.next != nil, since >= idleBatchEvery:
	case len(o.waiting) > 0:
		left := o.gathering.left(time.Now())
		if left > 0 && o.waitingBytes < maxBatchBytes {
			o.gathered.Reset(left)
			return
		}
	case !o.sequencer.HasNews(), since < newsWait:
		return
	}
	o.gathered.Stop()
	o.gathering.end()
	header := event.Header{
		Stamp:      cluster.Stamp{Time: o.openedAt + time.Since(o.opened)},
		Barrier:    o.applied.stamp.Position,
		WallMillis: time.Now().UnixMilli(),
		Cut:        o.cut,
	}
	if status.GetCommit() > o.applied.index {
		header.Barrier = o.sequencer.Position() // followers may have answered from beyond what is applied here
	}
	if o.next != nil {
		o.current, o.next, header.Map = o.next, nil, wire.Marshal(o.next)
	}
	o.sequencer.Open(header, o.current)
	answers := o.order()
	o.proposed = time.Now()
	for i := range answers {
		v := &answers[i].verdicts
		v.stamp, v.barrier = cluster.Stamp{Position: o.sequencer.Position(), Time: header.Time}, header.Barrier
		v.horizon, v.sessionHorizon, v.maxReads = o.sequencer.Horizon(), o.sequencer.SessionHorizon(), o.current.Settings.MaxReads
	}
	// advance has stored all that Raft had, so the batch goes at the next index.
	o.flying = append(o.flying, flight{o.Log.Standing().LastIndex + 1, answers})
	if err := o.raft.Propose(o.sequencer.Close()); err != nil {
		// The sequencer has run ahead of a log that will not follow.
		o.vacate("a batch was dropped: " + err.Error())
		o.leaderState = nil
	}
}

// order puts waiting submissions through the sequencer until the batch is full.
func (o *leaderState) order() (answers []answer) {
	shed := o.Log.Bytes() > 2*o.LogBytes
	taken, ordered := 0, 0
	for ; taken < len(o.waiting) && o.sequencer.Bytes() < maxBatchBytes; taken++ {
		s := o.waiting[taken]
		ops := s.decoded.Ops
		o.sequencer.Expect(ops)
		v := verdicts{stream: s.stream, tick: o.pace.tick, results: s.decoded.results}
		for i := range ops {
			op := &ops[i]
			if v.results[i] = (sequencer.Result{Status: sequencer.Shed}); !shed || op.Read == nil && op.Commit == nil {
				v.results[i] = o.sequencer.Order(op)
			}
		}
		answers = append(answers, answer{s.from, v, s.decoded})
		o.waitingBytes, ordered = o.waitingBytes-len(s.ops), ordered+len(ops)
	}
	o.waiting, o.busy = slices.Delete(o.waiting, 0, taken), ordered >= busyOps
	return answers
}

// release sends the results of the batches that have committed.
func (o *leaderState) release() {
	//sim:plant early-verdict true 2
	for len(o.flying) > 0 && o.flying[0].index <= o.applied.index {
		answers, inherited := o.flying[0].answers, inheritance{o.inherited.position, time.Since(o.inherited.by)}
		for i := range answers {
			answers[i].verdicts.inherited = inherited
		}
		o.answerer.answer(answers)
		o.flying = slices.Delete(o.flying, 0, 1)
	}
}
