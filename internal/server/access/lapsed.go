package access

// A token ends, and its holder goes on with another. So the node must still know whose a request was that it refuses
// for its token: that may be a commit's first copy, the start of a stream, a cancellation, or an agent's only sign of life.

import (
	"cmp"
	"context"
	"encoding/json"
	"time"
)

// A Past is the table as a node knew it at some moment. The zero value has no tokens.
type Past struct{ table *snapshot }

// Present returns the table as the node knows it now.
func Present(s *Store) Past { return Past{s.lastCopy()} }

// Lapsed returns the grant of a token that has expired or is suspended, or of a JWT whose key has been withdrawn since a past moment.
// For one that is unknown or revoked it returns nil. The result says whose the token is, and must be used to allow nothing. signer is nil, or stands for the secret.
func Lapsed(ctx context.Context, s *Store, secret string, signer *Signer, since Past) *Grant {
	table := s.lastCopy()
	switch {
	case signer != nil:
		return table.listed(signer.token)
	case !s.jwts.takes(secret):
		return table.listed(digestOf(secret))
	}
	t := table.signedFor(ctx, secret)
	if t == nil && since.table != nil {
		t = since.table.signedFor(ctx, secret)
	}
	if t == nil || table.listed(digest(t.SHA256)) == nil {
		return nil
	}
	grant := t.Grant
	grant.bearer = bearerIn(claimsOf(secret))
	return &grant
}

func (x *index) listed(sum digest) *Grant { return cmp.Or(x.grants[sum], x.suspended[sum]) }

// signedFor returns the trust of a JWT that its issuer has signed, until that has been expired for as long as an issued token stays listed.
func (x *index) signedFor(ctx context.Context, jwt string) *trusted {
	claims, now := claimsOf(jwt), time.Now()
	stated, _ := claims["exp"].(json.Number)
	seconds, _ := stated.Float64()
	at := now.Add(-min(max(0, now.Sub(time.Unix(int64(seconds)-1, 0))), expiredRetention))
	t, err := x.trustFor(claims, at)
	if err != nil {
		return nil
	}
	if _, err := t.verify(ctx, jwt, at); err != nil {
		return nil
	}
	return t
}
