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

// keepAudiences notes those of the table's trusts, before any of them can end.
func (d *draft) keepAudiences() {
	for _, e := range d.Entries {
		if e.Trust == nil {
			continue
		}
		if a := (audience{e.Trust.Issuer, e.Trust.Audience}); !slices.Contains(d.Audiences, a) && d.makeRoomFor(a) == nil {
			d.Audiences = append(d.Audiences, a)
		}
	}
}

// isMeant goes by the issuer alone while that is trusted, since a client's next JWT may have other audiences than its last.
func (x *index) isMeant(jwt string) bool {
	if len(x.trusts)+len(x.audiences) == 0 {
		return false
	}
	claims := claimsOf(jwt)
	return slices.ContainsFunc(x.trusts, func(t *trusted) bool { return claims["iss"] == t.Trust.Issuer }) ||
		slices.ContainsFunc(x.audiences, func(a audience) bool { return claims["iss"] == a.Issuer && isFor(claims, a.Name) })
}

// MayBeMeant reports whether a secret that does not resemble ours is a JWT, of which only the table can tell.
func MayBeMeant(secret string) bool { return isJWT(secret) }

// KnownMeant reports whether such a JWT is meant for this cluster by the last copy of the table, and whether that settles it.
func KnownMeant(s *Store, jwt string, now time.Time) (meant, settled bool) {
	meant = s.jwts.get(jwt) != nil || s.lastCopy().isMeant(jwt)
	return meant, meant || s.cache.Load().age(now) < refreshAge
}

// Meant is KnownMeant by a table from after now.
func Meant(ctx context.Context, s *Store, jwt string, now time.Time) (bool, error) {
	err := s.refreshAtOnce(ctx, now)
	return s.cache.Load().isMeant(jwt), err
}
