package access

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"readgate"
	"readgate/internal/base/recent"
)

// A BadJWT says in a clause why a JWT is refused.
type BadJWT string

func (b BadJWT) Error() string { return string(b) }

// isJWT reports whether a secret has the form of one. Every JSON object with a name in it begins so in base64.
func isJWT(secret string) bool {
	return (strings.HasPrefix(secret, "ey") || strings.HasPrefix(secret, "ew")) && strings.Count(secret, ".") == 2
}

// jwtsIn returns the parts of a name that have a JWT's form.
func jwtsIn(name string) []string {
	const signatureBytes = 86 // the shortest, in base64
	if len(name) < signatureBytes || !strings.Contains(name, ".e") {
		return nil
	}
	return jwtForm.FindAllString(name, -1)
}

// isTrusted reports whether some trust is for what a JWT says.
func (x *index) isTrusted(jwt string) bool {
	claims := claimsOf(jwt)
	return slices.ContainsFunc(x.trusts, func(t *trusted) bool { return t.Trust.matches(claims) })
}

// claimsOf returns what a JWT says, which may be forged, or nil if that is no JSON object.
func claimsOf(jwt string) (claims map[string]any) {
	d := json.NewDecoder(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(strings.Split(jwt, ".")[1])))
	if d.UseNumber(); d.Decode(&claims) != nil {
		return nil
	}
	return claims
}

func bearerIn(claims map[string]any) string {
	return fmt.Sprintf("%q %q", claims["iss"], claims["sub"])
}

// Bearer returns a text that is the same for all of one client's tokens, as far as that can be told without checking them.
// A JWT is replaced every few minutes, so a commit and its retry may have different ones.
func (s *Store) Bearer(secret string) string {
	if !s.jwts.takes(secret) {
		return secret
	}
	if c := s.jwts.get(secret); c != nil {
		return c.grant.bearer
	}
	return bearerIn(claimsOf(secret))
}

// Bearer is Store.Bearer for the secret that has the grant.
func (g *Grant) Bearer(secret string) string { return cmp.Or(g.bearer, secret) }

// A trusted is an entry that has a Trust, ready for use.
type trusted struct {
	entry
	keys jose.JSONWebKeySet

	// Anybody can have a signature checked. So they are checked one at a time, and a wrong one only once.
	checking lanes
	mu       sync.Mutex
	unsigned recent.Map[jwtKey, struct{}]
}

var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

var errUnknownKey = BadJWT("is not signed by a key of its issuer")

// signedBy is an oidc.KeySet that notes whether it has failed.
type signedBy struct {
	oidc.StaticKeySet
	failed bool
}

func (s *signedBy) VerifySignature(ctx context.Context, jwt string) (payload []byte, err error) {
	payload, err = s.StaticKeySet.VerifySignature(ctx, jwt)
	s.failed = err != nil
	return payload, err
}

// verify checks a JWT's signature and times, and returns when it expires. Its audience is for Trust.matches to check.
func (t *trusted) verify(ctx context.Context, jwt string, now time.Time) (expires time.Time, err error) {
	key := keyOf(jwt)
	if t.isUnsigned(key) {
		return time.Time{}, errUnknownKey
	}
	err = t.checking.within(ctx, "", func() (found bool, err error) {
		if t.isUnsigned(key) {
			return false, errUnknownKey
		}
		if expires, err = t.verifyNow(ctx, jwt, now); errors.Is(err, errUnknownKey) {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.unsigned.Put(key, struct{}{})
		}
		return err == nil, err
	})
	return expires, err
}

func (t *trusted) isUnsigned(key jwtKey) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, is := t.unsigned.Get(key)
	return is
}

func (t *trusted) verifyNow(ctx context.Context, jwt string, now time.Time) (time.Time, error) {
	var keys signedBy
	for _, key := range t.keys.Keys {
		keys.PublicKeys = append(keys.PublicKeys, key.Key)
	}
	config := oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: algorithms, Now: func() time.Time { return now }}
	token, err := oidc.NewVerifier(t.Trust.Issuer, &keys, &config).Verify(ctx, jwt)
	switch expired, is := errors.AsType[*oidc.TokenExpiredError](err); {
	case keys.failed:
		return time.Time{}, errUnknownKey
	case is && expired.Expiry.IsZero():
		return time.Time{}, BadJWT("has no expiry")
	case is:
		return time.Time{}, BadJWT("has expired")
	case err != nil:
		return time.Time{}, BadJWT(fmt.Sprintf("cannot be used (%.200s)", strings.TrimPrefix(err.Error(), "oidc: ")))
	}
	return token.Expiry, nil
}

