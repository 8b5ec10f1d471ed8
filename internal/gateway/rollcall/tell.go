package rollcall

// A flag is of no use once its node is lost. So a node tells the members and its standbys of each doubt that lasts, and they flag it too.
// It withdraws a copy that has had its answer. While most members do not answer it, it tells every node, since any may be the one that hears it.

import (
	"errors"
	"slices"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// standbys is how many other nodes hear what the members do. The members may all restart together, or be out of one commit's reach.
	standbys = 2
	// maxTold bounds a message.
	maxTold = 1 << 9
	// tellGap, times the number of peers, lies between two messages to one. So a node sends at most 500 a second, in a cluster of any size.
	// A member or a standby may be told four times as often.
	tellGap, memberTellGap = 2 * time.Millisecond, tellGap / 4
	// lingering is how long a copy may wait in a node before the others are told. It may take twice as long.
	lingering = 250 * time.Millisecond
	// unheardLingering takes its place at a node that has had no verdicts meanwhile. Its own flags may not be getting through.
	unheardLingering = 50 * time.Millisecond
)

// A teller has what the node has for its peers. The roll's lock guards it.
type teller struct {
	*Roll
	silence *time.Timer // see expectSummary

	// forMembers has all its doubts, and forAll those that the other nodes are to hear too.
	forMembers, forAll outbox
	// Those of forMembers before settled have reached most members, or are in forAll.
	settled int
	// widened has the tags that are in forAll, so that their ends follow them there.
	widened recent.Map[arrival.Tag, struct{}]
	// These are for orphans.go. witnessLost gets a token with each of lostWitnesses.
	lostWitnesses []event.Server
	witnessLost   chan struct{}
	passedOn      recent.Map[arrival.Tag, []orphan]
}

// A listener is a peer's part in that.
type listener struct {
	isMember, isStandby bool
	told                int // it has its outbox up to this number
	// backlog is what this node had heard when the peer became a member. Its witnesses may be dead.
	backlog   []arrival.Doubt
	isTelling bool // a goroutine is in tell
	isProbed  bool // one is in probe
	isTried   bool // one is in try
	// isOverdue is set from when a member is late with an answer until it has given one.
	isOverdue bool
	usual     time.Duration // about the longest that it has lately taken
}

// hearsAll reports whether the peer is told of every doubt.
func (p *listener) hearsAll() bool { return p.isMember || p.isStandby }

// seatAll notes which peers are members, and takes the next few of the others after this node for its standbys. It requires r.mu.
func (r *teller) seatAll(m *cluster.Map) {
	next, wanted := max(0, slices.IndexFunc(r.peers, func(p *peer) bool { return p.node > r.self })), standbys
	//sim:plant only-members-hear insert wanted = 0
	for _, p := range slices.Concat(r.peers[next:], r.peers[:next]) {
		isMember := m.Node(p.node).MemberID != 0
		if r.seat(p, isMember, !isMember && wanted > 0); p.isStandby {
			wanted--
		}
	}
}

func (r *teller) seat(p *peer, isMember, isStandby bool) {
	if p.isMember == isMember && p.isStandby == isStandby {
		return
	}
	if p.isMember, p.isStandby, p.told, p.backlog, p.isOverdue = isMember, isStandby, 0, nil, false; isMember && r.hasRegister() {
		//sim:plant new-member-hears-nothing skip
		p.backlog = r.signNotices(arrival.AllHeard(r.table, time.Now()))
	}
}

func (r *teller) outboxOf(p *peer) *outbox {
	if p.hearsAll() {
		return &r.forMembers
	}
	return &r.forAll
}

// spread moves the table's news to the outboxes, and has the peers told.
func (r *teller) spread() {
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
		case <-r.witnessLost:
			r.widenOrphans()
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
		r.post(&news, r.place(r.table.CopiesToTell(append(news.Refused, lingered...))))
	}
}

