package access

import (
	"context"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
)

// Operators need a node's metrics most when the cluster has no quorum, and the table of tokens
// cannot be fetched then. So a node keeps its last copy fresh, and in a file for its next start.
// That copy may have a token that has since been revoked, so only LastKnown allows anything by it.

// maxWatchedAge is the age up to which LastKnown trusts a copy. A node's first admin token works for longer outages.
const maxWatchedAge = 2 * time.Hour

// LastKnown is Authenticate for requests that only watch the node. After a short wait
// for the table it trusts the last copy, unless that is older than maxWatchedAge.
func (s *Store) LastKnown(ctx context.Context, secret string, now time.Time) (*Grant, error) {
	sum := digestOf(secret)
	if last := s.lastCopy(); last.grants[sum] == nil || now.Sub(last.asOf) > maxWatchedAge {
		return s.Authenticate(ctx, secret, now)
	}
	if now.Sub(s.cache.Load().asOf) >= refreshAge {
		ctx, cancel := briefly(ctx, 2*refreshTimeout)
		defer cancel()
		_ = s.refresh(ctx, now)
	}
	return s.lastCopy().lookUp(sum, now)
}

// WasIssued reports whether a secret is in the last copy, however old. That allows nothing.
func (s *Store) WasIssued(secret string) bool {
	return s.lastCopy().grants[digestOf(secret)] != nil || s.jwts.get(secret) != nil
}

// lastCopy returns the table as last fetched, or as last saved if it has not been fetched since the start.
func (s *Store) lastCopy() *snapshot {
	cached, saved := s.cache.Load(), s.saved.Load()
	if cached.asOf.IsZero() && saved != nil {
		return saved
	}
	return cached
}

// Follow keeps the copy of the table fresh until ctx ends, even if no request uses it. It is for a node that needs tokens.
func (s *Store) Follow(ctx context.Context) {
	if s.peers != nil {
		s.peers.OnLacksTokens(func() bool {
			return s.copies.held[heldTable].stranded.Load() && s.cache.Load().age(time.Now()) >= MaxTableAge
		})
	}
	follow(ctx, s)
}

func follow(ctx context.Context, s *Store) {
	var issuers sync.WaitGroup
	defer issuers.Wait()
	issuers.Go(func() { s.jwts.followIssuers(ctx) })
	var traded readgate.Position // a version of the table whose signers the node has the key for
	for {
		began := time.Now()
		attempt, cancel := context.WithTimeout(ctx, MaxTableAge)
		_ = s.refresh(attempt, began.Add(-refreshAge/2))
		if version := s.cache.Load().version; version != traded && attempt.Err() == nil && s.tradeKeys(attempt) {
			traded = version
		}
		cancel()
		_ = s.save() // it is tried again in a second
		s.mend(ctx)
		select {
		case <-ctx.Done():
			_ = s.save()
			return
		case <-time.After(refreshAge - time.Since(began)):
		}
	}
}

// FollowOnceUsed is Follow for a node that needs no tokens. It fetches nothing until the node has met a table.
// A request that has to fetch the table itself waits a round before its work, and perhaps another after it.
func (s *Store) FollowOnceUsed(ctx context.Context) {
	for s.cache.Load().version == 0 && s.saved.Load() == nil {
		if !wait.For(ctx, refreshAge) {
			_ = s.save()
			return
		}
	}
	follow(ctx, s)
}
