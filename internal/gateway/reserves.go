package gateway

// A fork or a join copies some reads in reserve: each counts only if its giver has since cancelled or dropped the fetch that had
// replaced it. Package session has the rule. This file asks the givers, as a commit of theirs would ask about its own session.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
	"readgate/internal/replica"
)

// A giver is what is known of a session whose reads another holds in reserve.
type giver struct {
	id      readgate.ID
	fetches []event.Served
	view    *replica.View // which has no reads
	asking  *rollcall.Asking
	found   rollcall.Findings
}

// givers are those that one request has asked.
type givers map[readgate.ID]*giver

// weigh takes out of a view the reads in reserve that do not count. It asks each giver once.
func (all *givers) weigh(ctx context.Context, g *Gateway, view *session.View, beforeWaiting func()) error {
	reserves := view.Reserves()
	if reserves == nil {
		return nil
	} else if *all == nil {
		*all = givers{}
	}
	var unasked []*giver
	for _, r := range reserves {
		v := (*all)[r.Giver]
		if v == nil {
			v = &giver{id: r.Giver}
			(*all)[r.Giver], unasked = v, append(unasked, v)
		}
		v.fetches = append(v.fetches, r.Fetch)
	}
	if unasked != nil {
		//sim:probe givers asked about reserves
		beforeWaiting()
		if err := askGivers(ctx, g, unasked); err != nil {
			*all = nil
			return err
		}
	}
	view.KeepReserves(func(r *session.Counted) bool { return (*all)[r.Reserve.Giver].mayCount(r) })
	return nil
}

// askGivers holds a roll call, and then takes their views, since no node tells of what has reached the log. Earlier views have the
// senders to ask about. A parent may have joined thousands, so all of them share each round.
func askGivers(ctx context.Context, g *Gateway, all []*giver) error {
	look := func(atLeast func(*giver) readgate.Position) error {
		return parallel.Each(all, func(v *giver) (err error) {
			v.view, err = g.noticesOf(ctx, v.id, atLeast(v))
			return err
		})
	}
	if err := look((*giver).lastFetch); err != nil {
		return err
	}
	now, inquiries := time.Now(), make([]rollcall.Inquiry, len(all))
	for i, v := range all {
		inquiries[i] = rollcall.Inquiry{Session: v.id, FirstByte: now, Tags: appendSenders([]arrival.Tag{{ID: v.id}}, v.view.Senders), Insists: true}
	}
	for i, asking := range g.roll.BeginAll(inquiries) {
		all[i].asking = asking
	}
	if err := parallel.Each(all, func(v *giver) error { return v.hearOut(ctx, g.roll) }); err != nil {
		return err
	}
	reached, err := g.barrier(ctx)
	if err != nil {
		return err
	}
	return look(func(*giver) readgate.Position { return reached })
}

func (v *giver) lastFetch() readgate.Position {
	return slices.MaxFunc(v.fetches, func(a, b event.Served) int { return cmp.Compare(a.At, b.At) }).At
}

func (v *giver) hearOut(ctx context.Context, roll *rollcall.Roll) (err error) {
	if v.found, err = roll.Finish(ctx, v.asking, func() {}); err != nil || !v.found.Slow {
		return err
	}
	return roll.Trace(ctx, v.asking.Inquiry, v.asking.FirstByte, v.fetches, &v.found)
}

// mayCount reports whether a read in reserve may count for its giver.
func (v *giver) mayCount(read *session.Counted) bool {
	r := read.Reserve
	cancels := func(n arrival.Doubt) bool { return isUnlogged(&n, &v.found, &v.view.View) && session.Undoes(n.Call, r) }
	drops := func(t rollcall.TakeBack) bool { return t.Receipt.Again != nil && t.Receipt.Again.First == r.Fetch.At }
	forgiven := v.view.Forgiven
	return v.view.MayHaveUndone(r) || v.view.Cutoff >= r.Fetch.At || // the session may have been forgotten, with its notices
		slices.ContainsFunc(v.found.Doubts, cancels) || slices.ContainsFunc(v.found.TakeBacks, drops) ||
		forgiven != nil && forgiven.HasBesidesReserves(read.Subject, v.id) && (v.found.Missing || forgiven.From < v.found.Since)
}