func (r *teller) post(news *arrival.News, copies []arrival.Doubt) {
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
	for _, tag := range news.Ended {
		if r.hasRegister() {
			add(word{Doubt: arrival.Doubt{Tag: tag}, ends: true}, false)
		}
	}
	for _, d := range append(news.Slow, copies...) {
		add(word{Doubt: d}, false)
	}
	for _, d := range news.Notices {
		endsAnothers := d.Logged && d.Witness != 0 // whose witness must hear of that
		add(word{Doubt: d}, d.Sighting.Kind != 0 || endsAnothers)
	}
	isUpload := func(d arrival.Doubt) bool { return d.Sighting.Kind == arrival.Upload }
	if len(news.Slow) > 0 || slices.ContainsFunc(news.Notices, isUpload) { // whose flags are quicker than word to all
		r.reporter.noteNews()
	}
	r.tellAll()
}

// tellAll has each peer told its news. It requires r.mu.
func (r *teller) tellAll() {
	peers := r.others()
	r.widenIfCutOff(peers)
	for _, p := range peers {
		if !p.isTelling && r.needsCall(p) {
			p.isTelling = true
			go r.tell(p)
		}
	}
}

// needsCall reports whether a peer has news to hear, or may be away. An empty call shows when it is back. It requires r.mu.
func (r *teller) needsCall(p *peer) bool {
	return !p.gone && (p.absent || len(p.backlog) > 0 || len(r.outboxOf(p).from(p.told)) > 0)
}

func (r *teller) tell(p *peer) {
	for {
		t, ok := r.nextFor(p)
		if !ok {
			return
		}
		began := time.Now()
		err := r.callWith(p, &t.tidings)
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
	// It ends at upTo in the outbox of a peer that hearsAll or not, or has the first few of its backlog.
	hearsAll      bool
	upTo, backlog int
	gap           time.Duration // the pause after it
}

// nextFor returns a peer's next message. It fails once the telling is over.
func (r *teller) nextFor(p *peer) (t turn, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	peers, box := time.Duration(len(r.others())), r.outboxOf(p)
	box.trim()
	if p.isTelling = r.needsCall(p); !p.isTelling {
		return t, false
	}
	t.hearsAll, t.gap = p.hearsAll(), peers*tellGap
	if t.hearsAll {
		t.gap = max(peers*memberTellGap, min(t.gap, 2*tellGap))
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
	t.report = *r.reportOf(doubts, time.Now())
	return t, true
}

func (r *teller) noteTold(p *peer, t *turn, took time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.absent = p.absent || err != nil; p.absent && err == nil && took <= timing.RollCallWait && !p.isTried {
		p.isTried = true
		go r.try(p)
	}
	if p.silent = errors.Is(err, rpc.ErrUnreachable); err == nil && p.hearsAll() == t.hearsAll {
		p.told, p.backlog = t.upTo, p.backlog[min(t.backlog, len(p.backlog)):]
	}
}

// try puts an empty question to a peer that is absent. One that is starved of CPU answers a call long before it has read its sockets.
func (r *teller) try(p *peer) {
	began := time.Now()
	err := r.endpoint.Call(r.running, timing.RollCallWait, p.address, rpc.RollCall, &question{}, &testimony{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.isTried = false; err != nil {
		return
	}
	p.absent, p.silent = false, false
	p.slow.Store(time.Since(began) > timing.BriefRollCall)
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
func (r *teller) hear(news *tidings, answer func(wire.Message, error)) {
	now := time.Now()
	for i, d := range news.doubts {
		if len(news.ended) > 0 && news.ended[0] == i {
			news.ended = news.ended[1:]
			r.table.HearEnd(now, d.Tag, d.Witness)
			r.passOnEnd(&d, true)
			continue
		}
		if d.Witness == r.witness { // a member has passed on what this node told it
			continue
		}
		if r.table.Hear(now, d); d.Logged {
			r.passOnEnd(&d, false)
		}
		if r.heard(d); !d.Logged && (d.Sighting.Kind == 0 || d.Sighting.Kind == arrival.Upload && d.Sighting.Stage != arrival.Stopped) { // which all hear
			//sim:plant hearsay-waits-for-next-mark skip
			r.reporter.noteNews()
		}
	}
	answer(&rpc.None{}, nil)
}
