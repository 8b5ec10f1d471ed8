package rpc

import (
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

// No timeout suits an answer that may be large: on a slow link it would throw away what was about to
// arrive, and the next try would queue behind that. So such a call is watched. It waits for as long
// as its answer can still come, which two small probes find out.
//
// One follows the call on its lane. If the peer is not working on the call, it fails it there.
// A lane keeps its order, so that failure comes after any answer, and counts only if that was lost.
// The other probe takes the control lane, which no large frame holds up, and shows that the peer is there.

const (
	probeEvery = 250 * time.Millisecond
	// maxSilentProbes are those that a peer may leave unanswered.
	maxSilentProbes = int(timing.LiveWithin / probeEvery)
	// maxWorkTime is how long a handler may take, on a slow disk, before its caller turns elsewhere.
	maxWorkTime = 20 * time.Second
)

// A probe asks about the call in its frame's header.
type probe struct{ lane transport.Lane }

func (p *probe) Fields(c *wire.Codec) { wire.Int(c, &p.lane) }

// Watch has calls fail with ErrUnreachable once their answers can no longer come. It ignores those that
// have ended or are being watched. Their handlers must have been registered with OnCall.
func (e *Endpoint) Watch(ids ...uint64) {
	for _, id := range ids {
		if e.update(id, func(c *call) bool {
			first := !c.watched
			c.watched = true
			return first
		}) {
			e.probe(id)
		}
	}
}

// CallWatched makes one call and waits for its answer, for as long as that can come.
func (e *Endpoint) CallWatched(ctx context.Context, to string, kind Kind, request, answer wire.Message) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	replies := make(chan Reply, 1)
	id := e.Go(to, kind, request, replies)
	defer e.Forget(id)
	defer time.AfterFunc(probeEvery, func() { e.Watch(id) }).Stop()
	select {
	case r := <-replies:
		return r.Into(answer)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// update runs f on a call, and returns its result, or false if the call has ended.
func (e *Endpoint) update(id uint64, f func(*call) bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	c, open := e.calls[id]
	if !open {
		return false
	}
	result := f(&c)
	e.calls[id] = c
	return result
}

// probe asks about a call, again and again until it has ended. Silence is counted
// in probes, so that a pause of this process is not taken for the peer's.
func (e *Endpoint) probe(id uint64) {
	var watched call
	open := e.update(id, func(c *call) bool {
		c.silentProbes++
		watched = *c
		return true
	})
	switch {
	case !open:
	case watched.silentProbes > maxSilentProbes:
		e.finish(id, Reply{From: watched.to, err: ErrUnreachable})
	default:
		for _, lane := range []transport.Lane{watched.lane, transport.Control} {
			e.send(transport.Whenever, watched.to, lane, header{kind: probing, id: id}, &probe{lane})
		}
		time.AfterFunc(probeEvery, func() { e.probe(id) })
	}
}

func (e *Endpoint) onProbe(from string, id uint64, payload []byte) {
	var p probe
	if wire.Unmarshal(payload, &p) != nil || p.lane > transport.Bulk {
		return
	}
	if p.lane == transport.Control {
		e.send(transport.Whenever, from, p.lane, header{kind: alive, id: id}, &None{})
		return
	}
	e.mu.Lock()
	began, working := e.working[id]
	e.mu.Unlock()
	if !working || time.Since(began) > maxWorkTime {
		e.send(transport.Gathered, from, p.lane, header{kind: failure, id: id}, text(ErrUnreachable))
	}
}

func (e *Endpoint) onAlive(_ string, id uint64, _ []byte) {
	e.update(id, func(c *call) bool {
		c.silentProbes = 0
		return true
	})
}
