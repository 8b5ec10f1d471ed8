package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// A stream is the log as one set of sources has it: the members, or the holders of a group.
type stream struct {
	local   *Source
	group   cluster.GroupID // 0 for the members
	decoded *decoded        // nil unless its feed Decodes

	// ahead is what has come in answer to request, and has not been used.
	request Request
	ahead   Stretch

	// reached is the log time that its last stretch brought it to, or 0 if more had committed.
	reached time.Duration
	// current is set if a group is being asked for a new entry. An old one comes with many more, which take a holder long to join.
	current  bool
	failed   string // the last source to fail
	failedAt time.Time
	// patience is the least that a source has before the next is asked too. It is 0 unless stretches
	// have been slow to arrive. Asking twice would then only take the link from the first answer.
	patience time.Duration
	// trip is how long a stretch that was owed has lately taken to come, from the quickest source that was asked.
	trip    time.Duration
	asked   pulls
	lacking []string // the holders that have answered request with ErrLacking

	pace   pace    // set if it subscribes
	pushed *pushed // set while it is subscribed
}

// ready reports whether the stream has the first entry that a request asks for. It does not wait.
func (s *stream) ready(r Request) bool {
	if r.Group = s.group; r != s.request {
		if !s.request.leadsTo(r) {
			s.ahead = Stretch{}
		}
		s.asked.forget(s.local.RPC)
		s.request, s.lacking = r, nil
	}
	for !s.ahead.dropThrough(r.After) {
		if s.pushed == nil || len(s.pushed.pushes) == 0 || !s.accept(<-s.pushed.pushes) {
			return false
		}
	}
	return true
}

// fill tries once to make the stream ready for a request: from this node's own log if that keeps up, and else from another node.
func (s *stream) fill(ctx context.Context, r Request) error {
	if s.ready(r) {
		return nil
	}
	var ownErr error
	if p := s.local; s.group == 0 && (p.Voting() || p.Committed.Get() > r.After) {
		var stretch *Stretch
		s.decoded.reset()
		if stretch, ownErr = p.read(ctx, &s.request, s.fillIn); ownErr == nil {
			s.ahead = *stretch
			return nil
		}
	}
	for s.pushed != nil {
		if s.accept(s.awaitPush(ctx)) && s.ready(r) {
			return nil
		}
	}
	err := s.pull(ctx)
	if errors.Is(err, errNoSource) && errors.Is(ownErr, ErrCut) {
		return ErrCut
	}
	return err
}

// fillIn gives an entry of the node's own log the events of all partitions, which saves sorting them.
func (s *stream) fillIn(e *Entry, data []byte, r *Request) error {
	if done, err := s.decoded.fillIn(e, data); done {
		return err
	}
	o, err := s.local.outlineOf(data, false)
	if err != nil {
		return err
	}
	e.Batch = o.batch
	return s.local.addParts(e, o.rest, r)
}

// receive takes a stretch from another node.
func (s *stream) receive(stretch *Stretch) {
	if s.ahead = *stretch; !s.request.arrears {
		s.reached = stretch.reaches()
	}
}

// take hands over the first few entries.
func (s *stream) take(entries int) *Stretch {
	all := s.ahead
	if s.ahead.Entries = all.Entries[entries:]; entries == len(all.Entries) {
		s.ahead.Entries = nil // or it would keep them in memory
	}
	s.asked.forget(s.local.RPC)
	s.request.After = all.Entries[entries-1].Index
	return &Stretch{all.Entries[:entries:entries], all.More || entries < len(all.Entries)}
}

// complete gives a part its events, if they have come. It is of the first entry that a request asks for.
func (s *stream) complete(r Request, want *Part) bool {
	if !s.ready(r) {
		return false
	}
	parts := s.ahead.Entries[0].Parts
	for i := range parts {
		if got, want := &parts[i].Bundle, &want.Bundle; got.Name == nil || *got.Name != *want.Name || got.After != want.After || got.Through != want.Through {
			continue
		}
		want.Events = parts[i].Events
		return true
	}
	s.ahead = Stretch{} // one of the two is from a history that the cluster has lost
	s.passOver(cmp.Or(s.sources()...))
	return false
}

// owed reports whether more is known to have committed than the stream has had, while it was keeping up.
func (s *stream) owed() bool {
	return s.current || s.reached != 0 && s.local.Directory.Stamp().Time > s.reached
}

// reaches returns the log time of the stretch's end, or 0 if its source had more.
func (s *Stretch) reaches() time.Duration {
	for _, e := range slices.Backward(s.Entries) {
		if len(e.Batch) > 0 && !s.More {
			return event.Open(e.Batch).Header.Time
		}
	}
	return 0
}
