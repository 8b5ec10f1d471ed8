package rollcall

// A flag is of no use once its node is lost. So a node tells the members of each doubt that lasts, and they flag it too.
// It withdraws a copy that has had its answer. While most members do not answer it, it tells every node, since any may be the one that hears it.

import (
	"errors"
	"slices"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/register"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// maxTold bounds a message.
	maxTold = 1 << 9
	// tellGap, times the number of peers, lies between two messages to one. So a node sends at most 500 a second, in a cluster of any size.
	// A member may be told four times as often.
	tellGap, memberTellGap = 2 * time.Millisecond, tellGap / 4
	// lingering is how long a copy may wait in a node before the others are told. It may take twice as long.
	lingering = 250 * time.Millisecond
	// unheardLingering takes its place at a node that has had no verdicts meanwhile. Its own flags may not be getting through.
	unheardLingering = 50 * time.Millisecond
	// A member is overdue once it has taken leastPatience, and twice as long as usual.
	leastPatience = 20 * time.Millisecond
)

// telling is what the node has for its peers. The roll's lock guards it.
type telling struct {
	// forMembers has all its doubts, and forAll those that the other nodes are to hear too.
	forMembers, forAll outbox
	// Those of forMembers before settled have reached most members, or are in forAll.
	settled int
	// widened has the tags that are in forAll, so that their ends follow them there.
	widened recent.Map[arrival.Tag, struct{}]
}

// A listener is a peer's part in that.
type listener struct {
	isMember bool
	told     int // it has its outbox up to this number
	// backlog is what this node had heard when the peer became a member. Its witnesses may be dead.
	backlog   []arrival.Doubt
	isTelling bool // a goroutine is in tell
	// isDoubted is set if a member is to be called though there is no news. isOverdue is set until it has answered.
	isDoubted, isOverdue bool
	called               time.Time     // when the call began that is under way
	usual                time.Duration // about the longest that it has lately taken
}

// seat notes whether a peer is a member. It requires r.mu.
func (r *Roll) seat(p *peer, isMember bool) {
	if p.isMember == isMember {
		return
	}
	if p.isMember, p.told, p.backlog, p.isOverdue = isMember, 0, nil, false; isMember && r.hasRegister() {
		//sim:plant new-member-hears-nothing skip
		p.backlog = r.signNotices(r.table.AllHeard(time.Now()))
	}
}

func (r *Roll) outboxOf(p *peer) *outbox {
	if p.isMember {
		return &r.forMembers
	}
	return &r.forAll
}

// spread moves the table's news to the outboxes, and has the peers told.
func (r *Roll) spread() {
	var waiting []arrival.Tag
	var since, checked time.Time
	var due <-chan time.Time
	for changed := r.directory.Changed(); ; {
		var lingered []arrival.Tag
		select {
		case <-r.running.Done():
			r.silence.Stop()
			return
		case <-changed:
			changed = r.directory.Changed()
			if _, alive := r.directory.Leader(); !alive {
				r.probeMembers()
			}
		case <-r.table.NewsCame():
		case <-due:
			if time.Since(since) >= lingering || !r.sequencer.HasVerdictsSince(checked) {
				lingered, waiting = waiting, nil
			} else {
				checked, due = time.Now(), time.After(unheardLingering)
			}
		}
		r.placeLoss()
		news := r.table.TakeNews(waiting == nil)
		if len(news.Waiting) > 0 {
			waiting, since, checked, due = news.Waiting, time.Now(), time.Now(), time.After(unheardLingering)
		}
		r.post(news.Ended, append(news.Notices, r.place(r.table.CopiesToTell(append(news.Refused, lingered...)))...))
	}
}

func (r *Roll) post(ended []arrival.Tag, doubts []arrival.Doubt) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	add := func(w word, isForAll bool) {
		_, isWidened := r.widened.Get(w.Tag)
		w.Witness, w.since, w.isForAll = r.witness, now, isForAll || isWidened && w.isEnd() || !r.hasRegister()
		if r.forMembers.add(w); w.isForAll {
			r.forAll.add(w)
		}
	}
	for _, tag := range ended {
		if r.hasRegister() {
			add(word{Doubt: arrival.Doubt{Tag: tag}, ends: true}, false)
		}
	}
	for _, d := range doubts {
		endsAnothers := d.Logged && d.Witness != 0 // whose witness must hear of that
		add(word{Doubt: d}, d.Sighting.Kind != 0 || endsAnothers)
	}
	r.tellAll()
}

// tellAll has each peer told its news. It requires r.mu.
func (r *Roll) tellAll() {
	peers := r.others()
	r.widenIfCutOff(peers)
	for _, p := range peers {
		if !p.isTelling && r.needsCall(p) {
			p.isTelling = true
			go r.tell(p)
		}
	}
}

// widenIfCutOff has all nodes told what most members lack, unless most are answering. It requires r.mu.
func (r *Roll) widenIfCutOff(peers []*peer) {
	var told []int
	answering := 0
	if m := r.directory.Map(); m != nil && m.Node(r.self) != nil && m.Node(r.self).MemberID != 0 {
		told, answering = append(told, r.forMembers.end()), 1
	}
	for _, p := range peers {
		if !p.isMember {
			continue
		}
		if told = append(told, p.told); !p.isOverdue && !p.silent {
			answering++
		}
	}
	if slices.Sort(told); len(told) > 0 {
		r.settled = max(r.settled, told[(len(told)-1)/2])
	}
	//sim:plant cut-off-node-tells-only-members true
	if 2*answering > len(told) {
		return
	}
	for _, w := range r.forMembers.from(r.settled) {
		if _, isWidened := r.widened.Get(w.Tag); !w.isForAll && (isWidened || !w.isEnd()) {
			//sim:probe doubt told to every node
			r.widened.Put(w.Tag, struct{}{})
			r.forAll.add(w)
		}
	}
	r.settled = r.forMembers.end()
}

