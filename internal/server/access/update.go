package access

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/base/wanted"
	"readgate/internal/gateway"
)

// The table is written whole, as an operator writes a shard: on the condition that it is still at the
// version that was changed. So no rule that is meant for agents applies to it.
//
// Two such writes cannot both succeed. A node therefore has one under way at a time, with all the
// changes that have gathered meanwhile. But one that its client can call off has a write to itself, so that no other ends with it.

// Issue makes a token for a valid grant. The secret cannot be had again.
func (s *Store) Issue(ctx context.Context, grant Grant) (token Token, secret string, err error) {
	e, secret := newEntry(grant)
	// If its client has gone, nobody has the secret.
	if err := s.update(wanted.While(ctx, nil), func(d *draft) error {
		e.Epoch = d.Epochs.of(e.Holder)
		return d.issue(e, newSigner(secret))
	}); err != nil {
		return Token{}, "", err
	}
	s.outlastNoTable(ctx)
	return e.Token, secret, nil
}

// Revoke withdraws a token, and returns once no node honours it. That takes MaxTableAge if one is silent.
func (s *Store) Revoke(ctx context.Context, id string) error {
	err := s.update(ctx, func(d *draft) error { return d.revoke(id) })
	if err != nil && !errors.Is(err, ErrUnknownToken) { // which the repeat of a revocation gets
		return err
	}
	return cmp.Or(s.spread(ctx), err)
}

// Resume puts suspended tokens in force again. If one of the IDs is unknown, it changes nothing.
func (s *Store) Resume(ctx context.Context, ids []string) error {
	return s.update(ctx, func(d *draft) error { return d.resume(ids) })
}

// ResumeAll puts every suspended token in force again.
func (s *Store) ResumeAll(ctx context.Context) error { return s.update(ctx, (*draft).resumeAll) }

// ChangedAfter reports whether the table has been written after a position.
func ChangedAfter(ctx context.Context, s *Store, at readgate.Position) (bool, error) {
	doc, _, err := s.latestTable(ctx)
	return doc.Version > at, err
}

// A change is what one request wants done to the table.
type change struct {
	ctx   context.Context
	apply func(*draft) error
	lost  bool // its last write ended in errOutdated
	done  chan error
}

func (c *change) abandoned() bool { return c.ctx.Err() != nil }
func (c *change) hasLost() bool   { return c.lost }
func (c *change) goesAlone() bool { return wanted.MayEnd(c.ctx) }

// nextWrite splits some changes into those of the next write, which include the first, and the rest.
func nextWrite(all []*change) (now, later []*change) {
	for i, c := range all {
		if i == 0 || !all[0].goesAlone() && !c.goesAlone() {
			now = append(now, c)
		} else {
			later = append(later, c)
		}
	}
	return now, later
}

// The pause after a write is yieldWrites times as long as that took, up to maxYield.
const (
	yieldWrites = 8
	maxYield    = time.Second
)

// changes are those that wait for a node's next write.
type changes struct {
	mu      sync.Mutex
	waiting []*change
	writing bool // a goroutine is seeing to them

	// yieldUntil is that goroutine's own. A node that went from one write straight to the next would keep
	// the others from ever landing one. So after a write that has landed it pauses, for long enough that
	// a node which lost to it can fetch the table and write. One that has lost goes on at once.
	yieldUntil time.Time
}

// add reports whether the caller must start that goroutine.
func (q *changes) add(c *change) (start bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	start, q.writing, q.waiting = !q.writing, true, append(q.waiting, c)
	return start
}

// take returns those that were left over and those that wait. If there are none, the goroutine must end.
func (q *changes) take(left []*change) []*change {
	q.mu.Lock()
	defer q.mu.Unlock()
	all := slices.DeleteFunc(append(left, q.waiting...), (*change).abandoned)
	q.waiting, q.writing = nil, len(all) > 0
	return all
}

