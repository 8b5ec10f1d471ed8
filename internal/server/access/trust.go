package access

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A Trust makes an entry of the table stand for the JWTs of another issuer, in place of a secret of its own.
// So those are revoked, suspended, put in epochs and checked by the leader as any token is, and nothing is stored for each.
type Trust struct {
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	// Claims must all match. A value that ends in * matches by its beginning.
	Claims map[string]string `json:"claims"`
	// CA, if set, has in PEM the authorities of the issuer's certificate, in place of the host's.
	CA string `json:"ca,omitempty"`
}

// Validate says what, if anything, is wrong with the trust.
func (t *Trust) Validate() error {
	switch {
	case t.Audience == "":
		return errors.New("the audience is empty: name the one that the issuer puts into this cluster's tokens")
	case len(t.Claims) == 0:
		return errors.New("no claim is named, and many issuers give anybody a token for any audience: name one, or sub=* for all of the issuer's subjects")
	case t.CA != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(t.CA)):
		return errors.New("the issuer's authority is not a certificate in PEM")
	}
	for name, value := range t.Claims {
		if name == "" || value == "" || strings.Contains(strings.TrimSuffix(value, "*"), "*") {
			return fmt.Errorf("the claim %q needs a name and a value, in which * can only be last", name+"="+value)
		}
	}
	return checkSecure(t.Issuer)
}

// checkSecure refuses a URL whose answers others could change on their way.
func checkSecure(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && (u.Scheme != "http" || u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback()) {
		return fmt.Errorf("the issuer's URL %q must begin with https://, unless it is on loopback", address)
	}
	return nil
}

// matches reports whether the trust is for a JWT that has these claims, going by all but the signature and the times.
func (t *Trust) matches(claims map[string]any) bool {
	return isFor(claims, t.Audience) && t.matchesBy(claims, func(string) bool { return true })
}

func isFor(claims map[string]any, audience string) bool {
	return hasValue(claims["aud"], func(v string) bool { return v == audience })
}

// A client's next JWT may have other groups or roles than its last, and some issuers derive its audiences from those. If they could choose
// its holder, a running agent would move to an empty session, and its stale plan would pass. So only these claims, which name the client, may do that.
func isLasting(claim string) bool { return claim == "sub" || claim == "azp" || claim == "client_id" }

// sharesSessions reports whether two grants give a name the same session.
func (g *Grant) sharesSessions(other *Grant) bool {
	return g.Holder == other.Holder && g.Session == other.Session
}

// overlaps reports whether one client could have a JWT for this trust, and then one for another.
func (t *Trust) overlaps(other *Trust) bool {
	for name, value := range t.Claims {
		a, aOpen := strings.CutSuffix(value, "*")
		b, bOpen := strings.CutSuffix(cmp.Or(other.Claims[name], "*"), "*")
		if isLasting(name) && a != b && (!aOpen || !strings.HasPrefix(b, a)) && (!bOpen || !strings.HasPrefix(a, b)) {
			return false
		}
	}
	return t.Issuer == other.Issuer
}

// matchesBy is matches, but goes only by the issuer and some of the trust's claims.
func (t *Trust) matchesBy(claims map[string]any, counts func(claim string) bool) bool {
	if claims["iss"] != t.Issuer {
		return false
	}
	for name, want := range t.Claims {
		prefix, open := strings.CutSuffix(want, "*")
		if counts(name) && !hasValue(claimAt(claims, name), func(v string) bool { return v == want || open && strings.HasPrefix(v, prefix) }) {
			return false
		}
	}
	return true
}

// claimAt finds a claim by its name, or by the names that lead to it with dots between them. A name may have dots too.
func claimAt(claims map[string]any, name string) any {
	if value, ok := claims[name]; ok {
		return value
	}
	for i := range name {
		if inner, ok := claims[name[:i]].(map[string]any); ok && name[i] == '.' {
			return claimAt(inner, name[i+1:])
		}
	}
	return nil
}

func hasValue(claim any, wanted func(string) bool) bool {
	switch claim := claim.(type) {
	case nil, map[string]any:
		return false
	case []any:
		return slices.ContainsFunc(claim, func(item any) bool { return hasValue(item, wanted) })
	}
	return wanted(fmt.Sprint(claim))
}

// Trust gives a valid grant to the JWTs that a valid trust is for. The issuer must answer now.
func (s *Store) Trust(ctx context.Context, grant Grant, trust Trust) (Token, error) {
	set, err := fetchKeys(ctx, trust.Issuer, trust.CA)
	if err != nil {
		return Token{}, cannot("The issuer's keys could not be fetched, so nothing was changed: %.500s.", err)
	}
	if len(set) == 0 {
		return Token{}, cannot("The issuer has no public key for signatures, so nothing was changed.")
	}
	e, _ := newEntry(grant) // nobody learns its secret
	e.Trust, e.Keys = &trust, set.encode()
	if err := s.update(ctx, func(d *draft) error {
		if err := d.checkNotOvertaken(ctx); err != nil {
			return err
		}
		e.Epoch = d.Epochs.of(e.Holder)
		for _, earlier := range d.Entries { // the latest applies, though two come in a second or by different clocks
			if earlier.Trust != nil && trust.overlaps(earlier.Trust) && !grant.sharesSessions(&earlier.Grant) {
				return cannot("Nothing was changed, because a client of the trust %s could get a JWT for this one, and would lose its session's reads on the way from %q to %q: "+
					"tell the two apart by sub, azp or client_id, or give both one holder and session.", earlier.ID, earlier.Holder, grant.Holder)
			}
			if earlier.Trust != nil && !e.Issued.After(earlier.Issued) {
				e.Issued = earlier.Issued.Add(time.Millisecond)
			}
		}
		if s.Version != nil && s.Version() < 10 {
			return d.issue(e)
		}
		return d.issueTrust(e)
	}); err != nil {
		return Token{}, err
	}
	s.outlastNoTable(ctx)
	return e.Token, s.spread(ctx) // a node may have given some of its JWTs to an earlier trust
}
