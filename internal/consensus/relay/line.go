package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/gather"
	"readgate/internal/consensus/protocol"
	"readgate/internal/consensus/sentset"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

const (
	// What arrives while maxStoring bundles are on their way to disks shares the next.
	maxStoring = 2
	// A leader slows down once claims wait long enough to leave its caches; see journal/members.md. So a line lets it have
	// only so many parcels, and so many bytes of claims, and the rest waits here. That is 150 ms of what a relay is meant to carry.
	// It must be far more than a busy cluster's round takes, or a round that slows down lowers the rate; see journal/many-servers.md.
	maxParcels, maxClaimBytes = 16, 2 << 20
	// A bundle takes submissions until both their halves make maxBundleBytes.
	maxBundleBytes  = 512 << 10
	maxWaitingBytes = 32 << 20
	// forgetAfter is how long a line keeps the address of a gateway that it has not heard from.
	forgetAfter = time.Minute
)

// An outbox is what a node's lines share: the numbers of their bundles, and the messages that they want sent.
type outbox struct {
	incarnation, bundles uint64
	messages             []message
}

type message struct {
	haste transport.Haste
	to    string
	kind  rpc.Kind
	body  wire.Message
}

func (o *outbox) send(haste transport.Haste, to string, kind rpc.Kind, body wire.Message) {
	o.messages = append(o.messages, message{haste, to, kind, body})
}

// A line takes submissions through one group. Each is first waiting, then in a load that is being
// stored, and then in one that is flying, which the leader has yet to answer. None overtakes another.
type line struct {
	*outbox
	group cluster.GroupID
	term  uint64 // the latest that a submission was meant for. It keeps none for another.

	waiting         []held
	waitingBytes    int
	gathering       gather.Wait
	storing, flying []*load

	sentSets      event.SentSets // that the leader has yet to be sent
	sentSetsSince time.Time

	gateways map[uint64]*gateway // by client
	reviewed time.Time
}

type gateway struct {
	client      uint64
	address     string
	heard, told time.Time
}

// A held submission is one that has not been answered.
type held struct {
	*protocol.Submission
	from *gateway
	came time.Time
}

// A load is the submissions of one bundle.
type load struct {
	name         bundle.Name
	submissions  []held
	claimBytes   int
	incarnations []uint64  // of the holders that have stored it
	since        time.Time // when it began to be stored, or to fly
}

// A moment is the time, and what the node knows of the cluster then.
type moment struct {
	*cluster.Map // which has the line's group
	leader       cluster.NodeID
	logTime      time.Duration
	now          time.Time
}

func newLine(group cluster.GroupID, out *outbox) *line {
	return &line{outbox: out, group: group, gateways: map[uint64]*gateway{}}
}

// take accepts what a gateway has sent.
func (l *line) take(from string, m *protocol.Relay, now time.Time) {
	if l.sentSets.Len() == 0 {
		l.sentSetsSince = now
	}
	for _, set := range m.SentSets {
		l.sentSets.Add(set)
	}
	s := m.Submission
	if s == nil || s.Term < l.term {
		return
	}
	if s.Term > l.term { // gateways send all of it again
		l.drop()
		l.term, l.flying = s.Term, nil
	}
	if l.waitingBytes < maxWaitingBytes {
		l.waiting, l.waitingBytes = append(l.waiting, held{s, l.gatewayOf(s.Client, from, now), now}), l.waitingBytes+s.Ops.Bytes()
		l.gathering.Add(s.Client, s.Ticking, now)
	}
}

func (l *line) gatewayOf(client uint64, address string, now time.Time) *gateway {
	g := l.gateways[client]
	if g == nil {
		maps.DeleteFunc(l.gateways, func(_ uint64, g *gateway) bool { return now.Sub(g.heard) > forgetAfter })
		g = &gateway{client: client, address: address}
		l.gateways[client] = g
	}
	g.heard = now
	return g
}

// stored takes a holder's acknowledgement.
func (l *line) stored(m *protocol.Stored) {
	for _, d := range l.storing {
		//sim:plant any-acknowledgement-counts true
		if d.name.Relay == m.Relay && d.name.Number == m.Number {
			d.incarnations = append(d.incarnations, m.Incarnation)
		}
	}
}

// returned takes the leader's answer to a parcel. It answers in order, so any earlier parcel has been lost.
func (l *line) returned(m *protocol.Returned, now time.Time) {
	l.flying = slices.DeleteFunc(l.flying, func(d *load) bool { return d.name.Number <= m.Number })
	for i := range m.Verdicts {
		if g := l.gateways[m.Verdicts[i].Client]; g != nil {
			g.told = now
			l.send(transport.Gathered, g.address, rpc.Verdicts, &m.Verdicts[i])
		}
	}
}

