package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/replica"
)

// Cancel records that a session's client will ignore the answer to a call, whichever
// node serves that. Once it has returned nil, a read with that ID replaces nothing and
// permits no write, and a commit without a key is refused unless it was already decided.
// If it fails or is slow, the other nodes are told, so that the session's next commit logs it.
func (g *Gateway) Cancel(ctx context.Context, session string, call event.CallID) (err error) {
	notice, share := g.noticeSharer(arrival.Tag{ID: readgate.SessionID(session)}, call)
	late := time.AfterFunc(timing.PromptAnswer, share)
	defer func() {
		if shared := !late.Stop(); !shared && err != nil {
			share()
		} else if shared && err == nil {
			g.withdrawNotice(notice)
		}
	}()
	if err := g.open(ctx, session); err != nil {
		return refusal(err)
	}
	op := noticeOp(readgate.SessionID(session), &event.Notice{Call: call})
	answer, err := g.Sequencer.Submit(ctx, op, nil)
	if err == nil && answer.Status == sequencer.Shed {
		err = errShed
	}
	if err != nil {
		g.Sequencer.Post(op) // no client sends a notice twice, so keep trying
	}
	g.Turns.Cancelled(session, uint64(call))
	return refusal(err)
}

// CancelFrom is Cancel for a sender that the node cannot identify. The notice takes effect with that sender's next commit, at any node.
// Nodes forget it after some minutes, unless the result is called.
func (g *Gateway) CancelFrom(sender uint64, call event.CallID) (again func()) {
	_, share := g.noticeSharer(arrival.NoticesFrom(sender), call)
	share()
	return share
}

// noticeSharer returns the doubt for a notice which has just come, and the function that tells all nodes of it.
func (g *Gateway) noticeSharer(tag arrival.Tag, call event.CallID) (arrival.Doubt, func()) {
	notice := arrival.Doubt{Tag: tag, Call: call, After: g.Directory.Stamp().Time, Serial: rand.Uint64()}
	return notice, func() { g.arrivals.AddNotice(time.Now(), notice) }
}

// withdrawNotice tells all nodes that a notice is in the log. They keep it for longer than its
// session does, so they would log it again, and it would stop a later call with the same ID.
func (g *Gateway) withdrawNotice(notice arrival.Doubt) {
	if notice.IsShared() {
		return
	}
	notice.Logged = true
	g.arrivals.AddNotice(time.Now(), notice)
}

// backUpNotice sees to it that another node's notice reaches the log. That node may die, and the session commit only after all have dropped the doubt.
func (g *Gateway) backUpNotice(notice arrival.Doubt) {
	//sim:plant orphaned-notice-expires true
	if notice.Call == 0 || notice.Logged || notice.Tag.BySender {
		return
	}
	// Meanwhile the session would still have the notice, were it logged. Mostly one node comes first, and tells the others.
	time.AfterFunc(timing.KeepNotices/4+rand.N(timing.KeepNotices/4), func() {
		ctx, cancel := context.WithTimeout(g.Sequencer.Running(), timing.RequestTimeout)
		defer cancel()
		ends := func(d arrival.Doubt) bool { return d.Ends(&notice) }
		if ctx.Err() != nil || slices.ContainsFunc(g.arrivals.Heard(time.Now(), []arrival.Tag{notice.Tag}), ends) {
			return
		}
		if g.logUnlessLogged(ctx, &notice) {
			g.withdrawNotice(notice)
		} else {
			g.backUpNotice(notice)
		}
	})
}

// logUnlessLogged reports whether a notice is in the log.
func (g *Gateway) logUnlessLogged(ctx context.Context, notice *arrival.Doubt) bool {
	now, err := g.barrier(ctx)
	if err != nil {
		return false
	}
	view, err := g.noticesOf(ctx, notice.Tag.ID, now)
	if err != nil || view.HasNotice(notice.Call, notice.After) {
		return err == nil
	}
	answer, err := g.Sequencer.Submit(ctx, noticeOp(notice.Tag.ID, &event.Notice{Call: notice.Call}), nil)
	return err == nil && answer.Status != sequencer.Shed
}

// noticesOf returns a session's view of position 0, which has no reads. Its notices are the latest all the same.
func (g *Gateway) noticesOf(ctx context.Context, session readgate.ID, atLeast readgate.Position) (*replica.View, error) {
	return g.Partitions.View(ctx, replica.ViewRequest{Session: session, AtLeast: atLeast, Fenced: true, OrPartial: true})
}

func noticeOp(session readgate.ID, notice *event.Notice) *sequencer.Op {
	return &sequencer.Op{Events: []event.Event{event.New(event.KindCancel, session, notice)}}
}

// call describes a request whose first byte came no earlier than a time.
func (g *Gateway) call(id event.CallID, arrived time.Time) event.Call {
	if id == 0 {
		return event.Call{}
	}
	return event.Call{ID: id, After: g.Sequencer.ReachedBy(orNow(arrived))}
}

// appendSenders adds the tags of some senders' unidentified notices, unless they are there.
func appendSenders(tags []arrival.Tag, senders []uint64) []arrival.Tag {
	for _, sender := range senders {
		if tag := arrival.NoticesFrom(sender); !slices.Contains(tags, tag) {
			tags = append(tags, tag)
		}
	}
	return tags
}
