// Package rpc sends typed notices and calls over a transport.
//
// It adds no reliability. A notice or a call may be lost or handled twice, so
// callers set deadlines or watch their calls, and handlers are idempotent. A node may address itself.
package rpc

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

// An Error is a failure that keeps its identity across the network: errors.Is
// matches it on the calling side.
type Error string

func (e Error) Error() string { return string(e) }

// Failures of the call itself.
const (
	ErrUnreachable Error = "peer is unreachable"
	ErrBusy        Error = "peer is serving too many calls"
)

const (
	maxServing = 16384
)

// An Endpoint is one node's end of all conversations. Register handlers, then
// call Start.
type Endpoint struct {
	self     string
	net      transport.Network
	handlers [kinds]func(from string, id uint64, payload []byte)
	lent     [kinds]bool // the kind's handler keeps nothing of its frame
	onLost   []func(peer string)
	speaker  Speaker
	muted    atomic.Bool

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	serving sync.WaitGroup

	mu       sync.Mutex
	nServing int
	nextID   uint64 // starts at random, so that a reply to an earlier process matches no call
	calls    map[uint64]call
	working  map[uint64]time.Time // when the handlers of others' calls began
}

type call struct {
	to      string
	replies chan<- Reply
	then    func(Reply) // in place of replies
	timer   *time.Timer // of Ask
	lane    transport.Lane

	watched      bool
	silentProbes int
}

// end hands over the reply of a call that has been taken out of the table. It must not be called under e.mu.
func (c *call) end(r Reply) {
	if c.then != nil {
		if c.timer != nil {
			c.timer.Stop()
		}
		c.then(r)
		return
	}
	r.payload = transport.Keep(r.payload)
	c.replies <- r
}

// A Reply is the answer to one call.
type Reply struct {
	From    string
	payload []byte
	err     error
}

// Into decodes the answer, or returns the call's error.
func (r Reply) Into(m wire.Message) error {
	if r.err != nil {
		return r.err
	}
	return wire.Unmarshal(r.payload, m)
}

// None is the message with no fields.
type None struct{}

// Fields implements wire.Message.
func (*None) Fields(*wire.Codec) {}

// A text is the rest of a frame that reports a failure. It is only ever written.
type text []byte

func (t text) Fields(c *wire.Codec) { c.Array(t) }

// New returns the endpoint of the node at address self.
func New(self string, net transport.Network) *Endpoint {
	e := &Endpoint{self: self, net: net, speaker: unversioned{}, nextID: rand.Uint64() >> 8, calls: map[uint64]call{}, working: map[uint64]time.Time{}}
	e.handlers[probing], e.handlers[alive] = e.onProbe, e.onAlive
	e.ctx, e.cancel = context.WithCancel(context.Background())
	return e
}

// Start begins to receive.
func (e *Endpoint) Start() { e.net.Listen(e) }

// Close closes the network, fails the calls that are under way, and waits for handlers to return.
func (e *Endpoint) Close() error {
	e.mu.Lock()
	e.cancel()
	e.mu.Unlock()
	err := e.net.Close()
	e.fail(func(string) bool { return true })
	e.serving.Wait()
	return err
}

// Mute drops every message from now on, even to the node itself.
func (e *Endpoint) Mute() { e.muted.Store(true) }

// Notify sends a message that has no answer. It reports false if the message
// was dropped at once.
func (e *Endpoint) Notify(to string, kind Kind, m wire.Message) bool {
	return e.NotifyWith(transport.Gathered, to, kind, m)
}

// NotifyWith is Notify for a message that should leave at once, or may wait for another.
func (e *Endpoint) NotifyWith(haste transport.Haste, to string, kind Kind, m wire.Message) bool {
	return e.send(haste, to, kind.lane(), header{kind: kind}, m)
}

// Urge is Notify on the lane that Raft and submissions take, whatever the kind's own.
// The message goes with the next of those, if there is one soon.
func (e *Endpoint) Urge(to string, kind Kind, m wire.Message) bool {
	return e.send(transport.Whenever, to, transport.Control, header{kind: kind}, m)
}

// Deposit is Notify for a message that must outlive this process. It leaves at once, on a lane that Flush is to be given.
func (e *Endpoint) Deposit(lane transport.Lane, to string, kind Kind, m wire.Message) bool {
	return e.send(transport.Now, to, lane, header{kind: kind}, m)
}

// Flush waits, for timeout at most, until the messages that were sent to
// some peers on a lane have left the process or been dropped.
func (e *Endpoint) Flush(lane transport.Lane, timeout time.Duration, peers []string) {
	var expired <-chan time.Time
	for _, to := range peers {
		flushed := e.net.Flush(to, lane)
		if flushed == nil {
			continue
		}
		if expired == nil {
			expired = time.After(timeout)
		}
		select {
		case <-flushed:
		case <-expired:
			return
		}
	}
}

