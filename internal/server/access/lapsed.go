package access

// A token ends, and its holder goes on with another. So the node must still know whose a request was that it refuses
// for its token: that may be a commit's first copy, the start of a stream, a cancellation, or an agent's only sign of life.

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/recent"
)

// rememberRevokedFor is how long an agent may take to learn by a 401 that its token has been replaced.
const rememberRevokedFor = time.Hour

// former is what the node's copy of the table has lately lost.
type former struct {
	mu     sync.Mutex
	tokens recent.Map[digest, formerToken]
	// trusts is an index of the trusts as they were before their last change, of which the node learnt at trustsUntil.
	trusts      index
	trustsUntil time.Time
}

// A formerToken was listed in a copy that the node could trust until some time, and not in one that it had at another.
type formerToken struct {
	grant                  *Grant
	trustedUntil, missedAt time.Time
}

// note comes before a copy is replaced by one of a later version.
func (f *former) note(old *snapshot, next *index) {
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	for sum, grant := range old.grants {
		if next.listed(sum) == nil {
			f.tokens.Put(sum, formerToken{new(*grant), old.asOf.Add(MaxTableAge), now})
		}
	}
	if old.trustsSum != next.trustsSum {
		f.trusts, f.trustsUntil = index{trusts: old.trusts}, now
	}
}

// Lapsed returns the grant of a token that has expired, is suspended, was lately revoked, or is a JWT that lacks a role.
// That includes a JWT whose key has been withdrawn since its request arrived. Otherwise it returns nil. The result says whose the token is, and must be used to allow nothing. signer is nil, or stands for the secret.
//
// mayBeRevoked is set if the token's revocation may have been acknowledged by the time that the request arrived.
func Lapsed(ctx context.Context, s *Store, secret string, signer *Signer, arrived time.Time) (_ *Grant, mayBeRevoked bool) {
	table, sum, bearer := s.lastCopy(), digestOf(secret), ""
	if signer != nil {
		sum = signer.token
	} else if s.jwts.takes(secret) {
		t := table.signedFor(ctx, secret)
		if t == nil {
			t = s.former.trustsAt(arrived).signedFor(ctx, secret)
		}
		if t == nil {
			return nil, false
		}
		sum, bearer = digest(t.SHA256), bearerIn(claimsOf(secret))
	}
	grant := table.listed(sum)
	if grant == nil {
		grant, mayBeRevoked = s.former.tokenAt(sum, arrived)
	}
	if grant != nil {
		grant = new(*grant)
		grant.bearer = bearer
	}
	return grant, mayBeRevoked
}

func (f *former) trustsAt(at time.Time) *index {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at.Before(f.trustsUntil) {
		return new(f.trusts)
	}
	return new(index)
}

func (f *former) tokenAt(sum digest, at time.Time) (_ *Grant, mayBeRevoked bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t, found := f.tokens.Get(sum); found && at.Sub(t.missedAt) < rememberRevokedFor {
		return t.grant, !at.Before(t.trustedUntil) || !at.Before(t.missedAt)
	}
	return nil, false
}

func (x *index) listed(sum digest) *Grant { return cmp.Or(x.grants[sum], x.suspended[sum]) }

// signedFor returns a trust of the one holder that a JWT's client can have, whatever its roles and audiences are just now.
// Its issuer must have signed it, and it may have been expired for as long as an issued token stays listed.
func (x *index) signedFor(ctx context.Context, jwt string) *trusted {
	claims, now := claimsOf(jwt), time.Now()
	stated, _ := claims["exp"].(json.Number)
	seconds, _ := stated.Float64()
	at := now.Add(-min(max(0, now.Sub(time.Unix(int64(seconds)-1, 0))), expiredRetention))
	for _, t := range slices.Backward(x.trusts) {
		if t.Trust.matchesBy(claims, isLasting) {
			if _, err := t.verify(ctx, jwt, at); err == nil {
				return t
			}
		}
	}
	return nil
}
