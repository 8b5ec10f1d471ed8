package access

import (
	"context"
	"time"

	"readgate"
)

// A node reads its first admin token from a file, so that an operator can found, watch and vouch for a
// cluster that has no quorum. The node therefore admits that token without fetching the table.
//
// The table lists the first tokens that have been retired. A node may not know of that yet, for example one that has just
// joined from an old cluster.secret. So the grant is checked like any other before a shard is shown or a change is ordered.

// firstHolder is that token's. It is always in epoch 0, and goes on as an operator's when that is retired.
const firstHolder = "admin"

func (s *Store) setFirst(secret string) {
	s.first.Store(&Grant{Holder: firstHolder, Admin: true, source: source{s, digestOf(secret)}})
	s.signers.first.Store(newSigner(secret))
	s.keyring.setOwn(sealingKeyOf(secret))
	s.firstBytes.Store(int64(len(secret)))
}

// ReplaceFirst has the node honour another first admin token in place of its own, if it has one.
func (s *Store) ReplaceFirst(secret string) {
	if s.first.Load() != nil && s.firstOf(digestOf(secret)) == nil {
		s.setFirst(secret)
		_ = s.keyring.save() // peers have the old key too, and so does the token's retirement
	}
}

// HadFirst names the node's earlier first admin tokens. They allow nothing, but its directory may be
// from their time, and so be sealed under one. Call it before KeepIn.
func (s *Store) HadFirst(secrets []string) {
	for _, secret := range secrets {
		s.keyring.add(sealingKeyOf(secret))
	}
}

// firstOf returns the grant of the first admin token if that has a digest, or else nil.
func (s *Store) firstOf(sum digest) *Grant {
	if first := s.first.Load(); first != nil && first.source.sum == sum {
		return first
	}
	return nil
}

// IsFirst reports whether the grant is that of the node's first admin token.
func (g *Grant) IsFirst() bool { return g.source.store != nil && g == g.source.store.first.Load() }

// endedIn returns why a copy of the table does not honour the grant's token, or nil if it does.
func (g *Grant) endedIn(table *snapshot, now time.Time) error {
	if g.IsFirst() && !table.retired[g.source.sum] {
		return nil
	}
	if g.Expired(now) { // a JWT may end before its trust
		return ErrExpiredToken
	}
	_, err := table.lookUp(g.source.sum, now)
	return err
}

var (
	errRetiresItself = &readgate.Refusal{
		Code:   readgate.PreconditionFailed,
		Detail: "A token cannot retire itself, or no admin might be left: give the nodes a new admin token, and send this request with that.",
	}
	errRetiresIssued = &readgate.Refusal{
		Code:   readgate.PreconditionFailed,
		Detail: "That token was issued, and so was not retired: revoke it by its ID.",
	}
)

// Retire withdraws a first admin token for good, also from the nodes that are given it later.
func (s *Store) Retire(ctx context.Context, secret string) error {
	sum := digestOf(secret)
	if by := GrantOf(ctx); by != nil && by.source.sum == sum {
		return errRetiresItself
	}
	s.keyring.add(sealingKeyOf(secret)) // if every node has restarted with another token, none has it
	if err := s.update(ctx, func(d *draft) error { return d.retire(sum) }); err != nil {
		return err
	}
	return s.spread(ctx)
}