// expectSummary has the node find out whom it can reach, if the leader falls silent while marks are wanted. A doubt then goes to all at once.
func (r *Roll) expectSummary(isExpected bool) {
	if isExpected {
		r.silence.Reset(timing.RollCallWait)
	} else {
		r.silence.Stop()
	}
}

func (r *Roll) probeMembers() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.others() {
		p.isDoubted = p.isMember && r.hasRegister()
	}
	r.tellAll()
}

// needsCall reports whether a peer has news to hear, or may be away. An empty call shows when it is back. It requires r.mu.
func (r *Roll) needsCall(p *peer) bool {
	return !p.gone && (p.absent || p.isDoubted || p.isOverdue || len(p.backlog) > 0 || len(r.outboxOf(p).from(p.told)) > 0)
}

func (r *Roll) tell(p *peer) {
	for {
		t, ok := r.nextFor(p)
		if !ok {
			return
		}
		began := time.Now()
		overdue := time.AfterFunc(t.patience, func() { r.noteOverdue(p, began) })
		err := r.endpoint.Call(r.running, timing.AskTimeout, p.address, rpc.Doubts, &t.tidings, &rpc.None{})
		overdue.Stop()
		if r.noteTold(p, &t, time.Since(began), err); err != nil {
			t.gap = max(t.gap, timing.RetellEvery)
		}
		if !wait.For(r.running, t.gap) {
			return
		}
	}
}

// A turn is one message to a peer.
type turn struct {
	tidings
	// It ends at upTo in the outbox of a peer that isMember, or has the first few of its backlog.
	isMember      bool
	upTo, backlog int
	patience, gap time.Duration // gap is the pause after it
}

// nextFor returns a peer's next message. It fails once the telling is over.
func (r *Roll) nextFor(p *peer) (t turn, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	peers, box := time.Duration(len(r.others())), r.outboxOf(p)
	box.trim()
	if p.isTelling = r.needsCall(p); !p.isTelling {
		return t, false
	}
	t.isMember, t.patience, t.gap, p.isDoubted = p.isMember, register.Never, peers*tellGap, false
	if p.isMember {
		t.patience, t.gap = max(leastPatience, 2*p.usual), max(peers*memberTellGap, min(t.gap, 2*tellGap))
	}
	untold := box.from(p.told)
	untold = untold[:min(len(untold), maxTold)]
	t.upTo, t.backlog = max(p.told, box.dropped)+len(untold), min(len(p.backlog), maxTold-len(untold))
	doubts := slices.Clone(p.backlog[:t.backlog])
	for _, w := range untold {
		if doubts = append(doubts, w.Doubt); w.ends {
			t.ended = append(t.ended, len(doubts)-1)
		}
	}
	t.report, p.called = *r.reportOf(doubts, time.Now()), time.Now()
	return t, true
}

func (r *Roll) noteOverdue(p *peer, began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !p.called.IsZero() && !p.called.After(began) { // or else that call has just ended
		p.isOverdue = true
		r.tellAll()
	}
}

func (r *Roll) noteTold(p *peer, t *turn, took time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.absent || len(t.doubts) > 0 { // a probe of the members takes no time from any commit's wait
		p.absent = err != nil || p.absent && took > timing.RollCallWait // or commits would wait for it in vain
		p.silent = errors.Is(err, rpc.ErrUnreachable)
	}
	if p.isOverdue, p.called = err != nil && p.isMember, (time.Time{}); err != nil {
		r.tellAll()
	} else if p.usual = max(took, p.usual-p.usual/8); p.isMember == t.isMember {
		p.told, p.backlog = t.upTo, p.backlog[min(t.backlog, len(p.backlog)):]
	}
}

// tidings are what a node tells another.
type tidings struct {
	report
	// ended has the indexes of the doubts that withdraw a copy. It needs version 10.
	ended []int
}

func (t *tidings) Fields(c *wire.Codec) {
	if t.report.Fields(c); c.Added(1, len(t.ended) > 0) {
		wire.Ints(c, &t.ended)
	}
}

// hear does not wait for a goroutine, so that no question which comes after the news overtakes it.
func (r *Roll) hear(news *tidings, answer func(wire.Message, error)) {
	now := time.Now()
	for i, d := range news.doubts {
		if len(news.ended) > 0 && news.ended[0] == i {
			news.ended = news.ended[1:]
			r.table.HearEnd(now, d.Tag, d.Witness)
			continue
		}
		if d.Witness == r.witness { // a member has passed on what this node told it
			continue
		}
		r.table.Hear(now, d)
		if r.heard(d); !d.Logged && d.Sighting.Kind == 0 {
			//sim:plant hearsay-waits-for-next-mark skip
			r.reporting.hasNews.Store(true)
			r.waiting.wakeAnyway()
		}
	}
	answer(&rpc.None{}, nil)
}
