package memnet

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"readgate/internal/net/transport"
)

const (
	maxInboxFrames  = 1 << 16
	defaultStraggle = 10 * time.Millisecond
)

// An Endpoint is one incarnation of one node on a Net. It implements transport.Network.
type Endpoint struct {
	net     *Net
	address string
	stopped chan struct{}
	running sync.WaitGroup

	receiver transport.Receiver
	inboxes  map[route]*inbox
	packets  map[string]transport.Packets
	paused   bool
	dead     bool
	silent   bool // it died without closing its connections
}

// An inbox holds what is on its way to an endpoint by one route.
type inbox struct {
	parcels []parcel  // by due time
	last    time.Time // when the last frame that keeps its order is due
	wake    chan struct{}
}

// A parcel is a frame, or the news that its sender is lost.
type parcel struct {
	sender *Endpoint
	due    time.Time
	frame  []byte
	lost   bool
}

// Listen implements transport.Network.
func (e *Endpoint) Listen(r transport.Receiver) {
	e.net.mu.Lock()
	defer e.net.mu.Unlock()
	e.receiver = r
}

// Send implements transport.Network.
func (e *Endpoint) Send(to string, lane transport.Lane, frame []byte) bool {
	n, r := e.net, route{path{e.address, to}, lane}
	n.mu.Lock()
	defer n.mu.Unlock()
	peer := n.endpoints[to]
	switch {
	case e.dead || peer == nil || len(frame) > transport.MaxFrameBytes:
		return false
	case n.cut[r.path] || peer.silent:
		return true
	case peer.dead || peer.receiver == nil:
		return false
	}
	in := peer.inbox(r)
	if len(in.parcels) >= maxInboxFrames {
		return false
	}
	c, random := n.conditionsOn(r.path), n.stream(r)
	lost := random.Float64() < c.Loss
	if lane == transport.Control {
		e.count(to, lost)
	}
	if lost {
		return true
	}
	inOrder := in.turn(c.Delay + upTo(random, c.Jitter))
	if lane == transport.Quiet {
		inOrder = inOrder.Truncate(transport.QuietFor).Add(transport.QuietFor)
	}
	straggle := cmp.Or(c.Straggle, defaultStraggle)
	due := inOrder
	if random.Float64() < c.Reorder {
		due = inOrder.Add(upTo(random, straggle))
	}
	in.add(parcel{sender: e, due: due, frame: frame})
	if random.Float64() < c.Duplicate {
		in.add(parcel{sender: e, due: inOrder.Add(upTo(random, straggle)), frame: frame})
	}
	return true
}

func (e *Endpoint) count(to string, lost bool) {
	p := e.packets[to]
	if p.Sent++; lost {
		p.Resent++
	}
	e.packets[to] = p
}

// Packets implements transport.Network. Each frame is a packet, and one that is lost counts as sent again.
func (e *Endpoint) Packets(to string) transport.Packets {
	e.net.mu.Lock()
	defer e.net.mu.Unlock()
	return e.packets[to]
}

// Flush implements transport.Network. Send keeps nothing back.
func (e *Endpoint) Flush(string, transport.Lane) <-chan struct{} { return nil }

// Close implements transport.Network. To its peers it looks like a crash.
func (e *Endpoint) Close() error {
	e.net.mu.Lock()
	e.stop(true)
	e.net.mu.Unlock()
	e.running.Wait()
	return nil
}

// stop ends the endpoint. What it has sent still arrives.
func (e *Endpoint) stop(announce bool) {
	if e.dead {
		return
	}
	e.dead, e.silent = true, !announce
	close(e.stopped)
	e.resume()
	for _, peer := range e.net.endpoints {
		r := route{path{e.address, peer.address}, transport.Control}
		if announce && !peer.dead && peer.receiver != nil {
			in := peer.inbox(r)
			in.add(parcel{sender: e, due: in.turn(e.net.conditionsOn(r.path).Delay), lost: true})
		}
	}
}

func (e *Endpoint) resume() {
	e.paused = false
	for _, peer := range e.net.endpoints {
		for _, in := range peer.inboxes {
			in.signal()
		}
	}
}

func (e *Endpoint) inbox(r route) *inbox {
	in := e.inboxes[r]
	if in == nil {
		in = &inbox{wake: make(chan struct{}, 1)}
		e.inboxes[r] = in
		e.running.Go(func() { e.deliver(in) })
	}
	return in
}

// deliver hands over each of an inbox's parcels when it is due.
func (e *Endpoint) deliver(in *inbox) {
	for {
		switch p, later := e.next(in); {
		case p.lost:
			e.receiver.Lost(p.sender.address)
		case p.sender != nil:
			lent := bytes.Clone(p.frame)
			e.receiver.Receive(p.sender.address, lent)
			if len(lent) <= transport.MaxLentBytes {
				clear(lent) // so that a receiver which keeps it fails
			}
		default:
			select {
			case <-later:
			case <-in.wake:
			case <-e.stopped:
				return
			}
		}
	}
}

// next takes a parcel that is due. Failing that it returns a channel that fires
// when one will be, or nil if time alone will not bring one.
func (e *Endpoint) next(in *inbox) (parcel, <-chan time.Time) {
	e.net.mu.Lock()
	defer e.net.mu.Unlock()
	for !e.dead && !e.paused && len(in.parcels) > 0 && !in.parcels[0].sender.paused {
		p := in.parcels[0]
		if wait := time.Until(p.due); wait > 0 {
			return parcel{}, time.After(wait)
		}
		in.parcels[0], in.parcels = parcel{}, in.parcels[1:]
		if !e.net.cut[path{p.sender.address, e.address}] {
			return p, nil
		}
	}
	return parcel{}, nil
}

// turn returns when a parcel is due that takes delay and passes no other.
func (in *inbox) turn(delay time.Duration) time.Time {
	if due := time.Now().Add(delay); due.After(in.last) {
		in.last = due
	}
	return in.last
}

func (in *inbox) add(p parcel) {
	i := sort.Search(len(in.parcels), func(i int) bool { return in.parcels[i].due.After(p.due) })
	in.parcels = slices.Insert(in.parcels, i, p)
	if i == 0 {
		in.signal()
	}
}

func (in *inbox) signal() {
	select {
	case in.wake <- struct{}{}:
	default:
	}
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Float64() * float64(d))
}