// Pace sets the time for which queries and their answers may wait to share a packet.
func (e *Endpoint) Pace(gap time.Duration) { e.net.Pace(gap) }

// Go starts a call. At most one Reply is sent to replies, which must have room
// for it. Pass the result to Forget when the reply is no longer awaited.
func (e *Endpoint) Go(to string, kind Kind, request wire.Message, replies chan<- Reply) (id uint64) {
	return e.begin(call{to: to, replies: replies}, kind, request, 0)
}

// Ask starts a call for which no goroutine waits. It calls then exactly once, within timeout, perhaps before it returns.
// That must not block, and must not keep any bytes that it decodes from the reply.
func (e *Endpoint) Ask(timeout time.Duration, to string, kind Kind, request wire.Message, then func(Reply)) {
	e.begin(call{to: to, then: then}, kind, request, timeout)
}

// Then is Ask with no timeout, so it calls then at most once. Pass the result to Forget when the reply is no longer awaited.
func (e *Endpoint) Then(to string, kind Kind, request wire.Message, then func(Reply)) (id uint64) {
	return e.begin(call{to: to, then: then}, kind, request, 0)
}

func (e *Endpoint) begin(c call, kind Kind, request wire.Message, timeout time.Duration) uint64 {
	unreachable := Reply{From: c.to, err: ErrUnreachable}
	e.mu.Lock()
	e.nextID++
	id := e.nextID
	if c.lane = kind.lane(); timeout != 0 {
		c.timer = time.AfterFunc(timeout, func() { e.finish(id, unreachable) })
	}
	e.calls[id] = c
	e.mu.Unlock()
	if !e.send(kind.haste(), c.to, c.lane, header{kind: kind, id: id}, request) {
		e.finish(id, unreachable)
	}
	return id
}

// Forget drops calls that may still be unanswered.
func (e *Endpoint) Forget(ids ...uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, id := range ids {
		delete(e.calls, id)
	}
}

// Call makes one call and waits for its answer, for timeout at most. It sends nothing if ctx has ended.
func (e *Endpoint) Call(ctx context.Context, timeout time.Duration, to string, kind Kind, request, answer wire.Message) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	replies := make(chan Reply, 1)
	defer e.Forget(e.Go(to, kind, request, replies))
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case r := <-replies:
		return r.Into(answer)
	case <-timer.C:
		return ErrUnreachable
	case <-ctx.Done():
		return ctx.Err()
	}
}

type pointer[M any] interface {
	*M
	wire.Message
}

// OnNotice registers the handler of a notice. It must not block.
func OnNotice[M any, P pointer[M]](e *Endpoint, kind Kind, handle func(from string, m *M)) {
	e.handlers[kind] = func(from string, _ uint64, payload []byte) {
		if m := new(M); wire.Unmarshal(payload, P(m)) == nil {
			handle(from, m)
		}
	}
}

// OnFrame is OnNotice for a handler that does its own decoding. It is only lent the message's bytes.
func (e *Endpoint) OnFrame(kind Kind, handle func(from string, message []byte)) {
	e.handlers[kind], e.lent[kind] = func(from string, _ uint64, payload []byte) { handle(from, payload) }, true
}

// OnCallAsync registers a handler that must not block, and may answer later.
func OnCallAsync[M any, P pointer[M]](e *Endpoint, kind Kind, handle func(request *M, answer func(wire.Message, error))) {
	onCall[M, P](e, kind, func(_ uint64, request *M, answer func(wire.Message, error)) { handle(request, answer) })
}

func onCall[M any, P pointer[M]](e *Endpoint, kind Kind, handle func(id uint64, request *M, answer func(wire.Message, error))) {
	e.handlers[kind] = func(from string, id uint64, payload []byte) {
		answer := func(m wire.Message, err error) {
			if err != nil {
				e.send(transport.Gathered, from, kind.lane(), header{kind: failure, id: id}, text(err.Error()))
			} else {
				e.send((kind | reply).haste(), from, kind.lane(), header{kind: kind | reply, id: id}, m)
			}
		}
		request := new(M)
		if err := wire.Unmarshal(payload, P(request)); err != nil {
			answer(nil, err)
			return
		}
		handle(id, request, answer)
	}
}

// A Lent answer of OnCall has memory to give back once it has been sent.
type Lent interface{ Release() }

// OnCall registers a handler that runs in a goroutine of its own.
func OnCall[M, A any, P pointer[M], Q pointer[A]](e *Endpoint, kind Kind, handle func(context.Context, *M) (*A, error)) {
	OnCallAtOnce[M, A, P, Q](e, kind, func(*M) *A { return nil }, handle)
}

