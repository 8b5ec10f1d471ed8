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
		if err := parallel.Each(unasked, func(v *giver) error { return v.ask(ctx, g) }); err != nil {
			*all = nil
			return err
		}
	}
	view.KeepReserves(func(r *session.Counted) bool { return (*all)[r.Reserve.Giver].mayCount(r) })
	return nil
}

// ask holds a roll call, and then takes a view, since no node tells of what has reached the log. An earlier view has the senders to ask about.
func (v *giver) ask(ctx context.Context, g *Gateway) (err error) {
	last := slices.MaxFunc(v.fetches, func(a, b event.Served) int { return cmp.Compare(a.At, b.At) })
	if v.view, err = g.noticesOf(ctx, v.id, last.At); err != nil {
		return err
	}
	q := rollcall.Inquiry{Session: v.id, FirstByte: time.Now(), Tags: appendSenders([]arrival.Tag{{ID: v.id}}, v.view.Senders)}
	if v.found, err = g.roll.AskFor(ctx, &q); err == nil && v.found.Slow {
		err = g.roll.Trace(ctx, q, q.FirstByte, v.fetches, &v.found)
	}
	if err != nil {
		return err
	}
	now, err := g.barrier(ctx)
	if err == nil {
		v.view, err = g.noticesOf(ctx, v.id, now)
	}
	return err
}

// mayCount reports whether a read in reserve may count for its giver.
func (v *giver) mayCount(read *session.Counted) bool {
	r := read.Reserve
	cancels := func(n arrival.Doubt) bool { return isUnlogged(&n, &v.found, &v.view.View) && session.Undoes(n.Call, r) }
	drops := func(t rollcall.TakeBack) bool { return t.Receipt.Again != nil && t.Receipt.Again.First == r.Fetch.At }
	forgiven := v.view.Forgiven
	return v.view.MayHaveUndone(r) || v.view.Cutoff >= r.Fetch.At || // the session may have been forgotten, with its notices
		slices.ContainsFunc(v.found.Doubts, cancels) || slices.ContainsFunc(v.found.TakeBacks, drops) ||
		forgiven != nil && forgiven.Has(read.Subject) && (v.found.Missing || forgiven.From < v.found.Since)
}
