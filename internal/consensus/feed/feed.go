// Package feed brings the committed log to a node's replicas. A member reads its own copy.
// Any other node asks a member for the events of its partitions, and is pushed them once it
// has caught up. Only committed entries are ever served, so any source is as good as another.
//
// An entry may name bundles that groups have stored. The node then follows one holder of each group in the same way,
// and merges the streams. Its invariants are:
//
//  1. An entry leaves the feed whole or not at all. A replica that had applied some of it would answer as of
//     a position whose reads it lacks, and the leader would vouch for that view.
//  2. Only the log says which bundles an entry has. A holder's part counts if it names the same bundle at the same positions.
//     So a holder's silence about a bundle is never taken to mean that it had no events.
//
// Reading is in feed.go (the merge), stream.go, pull.go and push.go. Serving is in source.go, and for a group in package holder.
package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
)

// What a source answers in place of a stretch.
const (
	ErrCut        rpc.Error = "the log has been cut beyond that index"
	ErrNothingNew rpc.Error = "nothing new has committed"
	ErrLacking    rpc.Error = "the holder lacks a bundle of that entry"
)

const (
	errNoSource rpc.Error = "no other source is up"
	errBusy     rpc.Error = "the member is busy with other nodes that are far behind"
	errPartial  rpc.Error = "the next entry lacks a part"
)

// retryAfter lies between two tries to reach the members.
const retryAfter = 2 * time.Millisecond

// A Feed follows the committed log. It is for use by one goroutine.
type Feed struct {
	local *Source
	pace  pace // set if it subscribes
	// leisurely is set if its reader calls Source.Hurry whenever it is waited for.
	leisurely bool
	log       *stream
	groups    []*stream
}

// A pace returns the least time between a subscription's pushes, and its leisure.
type pace func() (every, leisure time.Duration)

// Feed returns a new feed.
func (p *Source) Feed() *Feed { return p.PushedFeed(nil) }

// PushedFeed returns a feed that is sent new entries about once in each of the node's ticks. It must be read until the node stops.
// Its streams share that allowance, or the sources' packets would grow with both the nodes and the groups.
func (p *Source) PushedFeed(tick func() time.Duration) *Feed {
	f := &Feed{local: p}
	if tick != nil {
		f.pace = func() (every, leisure time.Duration) {
			if f.leisurely && tick() > 0 {
				leisure = timing.FeedLeisure
			}
			return pushEvery(tick(), len(f.groups)), leisure
		}
	}
	f.log = &stream{local: p, pace: f.pace}
	return f
}

// AtLeisure lets a busy node's feed be pushed to less often. Whoever waits for its reader must then call Source.Hurry.
func (f *Feed) AtLeisure() { f.leisurely = true }

// Decodes lets the feed give the events of the node's own log as Entry.Events, which saves encoding them and decoding them again.
func (f *Feed) Decodes() { f.log.decoded = new(decoded) }

// Next waits for entries after an index. They hold at least the events of the
// given partitions, each partition's in order. It fails only with ErrCut, or
// when ctx ends.
func (f *Feed) Next(ctx context.Context, after uint64, partitions *cluster.PartitionSet) (*Stretch, error) {
	var held holdup
	defer f.rest(&held)
	for {
		stretch, err := f.try(ctx, Request{After: after, Partitions: *partitions})
		pause := retryAfter
		switch {
		case err == nil, errors.Is(err, ErrCut):
			return stretch, err
		case errors.Is(err, errPartial):
			f.noteHoldup(&held)
			pause = held.nextPause()
		}
		if !wait.For(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}

// Rulings tries once for entries after an index, with only their headers and the rulings on some groups' bundles.
func (f *Feed) Rulings(ctx context.Context, after uint64, groups ...cluster.GroupID) (*Stretch, error) {
	if err := f.log.fill(ctx, Request{After: after, rulings: filterOf(groups...)}); err != nil {
		if f.pace == nil { // there may be no next try
			f.log.asked.forget(f.local.RPC)
		}
		return nil, err
	}
	return f.log.take(len(f.log.ahead.Entries)), nil
}

// try returns as many entries as are whole. It waits only for the parts of the first.
func (f *Feed) try(ctx context.Context, r Request) (*Stretch, error) {
	if err := f.log.fill(ctx, r); err != nil {
		return nil, err
	}
	entries, whole := f.log.ahead.Entries, 0
	if len(entries[0].Parts) > 0 && errors.Is(f.fillGroups(ctx, r, &entries[0]), ErrCut) {
		return nil, ErrCut
	}
	for whole < len(entries) && f.merge(r, &entries[whole]) {
		whole++
	}
	if whole == 0 {
		return nil, errPartial
	}
	return f.log.take(whole), nil
}

// fillGroups asks all the groups that an entry names for it, at the same time.
func (f *Feed) fillGroups(ctx context.Context, r Request, e *Entry) error {
	var behind []*stream
	for i := range e.Parts {
		if name := e.Parts[i].Bundle.Name; name != nil {
			if s := f.streamOf(name.Group); !s.ready(r) && !slices.Contains(behind, s) {
				behind, s.current = append(behind, s), f.local.Directory.Stamp().Time-event.Open(e.Batch).Header.Time < timing.LagAllowed
			}
		}
	}
	var filling sync.WaitGroup
	errs := make([]error, len(behind))
	for i, s := range behind {
		if fill := func() { errs[i] = s.fill(ctx, r) }; i < len(behind)-1 {
			filling.Go(fill)
		} else {
			fill()
		}
	}
	filling.Wait()
	return errors.Join(errs...)
}

// streamOf starts a group's stream if need be. It then ends those of groups that have gone.
func (f *Feed) streamOf(group cluster.GroupID) *stream {
	for _, s := range f.groups {
		if s.group == group {
			return s
		}
	}
	f.groups = slices.DeleteFunc(f.groups, func(s *stream) bool {
		// One that has just been asked is of a group that this node's map has yet to show.
		gone := s.request.After != 0 && s.request.After < f.log.request.After && len(s.local.Holders(s.group)) == 0
		if gone {
			s.unsubscribe()
		}
		return gone
	})
	f.groups = append(f.groups, &stream{local: f.local, pace: f.pace, group: group})
	return f.groups[len(f.groups)-1]
}

// merge adds an entry's parts to its batch, if they have all come.
func (f *Feed) merge(r Request, e *Entry) bool {
	if len(e.Parts) == 0 {
		return true
	}
	r.After = e.Index - 1
	for i := range e.Parts {
		if p := &e.Parts[i]; p.Bundle.Name != nil {
			//sim:plant entry-applied-in-part false
			if !f.streamOf(p.Bundle.Name.Group).complete(r, p) {
				return false
			}
		}
	}
	//sim:probe entry merged from parts
	batch := append(make([]byte, 0, e.bytes()), e.Batch...)
	for i := range e.Parts {
		batch = append(batch, e.Parts[i].Events...)
	}
	e.Batch, e.Parts = batch, nil
	return true
}

// rest forgets the feed's open calls, and clears what it has reported as Unreached. Each Next ends
// with it, since there may be no further one.
func (f *Feed) rest(held *holdup) {
	f.log.asked.forget(f.local.RPC)
	for _, s := range f.groups {
		s.asked.forget(f.local.RPC)
	}
	if held.shown != nil {
		f.local.unreached.CompareAndSwap(held.shown, nil)
	}
}