// OnCallAtOnce is OnCall, but first gives each call to atOnce, which must not block. That saves the goroutine, unless it returns nil.
func OnCallAtOnce[M, A any, P pointer[M], Q pointer[A]](e *Endpoint, kind Kind, atOnce func(*M) *A, handle func(context.Context, *M) (*A, error)) {
	onCall[M, P](e, kind, func(id uint64, request *M, reply func(wire.Message, error)) {
		answer := func(a *A, err error) {
			reply(Q(a), err)
			if lent, ok := any(a).(Lent); ok && a != nil {
				lent.Release()
			}
		}
		if a := atOnce(request); a != nil {
			answer(a, nil)
			return
		}
		if !e.admit(id) {
			answer(nil, ErrBusy)
			return
		}
		go func() {
			defer e.release(id)
			ctx, cancel := context.WithTimeout(e.ctx, timing.ServeTimeout)
			defer cancel()
			answer(handle(ctx, request))
		}()
	})
}

// OnLost registers a function to call when a connection to a peer breaks. It
// must not block.
func (e *Endpoint) OnLost(f func(peer string)) { e.onLost = append(e.onLost, f) }

// Receive implements transport.Receiver.
func (e *Endpoint) Receive(from string, frame []byte) {
	var h header
	c := wire.Reader(frame)
	h.Fields(&c)
	//sim:plant later-frame-taken insert h.version = 0
	switch payload := c.Buffer(); {
	case payload == nil || h.version > e.speaker.Speaks() && !e.speaker.CatchUp(from, h.version):
	case h.kind&^reply >= kinds:
	case h.kind.IsReply():
		e.finish(h.id, Reply{From: from, payload: payload})
	case h.kind == failure:
		e.finish(h.id, Reply{From: from, err: Error(payload)})
	case e.handlers[h.kind] == nil:
	case e.lent[h.kind], h.kind == Stage, h.kind == Raft: // whose handlers make their own copies
		e.handlers[h.kind](from, h.id, payload)
	default:
		e.handlers[h.kind](from, h.id, transport.Keep(payload))
	}
}

// Lost implements transport.Receiver. Calls to the peer fail at once.
func (e *Endpoint) Lost(peer string) {
	e.fail(func(to string) bool { return to == peer })
	for _, f := range e.onLost {
		f(peer)
	}
}

// fail ends the calls to some peers.
func (e *Endpoint) fail(lost func(peer string) bool) {
	var failed []call
	e.mu.Lock()
	for id, c := range e.calls {
		if lost(c.to) {
			delete(e.calls, id)
			failed = append(failed, c)
		}
	}
	e.mu.Unlock()
	for _, c := range failed {
		c.end(Reply{From: c.to, err: ErrUnreachable})
	}
}

// encoders keep the memory in which frames are made.
var encoders = sync.Pool{New: func() any { return new(wire.Codec) }}

func (e *Endpoint) send(haste transport.Haste, to string, lane transport.Lane, h header, m wire.Message) bool {
	if e.muted.Load() {
		return false
	}
	c := encoders.Get().(*wire.Codec)
	defer encoders.Put(c)
	*c = wire.Writer(c.Buffer()[:0])
	h.Fields(c)
	m.Fields(c)
	frame := c.Buffer()
	frame[versionByte] = e.speaker.Speaks() // last, so that it is no earlier than any of the frame
	if to == e.self {
		if e.Receive(to, frame); len(frame) > transport.MaxLentBytes {
			*c = wire.Codec{} // the handler may have kept it
		}
		return true
	}
	if scheduler, ok := e.net.(transport.Scheduler); ok {
		return scheduler.SendWith(to, lane, frame, haste)
	}
	return e.net.Send(to, lane, bytes.Clone(frame))
}

func (e *Endpoint) finish(id uint64, r Reply) {
	e.mu.Lock()
	c, ok := e.calls[id]
	delete(e.calls, id)
	e.mu.Unlock()
	if ok {
		c.end(r)
	}
}

func (e *Endpoint) admit(id uint64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.nServing == maxServing || e.ctx.Err() != nil {
		return false
	}
	e.nServing++
	e.working[id] = time.Now()
	e.serving.Add(1)
	return true
}

func (e *Endpoint) release(id uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.nServing--
	delete(e.working, id)
	e.serving.Done()
}

// A header starts every frame. Its layout is the same in every version.
type header struct {
	kind    Kind
	version uint8  // that the sender speaks
	id      uint64 // of the call; 0 in a notice
}

const versionByte = 1

func (h *header) Fields(c *wire.Codec) {
	fixed := [...]byte{byte(h.kind), versionByte: h.version}
	c.Array(fixed[:])
	h.kind, h.version = Kind(fixed[0]), fixed[versionByte]
	wire.Int(c, &h.id)
}
