package rollcall

import (
	"errors"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// The outbox has at most maxKept doubts, each for keepFor. A message has at most maxTold.
	maxKept, maxTold = 1 << 14, 1 << 9
	keepFor          = 10 * time.Minute
	// tellGap, times the number of peers, lies between two messages to one. So a node sends at most 500 a second, in a cluster of any size.
	tellGap = 2 * time.Millisecond
	// lingering is how long a copy may wait in a node before the others are told. It may take twice as long.
	lingering = 250 * time.Millisecond
	// unmarkedLingering takes its place at a node whose marks do not get through. Its peers' marks must then flag its copies, and that takes time.
	unmarkedLingering = 50 * time.Millisecond
)

// An outbox has the node's latest doubts, which are numbered in order.
type outbox struct {
	dropped int // the number of the first
	kept    []keptDoubt
}

type keptDoubt struct {
	arrival.Doubt
	since time.Time
}

func (o *outbox) trim() {
	for len(o.kept) > maxKept || len(o.kept) > 0 && time.Since(o.kept[0].since) > keepFor {
		o.kept, o.dropped = o.kept[1:], o.dropped+1
	}
}

// from returns the doubts from a number on, as far as they are kept.
func (o *outbox) from(number int) []keptDoubt { return o.kept[max(0, number-o.dropped):] }

// spread moves the table's news to the outbox, and has every peer told.
func (r *Roll) spread() {
	var waiting []arrival.Tag
	var due <-chan time.Time
	for changed := r.directory.Changed(); ; {
		var lingered []arrival.Tag
		select {
		case <-r.running.Done():
			return
		case <-changed:
			changed = r.directory.Changed()
		case <-r.table.NewsCame():
		case <-due:
			lingered, waiting = waiting, nil
		}
		r.placeLoss()
		news := r.table.TakeNews(waiting == nil)
		if news.Waiting != nil {
			waiting, due = news.Waiting, time.After(r.lingering())
		}
		r.post(append(news.Notices, r.copies(append(news.Refused, lingered...))...))
	}
}

func (r *Roll) lingering() time.Duration {
	if r.isBefore(&r.marking.sendUntil) && r.marking.tally.Load().isOld(time.Now()) {
		return unmarkedLingering
	}
	return lingering
}

func (r *Roll) post(doubts []arrival.Doubt) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, d := range doubts {
		d.Witness = r.witness
		r.kept = append(r.kept, keptDoubt{d, now})
	}
	r.trim()
	for _, p := range r.others() {
		r.startTelling(p)
	}
}

// needsCall reports whether a peer has news to hear, or is absent. An empty call shows when it is back. It requires r.mu.
func (r *Roll) needsCall(p *peer) bool { return !p.gone && (p.absent || len(r.from(p.told)) > 0) }

// startTelling requires r.mu.
func (r *Roll) startTelling(p *peer) {
	if !p.telling && r.needsCall(p) {
		p.telling = true
		go r.tell(p)
	}
}

func (r *Roll) tell(p *peer) {
	for {
		news, upTo, gap := r.nextFor(p)
		if news == nil {
			return
		}
		began := time.Now()
		err := r.endpoint.Call(r.running, timing.AskTimeout, p.address, rpc.Doubts, news, &rpc.None{})
		r.mu.Lock()
		p.absent = err != nil || p.absent && time.Since(began) > timing.RollCallWait // or commits would wait for it in vain
		p.silent = errors.Is(err, rpc.ErrUnreachable)
		if err != nil {
			gap = max(gap, timing.RetellEvery)
		} else {
			p.told = upTo
		}
		r.mu.Unlock()
		if !wait.For(r.running, gap) {
			return
		}
	}
}

// nextFor returns a peer's next message, the number at which it ends, and the pause after it. With nil the telling is over.
func (r *Roll) nextFor(p *peer) (news *report, upTo int, gap time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trim()
	gap = time.Duration(len(r.others())) * tellGap
	if p.telling = r.needsCall(p); !p.telling {
		return nil, 0, 0
	}
	untold := r.from(p.told)
	doubts := make([]arrival.Doubt, min(len(untold), maxTold))
	for i := range doubts {
		doubts[i] = untold[i].Doubt
	}
	return r.reportOf(doubts, time.Now()), max(p.told, r.dropped) + len(doubts), gap
}

// hear does not wait for a goroutine, so that no question which comes after the news overtakes it.
func (r *Roll) hear(news *report, answer func(wire.Message, error)) {
	r.table.Hear(time.Now(), news.doubts...)
	for _, d := range news.doubts {
		r.heard(d)
	}
	answer(&rpc.None{}, nil)
}
