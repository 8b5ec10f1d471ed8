package gateway

import "readgate/internal/base/trail"

// A Sharer is a request whose goroutine serves other requests too. The usual one waits only for what they
// share, or is parked. One that has to wait for anything else, or to compute for long, first leaves them.
//
// Only the steps of a Reading, a Delivery and a Committing need to know of that. Every other method
// of a Gateway may block, and must be called on a goroutine that can.
type Sharer interface {
	// GoAlone returns once no other request depends on the calling goroutine.
	GoAlone()
}

// GoAlone frees the calling goroutine to block. The sharer is nil if the goroutine has one request.
func GoAlone(s Sharer) {
	if s != nil {
		s.GoAlone()
	}
}

func (r *Reading) goAlone() {
	r.waited = true
	GoAlone(r.sharer)
}

// endWait gives a step the time so far, if the read has had to wait in it.
func (r *Reading) endWait(step trail.Step) {
	if r.waited {
		r.trail.End(step)
		r.waited = false
	}
}

func (k *keyed) goAlone() { GoAlone(k.sharer) }

// A Waker is a commit that can be parked outside a round.
type Waker interface {
	// Wake is called once for each ForWake, on any goroutine. It must not block.
	Wake()
}

// A parking is how one commit waits: in a round, until it is woken, or alone on its goroutine.
type parking struct {
	sharer Sharer
	waker  Waker

	// These hold from one call of the gateway to its return. round is nil if the commit is not to be parked.
	round *Round
	alone bool
	waits Wait
}

func (p *parking) resume(round *Round) { p.round, p.alone, p.waits = round, false, ForNothing }

// GoAlone implements Sharer. Once the commit is alone, it may be called side by side.
func (p *parking) GoAlone() {
	if !p.alone {
		p.alone = true
		GoAlone(p.sharer)
	}
}

// untilWoken parks the commit if that spares a goroutine, and then returns what is to wake it. Otherwise
// it returns nil, and the commit may block. A commit that has been parked must return at once.
func (p *parking) untilWoken() Waker {
	if p.round == nil || p.waker == nil || p.alone {
		p.GoAlone()
		return nil
	}
	p.waits = ForWake
	return p.waker
}