// trustFor returns the latest trust that is for some claims, preferring one that is in force.
func (x *index) trustFor(claims map[string]any, now time.Time) (*trusted, error) {
	matching := slices.DeleteFunc(slices.Clone(x.trusts), func(t *trusted) bool { return !t.Trust.matches(claims) })
	if len(matching) == 0 {
		shown := func(name string) []byte {
			text, _ := json.Marshal(claims[name])
			return text
		}
		return nil, BadJWT(fmt.Sprintf("has an issuer, an audience or claims that are not trusted (iss %.200s, aud %.200s, sub %.200s)", shown("iss"), shown("aud"), shown("sub")))
	}
	found := matching[0]
	// To choose would move a session, without its reads, when the chosen trust ends or a claim changes. Only trusts from release 9 can fit two.
	if slices.ContainsFunc(x.trusts, func(t *trusted) bool { return !t.sharesSessions(&found.Grant) && t.Trust.matchesBy(claims, isLasting) }) {
		return nil, BadJWT("is from a client that is trusted for two holders or sessions")
	}
	for _, t := range matching {
		if _, err := x.lookUp(digest(t.SHA256), now); err == nil {
			found = t
		}
	}
	return found, nil
}

// A checked is what has been found of a JWT, and holds while the trusts stay the same.
type checked struct {
	grant  Grant // that of its trust, until the JWT expires
	trusts digest
}

// jwts is the part of a Store that recognises other issuers' tokens.
type jwts struct {
	store    *Store
	renewals renewals

	mu   sync.RWMutex
	seen recent.Map[jwtKey, *checked] // spares a JWT's later requests its signature's check
}

// takes reports whether a secret is to be checked as a JWT. An operator may have given the first admin token any form.
func (j *jwts) takes(secret string) bool { return isJWT(secret) && !j.store.isFirst(secret) }

// A jwtKey is quicker to make than a digest of the whole. Nobody can guess the end of a signature, and the rest only has to be intact.
type jwtKey struct {
	end   [32]byte
	whole uint64
}

var jwtSeed = maphash.MakeSeed()

func keyOf(jwt string) jwtKey {
	key := jwtKey{whole: maphash.String(jwtSeed, jwt)}
	copy(key.end[:], jwt[max(0, len(jwt)-len(key.end)):])
	return key
}

func (j *jwts) get(jwt string) *checked {
	key := keyOf(jwt)
	j.mu.RLock()
	defer j.mu.RUnlock()
	found, _ := j.seen.Get(key)
	return found
}

// grantFor returns what a JWT allows by a copy of the table, or nil unless it has been checked against that copy's trusts.
func (j *jwts) grantFor(jwt string, table *snapshot, now time.Time) *Grant {
	if c := j.get(jwt); c != nil && c.trusts == table.trustsSum && c.grant.endedIn(table, now) == nil {
		return &c.grant
	}
	return nil
}

// check returns what a JWT allows by a copy of the table. With errUnknownKey it returns the trust whose keys were tried.
func (j *jwts) check(ctx context.Context, jwt string, table *snapshot, now time.Time) (*Grant, *trusted, error) {
	if grant := j.grantFor(jwt, table, now); grant != nil {
		return grant, nil, nil
	}
	claims := claimsOf(jwt)
	if claims == nil {
		return nil, nil, ErrUnknownToken
	}
	t, err := table.trustFor(claims, now)
	if err != nil {
		return nil, nil, err
	}
	expires, err := t.verify(ctx, jwt, now)
	if err != nil {
		return nil, t, err
	}
	grant, err := table.lookUp(digest(t.SHA256), now)
	if err != nil {
		return nil, nil, err
	}
	c := &checked{*grant, table.trustsSum}
	c.grant.bearer = bearerIn(claims)
	if !c.grant.Expired(expires) {
		c.grant.Expires = expires
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.seen.Put(keyOf(jwt), c)
	return &c.grant, nil, nil
}

// authenticate refuses only by a table from after now, and for its key only once it has asked the issuer.
func (j *jwts) authenticate(ctx context.Context, jwt string, now time.Time) (*Grant, error) {
	if age := j.store.cache.Load().age(now); age >= refreshAge && age < MaxTableAge {
		j.store.tryRefresh(ctx)
	}
	if cached := j.store.cache.Load(); cached.age(now) < MaxTableAge {
		if grant, _, err := j.check(ctx, jwt, cached, now); err == nil {
			return grant, nil
		}
	}
	if err := j.store.refreshAtOnce(ctx, now); err != nil {
		return nil, err
	}
	grant, t, err := j.check(ctx, jwt, j.store.cache.Load(), now)
	if !errors.Is(err, errUnknownKey) {
		return grant, err
	}
	if j.renewKeys(ctx, t, now) != nil {
		return nil, errIssuerSilent
	}
	grant, _, err = j.check(ctx, jwt, j.store.cache.Load(), now)
	return grant, err
}

var errIssuerSilent = &readgate.Refusal{
	Code:   readgate.Unavailable,
	Detail: "Your JWT is signed by no key that the cluster knows, and its issuer could not be asked for new ones: send the same request again, with the same Idempotency-Key if it had one.",
}
