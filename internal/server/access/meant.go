package access

// A node that needs no token ignores what agents send for other services. But a JWT that any node would give a holder
// must get that holder, or a refusal, at all of them. Taken for no token, it would lead its agent to a second session.

import (
	"context"
	"slices"
	"time"
)

// An audience is whom one issuer's JWTs are for.
type audience struct {
	Issuer string `json:"issuer"`
	Name   string `json:"name"`
}

// issueTrust is issue for a trust of version 10, whose audience stays when it has ended.
func (d *draft) issueTrust(e entry) error {
	a := audience{e.Trust.Issuer, e.Trust.Audience}
	if slices.Contains(d.Audiences, a) {
		return d.issue(e)
	}
	if err := d.makeRoomFor(a); err != nil {
		return err
	}
	err := d.issue(e)
	if err == nil {
		d.Audiences = append(d.Audiences, a)
	}
	return err
}

// isMeant goes by the issuer alone while that is trusted, since a client's next JWT may have other audiences than its last.
// Release 9 ignored its trusts' JWTs here. To heed those would move the agents that are running to other sessions.
func (x *index) isMeant(jwt string) bool {
	if len(x.audiences) == 0 {
		return false
	}
	claims := claimsOf(jwt)
	isTrusted := slices.ContainsFunc(x.trusts, func(t *trusted) bool { return claims["iss"] == t.Trust.Issuer })
	return slices.ContainsFunc(x.audiences, func(a audience) bool { return claims["iss"] == a.Issuer && (isTrusted || isFor(claims, a.Name)) })
}

// MayBeMeant reports whether a secret that does not resemble ours is a JWT, of which only the table can tell.
func MayBeMeant(secret string) bool { return isJWT(secret) }

// KnownMeant reports whether such a JWT is meant for this cluster by the last copy of the table, and whether that settles it.
func KnownMeant(s *Store, jwt string, now time.Time) (meant, settled bool) {
	meant = s.lastCopy().isMeant(jwt)
	return meant, meant || s.cache.Load().age(now) < refreshAge
}

// Meant is KnownMeant by a table from after now.
func Meant(ctx context.Context, s *Store, jwt string, now time.Time) (bool, error) {
	err := s.refreshAtOnce(ctx, now)
	return s.cache.Load().isMeant(jwt), err
}