func (s *Store) update(ctx context.Context, apply func(*draft) error) error {
	c := &change{ctx: ctx, apply: apply, done: make(chan error, 1)}
	if s.changes.add(c) {
		go s.writeChanges()
	}
	select {
	case err := <-c.done:
		return err
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

// errOutdated says that a write has to be made again, on a newer copy of the table.
var errOutdated = errors.New("the copy of the table may be out of date")

func (s *Store) writeChanges() {
	var left []*change
	for all := s.changes.take(nil); len(all) > 0; all = s.changes.take(left) {
		now, later := nextWrite(all)
		ctx := now[len(now)-1].ctx // the last to come has the latest deadline
		if pause := time.Until(s.changes.yieldUntil); pause > 0 {
			wait.For(ctx, pause)
			left = all
			continue
		}
		began := time.Now()
		refusals, err := s.write(ctx, now, slices.ContainsFunc(now, (*change).hasLost))
		if left = later; err == nil {
			s.changes.yieldUntil = time.Now().Add(min(yieldWrites*time.Since(began), maxYield))
		}
		for _, c := range now {
			if c.lost = errors.Is(err, errOutdated) && refusals[c] == nil; c.lost {
				left = append(left, c)
			} else {
				c.done <- cmp.Or(refusals[c], err)
			}
		}
	}
}

// write applies changes to the node's copy of the table, or with fetch to a new one, and commits that.
//
// The node adopts what it writes. To fetch the table afterwards would not do: a node
// that is cut off just then would go on with the old one.
func (s *Store) write(ctx context.Context, all []*change, fetch bool) (refusals map[*change]error, err error) {
	began, listed := time.Now(), s.isListed()
	if fetch {
		if err := s.fetchFrom(ctx, began); err != nil {
			return nil, err
		}
	}
	base := s.cache.Load()
	content, d, refusals, err := base.with(all, s.Version == nil || s.Version() >= 10)
	switch {
	case err != nil:
		return nil, err
	case len(refusals) > 0 && !fetch:
		return nil, errOutdated
	case len(refusals) == len(all):
		return refusals, nil
	}
	writes := []readgate.Write{tableWrite(content)}
	writes[0].Condition = readgate.Unchanged(base.version, base.content != nil)
	var signers []*Signer
	keys := s.keyring.state().keys
	if d.signers != nil || d.reseals {
		old, err := s.signersOf(ctx, base.version)
		if err != nil {
			return nil, err
		}
		signers = d.signersAfter(old.all)
	}
	if signers != nil {
		writes = append(writes, signersWrite(encodeSigners(signers, s.keyFor(ctx, d, signers))))
	}
	by := firstToExpire(all, refusals)
	outcome, err := s.shards.Commit(ctx, gateway.CommitRequest{
		Session: readgate.TokensSession, Scope: readgate.ScopeCommit, Forced: true, Revokes: d.ended, Right: by, Writes: writes,
		HungUp: wanted.Ended(ctx),
	})
	if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && refusal.Code == readgate.PreconditionFailed {
		return nil, errOutdated
	} else if ok && refusal.Code == Unauthorized {
		clear(refusals)
		for _, c := range all {
			if GrantOf(c.ctx) == by {
				refusals[c] = refusal
			}
		}
		return refusals, errOutdated // for the others
	} else if err != nil {
		return nil, err
	}
	if signers != nil {
		s.signers.list.Store(&signerList{outcome.Position, keys, signers})
		s.file.keepSigners(writes[1].Content)
	}
	for i := range writes { // which are in the order of heldShards
		s.copies.held[i].keep(shardCopy{readgate.Document{Version: outcome.Position, Exists: true, Content: writes[i].Content}, outcome.Position})
	}
	return refusals, s.adopt(readgate.Document{Version: outcome.Position, Exists: true, Content: content}, outcome.Position, began, listed)
}

func tableWrite(content []byte) readgate.Write {
	return readgate.Write{Shard: tableShard, ContentType: "application/json", Content: content}
}

func signersWrite(content []byte) readgate.Write {
	return readgate.Write{Shard: readgate.SignersShard, ContentType: "application/octet-stream", Content: content}
}

// firstToExpire returns the right for a write of the changes that are not refused. While it lasts they all do,
// since the write lands only on the table that they were checked against.
func firstToExpire(all []*change, refusals map[*change]error) *Grant {
	first := new(Grant) // which cannot end
	for _, c := range all {
		if by := GrantOf(c.ctx); by != nil && refusals[c] == nil && !by.Expires.IsZero() && (first.Expires.IsZero() || by.Expires.Before(first.Expires)) {
			first = by
		}
	}
	return first
}

// with returns the table's content after some changes, its draft, and why it left out any of them.
func (s *snapshot) with(all []*change, keepsOrdered bool) (content []byte, d *draft, refusals map[*change]error, err error) {
	d, err = newDraft(s.content, s.version)
	if err != nil {
		return nil, nil, nil, err
	}
	refusals = map[*change]error{}
	for _, c := range all {
		var refusal error
		// The write lands only on this very table, so no token changes it after its own revocation.
		if by := GrantOf(c.ctx); by != nil && by.source.store != nil {
			refusal = by.refusalBy(s)
		}
		if refusal == nil {
			refusal = c.apply(d)
		}
		if refusal != nil {
			refusals[c] = refusal
		}
	}
	if d.orders && keepsOrdered {
		d.Ordered = thisVersion
	}
	content, err = d.encode()
	return content, d, refusals, err
}