// advance does what is due. It returns how soon it must be called again though nothing comes, or 0 if never.
func (l *line) advance(m moment) time.Duration {
	now := m.now
	l.expire(now)
	//sim:plant claims-before-the-bundle insert for len(l.storing) > 0 && len(l.storing[0].incarnations) > 0 { l.forward(m) }
	for len(l.storing) > 0 && m.GroupQuorum(l.group, l.storing[0].incarnations) {
		l.forward(m)
	}
	for len(l.waiting) > 0 && l.hasRoom() && (l.gathering.Left(now) <= 0 || l.waitingBytes >= maxBundleBytes) {
		l.seal(m)
	}
	if now.Sub(l.reviewed) >= timing.RelayReview {
		l.reviewed = now
		l.reassure(now)
	}
	if l.sentSets.Len() > 0 && now.Sub(l.sentSetsSince) >= timing.RelayReview {
		if page, n := l.takeSentSets(), m.Node(m.leader); n != nil {
			l.send(transport.Now, n.Address, rpc.SentSet, &sentset.Page{SentSets: page})
		}
	}
	switch {
	case len(l.waiting) > 0 && l.hasRoom():
		return l.gathering.Left(now)
	case len(l.waiting)+len(l.storing)+len(l.flying)+l.sentSets.Len() > 0:
		return timing.RelayReview
	default:
		return 0
	}
}

// expire gives up on disks that have stalled, and on parcels that were lost. A commit without a key must
// not lie here until long after its client has hung up, and then be placed.
func (l *line) expire(now time.Time) {
	if len(l.storing) > 0 && now.Sub(l.storing[0].since) >= timing.StoreWithin {
		//sim:probe bundle not stored in time
		l.drop()
	}
	for len(l.flying) > 0 && now.Sub(l.flying[0].since) >= timing.ResendAfter {
		l.flying = slices.Delete(l.flying, 0, 1)
	}
}

// drop forgets all that the leader has not been sent.
func (l *line) drop() {
	l.waiting, l.waitingBytes, l.storing = nil, 0, nil
	l.gathering.End()
}

// hasRoom reports whether the disks and the leader can take another bundle.
func (l *line) hasRoom() bool {
	return len(l.storing) < maxStoring && len(l.storing)+len(l.flying) < maxParcels && claimBytes(l.storing)+claimBytes(l.flying) < maxClaimBytes
}

func claimBytes(loads []*load) (sum int) {
	for _, d := range loads {
		sum += d.claimBytes
	}
	return sum
}

// seal makes a bundle of the oldest waiting submissions, and sends it to the holders.
func (l *line) seal(m moment) {
	d := &load{since: m.now}
	taken, bytes := 0, 0
	for ; taken < len(l.waiting) && bytes < maxBundleBytes; taken++ {
		ops := &l.waiting[taken].Ops
		bytes, d.claimBytes = bytes+ops.Bytes(), d.claimBytes+len(ops.Claims)
	}
	d.submissions = slices.Clone(l.waiting[:taken])
	if l.waiting, l.waitingBytes = slices.Delete(l.waiting, 0, taken), l.waitingBytes-bytes; len(l.waiting) == 0 {
		l.gathering.End()
	}
	payloads := make([]byte, 0, bytes-d.claimBytes)
	for _, s := range d.submissions {
		//sim:plant payloads-out-of-order insert payloads, s.Ops.Payload = slices.Clone(s.Ops.Payload), payloads
		payloads, s.Ops.Payload = append(payloads, s.Ops.Payload...), nil
	}
	l.bundles++
	d.name = bundle.Name{Group: l.group, Relay: l.incarnation, Number: l.bundles, Born: m.logTime, Bytes: len(payloads), Checksum: xxh3.Hash(payloads)}
	l.storing = append(l.storing, d)
	sealed := &protocol.Copy{Name: d.name, Bundle: payloads}
	for _, holder := range m.Group(l.group).Holders() {
		l.send(transport.Now, m.Node(holder).Address, rpc.Bundle, sealed)
	}
}

// forward sends the members the claims of the oldest bundle, which has been stored.
func (l *line) forward(m moment) {
	d := l.storing[0]
	l.storing, l.flying, d.since = slices.Delete(l.storing, 0, 1), append(l.flying, d), m.now
	p := &protocol.Parcel{Bundle: d.name, Incarnations: d.incarnations, Submissions: make([]protocol.Submission, len(d.submissions)), SentSets: l.takeSentSets()}
	for i, s := range d.submissions {
		wait := m.now.Sub(s.came)
		p.Submissions[i] = *s.Submission
		p.Submissions[i].Held = wait - wait/timing.DriftShare
	}
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.ID == m.leader {
			l.send(transport.Now, n.Address, rpc.Parcel, p)
		} else if n.MemberID != 0 {
			l.send(transport.Gathered, n.Address, rpc.Parcel, p)
		}
	}
}

func (l *line) takeSentSets() []event.SentSet {
	list := l.sentSets.List()
	l.sentSets = event.SentSets{}
	return list
}

// reassure tells the gateways that have waited long that another relay would do no better. Otherwise
// a slow leader would have them all move, and send everything twice.
func (l *line) reassure(now time.Time) {
	if len(l.storing) > 0 && now.Sub(l.storing[0].since) >= timing.SlowStore {
		return
	}
	tell := func(all []held) {
		for _, s := range all {
			if g := s.from; min(now.Sub(s.came), now.Sub(g.told)) >= timing.ReassureEvery {
				g.told = now
				l.send(transport.Gathered, g.address, rpc.Relayed, &protocol.Relayed{Client: g.client})
			}
		}
	}
	for _, d := range slices.Concat(l.flying, l.storing) {
		tell(d.submissions)
	}
	tell(l.waiting)
}
