package access_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"readgate"
	versions "readgate/internal/core/cluster"
	"readgate/internal/server/access"
)

// An issuer publishes one key, under TLS with an authority of its own.
type issuer struct {
	*httptest.Server
	key       crypto.PrivateKey
	published atomic.Pointer[oidctest.Server]
}

func newIssuer(tb testing.TB) *issuer {
	i := new(issuer)
	i.Server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { i.published.Load().ServeHTTP(w, r) }))
	tb.Cleanup(i.Close)
	i.rotate()
	return i
}

func (i *issuer) rotate() {
	public, private, _ := ed25519.GenerateKey(nil)
	s := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}}
	s.SetIssuer(i.URL)
	i.key = private
	i.published.Store(s)
}

type claims = map[string]any

func (i *issuer) sign(changes claims) string {
	all := claims{"iss": i.URL, "aud": []string{"other", "gate"}, "sub": "team:ann", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	text, _ := json.Marshal(all)
	return oidctest.SignIDToken(i.key, "k", oidc.EdDSA, string(text))
}

func (i *issuer) trusted(audience, name, value string) access.Trust {
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.Certificate().Raw})
	return access.Trust{Issuer: i.URL, Audience: audience, Claims: map[string]string{name: value}, CA: string(ca)}
}

func (i *issuer) trust(tb testing.TB, s *access.Store, grant access.Grant, name, value string) access.Token {
	tb.Helper()
	token, err := s.Trust(tb.Context(), grant, i.trusted("gate", name, value))
	if err != nil {
		tb.Fatal(err)
	}
	return token
}

var planners = access.Grant{Holder: "planners", Write: []string{"plans/"}}

// wantJWT checks a JWT's holder, or else a part of the reason for its refusal.
func wantJWT(t *testing.T, s *access.Store, jwt, want string) *access.Grant {
	t.Helper()
	grant, err := s.Authenticate(t.Context(), jwt, time.Now())
	if err == nil && grant.Holder != want || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("got %+v and %v, want %s", grant, err, want)
	}
	return grant
}

func TestAJWTGetsTheRightsOfItsTrustAndNoOtherDoes(t *testing.T) {
	t.Parallel()
	i, stranger, c := newIssuer(t), newIssuer(t), new(cluster)
	s := access.NewStore(c, "")
	i.trust(t, s, planners, "sub", "team:*")
	audits := i.trusted("audits", "example.org.roles", "audit")
	audits.Claims["sub"] = "auditor"
	if _, err := s.Trust(t.Context(), access.Grant{Holder: "auditors", Read: []string{""}}, audits); err != nil {
		t.Fatal(err)
	}
	auditing := claims{"roles": []string{"cook", "audit"}}
	good, table := i.sign(nil), c.doc.Version
	if g := wantJWT(t, s, good, "planners"); !g.MayWrite("plans/a") || g.MayRead("budget") {
		t.Errorf("got %+v", g)
	}
	parts, forged := strings.Split(good, "."), strings.Split(i.sign(claims{"sub": "team:bob"}), ".")
	for name, c := range map[string]struct{ jwt, want string }{
		"a nested list":      {i.sign(claims{"aud": "audits", "sub": "auditor", "example.org": auditing}), "auditors"},
		"one audience":       {i.sign(claims{"aud": "gate"}), "planners"},
		"two audiences":      {i.sign(claims{"aud": []string{"audits", "gate"}, "example.org": auditing}), "planners"},
		"a new role":         {i.sign(claims{"aud": "audits", "example.org": auditing}), "not trusted"},
		"another role":       {i.sign(claims{"aud": "audits", "sub": "auditor"}), "not trusted"},
		"another subject":    {i.sign(claims{"sub": "teams"}), "not trusted"},
		"no subject":         {i.sign(claims{"sub": nil}), "not trusted"},
		"another audience":   {i.sign(claims{"aud": "other"}), "not trusted"},
		"another issuer":     {stranger.sign(nil), "not trusted"},
		"an issuer's list":   {i.sign(claims{"iss": []string{i.URL}}), "not trusted"},
		"another's key":      {stranger.sign(claims{"iss": i.URL}), "not signed"},
		"a used signature":   {forged[0] + "." + forged[1] + "." + parts[2], "not signed"},
		"no signature":       {base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".", "cannot be used"},
		"expired":            {i.sign(claims{"exp": 1}), "has expired"},
		"for ever":           {i.sign(claims{"exp": nil}), "no expiry"},
		"not yet":            {i.sign(claims{"nbf": time.Now().Add(time.Hour).Unix()}), "not before"},
		"only the same form": {"ey.a.b", "no such token"},
	} {
		t.Run(name, func(t *testing.T) { wantJWT(t, s, c.jwt, c.want) })
	}
	if c.doc.Version != table {
		t.Error("using JWTs changed the table")
	}
}

func TestAnAudienceChoosesNoHolderOrSession(t *testing.T) {
	t.Parallel()
	for _, other := range []access.Grant{{Holder: "reviewers", Write: []string{""}}, {Holder: "planners", Write: []string{""}, Session: "task"}} {
		i, c := newIssuer(t), new(cluster)
		s := access.NewStore(c, "")
		i.trust(t, s, planners, "sub", "team:*")
		if _, err := s.Trust(t.Context(), other, i.trusted("tasks", "sub", "team:*")); err == nil || !strings.Contains(err.Error(), "by sub") {
			t.Errorf("a trust for %+v that differs only in its audience got %v", other, err)
		}

		crew := i.trusted("tasks", "sub", "crew:*")
		crew.Claims["role"] = "one that the JWT may get next"
		if _, err := s.Trust(t.Context(), other, crew); err != nil {
			t.Fatal(err)
		}
		c.doc.Content = bytes.ReplaceAll(c.doc.Content, []byte("crew:*"), []byte("team:*")) // as release 9 allowed
		for _, audience := range []any{"gate", []string{"gate", "tasks"}} {
			wantJWT(t, access.NewStore(c, ""), i.sign(claims{"aud": audience}), "two holders or sessions")
		}
	}
}

func TestOnlyATrustOfVersion10MakesAJWTATokenWhereNoneIsNeeded(t *testing.T) {
	t.Parallel()
	i, s, version := newIssuer(t), access.NewStore(new(cluster), ""), versions.Version(9)
	s.Version = func() versions.Version { return version }
	wantMeant := func(want bool) {
		t.Helper()
		wantJWT(t, s, i.sign(nil), "planners")
		if meant, err := access.Meant(t.Context(), s, i.sign(nil), time.Now()); meant != want || err != nil {
			t.Errorf("whether it is meant for the cluster: %t, %v", meant, err)
		}
	}
	i.trust(t, s, planners, "sub", "*")
	version = 10
	issue(t, s, "another")
	wantMeant(false)
	i.trust(t, s, planners, "sub", "*")
	wantMeant(true)
}

func TestAnIssuerCanWithdrawItsLastKey(t *testing.T) {
	t.Parallel()
	i, s := newIssuer(t), access.NewStore(new(cluster), "")
	i.trust(t, s, planners, "sub", "*")
	leaked := i.sign(nil)
	wantJWT(t, s, leaked, "planners")
	i.rotate()
	i.published.Load().PublicKeys = nil
	wantJWT(t, s, i.sign(nil), "not signed") // which has the keys renewed
	wantJWT(t, s, leaked, "not signed")
	if _, err := s.Trust(t.Context(), planners, i.trusted("gate", "sub", "*")); err == nil {
		t.Error("an issuer with no keys was trusted")
	}
	i.rotate()
	wantJWT(t, s, i.sign(nil), "planners")
}

func TestATokenThatHasEndedStillSaysWhoseItIs(t *testing.T) {
	t.Parallel()
	i, stranger, s := newIssuer(t), newIssuer(t), access.NewStore(new(cluster), "")
	i.trust(t, s, planners, "sub", "*")
	issued, secret := issue(t, s, "planners")
	withdrawn, before := i.sign(nil), time.Now()
	i.rotate()
	wantJWT(t, s, i.sign(nil), "planners")
	must(t, s.Revoke(t.Context(), issued.ID))
	now := time.Now()
	for name, c := range map[string]struct {
		secret  string
		arrived time.Time
		known   bool
	}{
		"just expired":              {i.sign(claims{"exp": now.Add(-time.Minute).Unix()}), now, true},
		"long expired":              {i.sign(claims{"exp": now.Add(-48 * time.Hour).Unix()}), now, false},
		"forged":                    {stranger.sign(claims{"iss": i.URL}), before, false},
		"its key withdrawn earlier": {withdrawn, now, false},
		"its key withdrawn since":   {withdrawn, before, true},
		"another audience":          {i.sign(claims{"aud": "elsewhere"}), now, true},
		"long revoked":              {secret, now.Add(2 * time.Hour), false},
		"just revoked":              {secret, now, true},
		"revoked since":             {secret, before, true},
	} {
		if g, _ := access.Lapsed(t.Context(), s, c.secret, nil, c.arrived); (g != nil) != c.known || g != nil && g.Holder != "planners" {
			t.Errorf("%s: got %+v", name, g)
		}
	}
}

func TestAJWTEndsWithItsExpiryOrItsTrust(t *testing.T) {
	t.Parallel()
	i, s := newIssuer(t), access.NewStore(new(cluster), "")
	token, expires := i.trust(t, s, planners, "sub", "*"), time.Now().Add(time.Hour).Truncate(time.Second)
	jwt := i.sign(claims{"exp": expires.Unix()})
	grant := wantJWT(t, s, jwt, "planners")
	if claim, err := grant.Claim(); err != nil || claim.ExpiresMillis != expires.UnixMilli() {
		t.Errorf("the leader is to check %+v, %v", claim, err)
	}
	if s.Known(jwt, expires) != nil {
		t.Error("it is known after its expiry")
	}
	wider := i.trust(t, s, access.Grant{Holder: "planners", Write: []string{""}}, "sub", "*")
	if !wantJWT(t, s, jwt, "planners").MayWrite("budget") {
		t.Error("the later trust is not used")
	}
	if err := errors.Join(s.Revoke(t.Context(), token.ID), s.Revoke(t.Context(), wider.ID)); err != nil {
		t.Fatal(err)
	}
	if wantJWT(t, s, jwt, "not trusted"); grant.Check(t.Context()) == nil {
		t.Error("a request that is under way goes on")
	}
}

func TestTheLatestTrustAppliesInWhateverOrderTheyAreResumed(t *testing.T) {
	t.Parallel()
	i, c := newIssuer(t), new(cluster)
	s := access.NewStore(c, "")
	wide := i.trust(t, s, access.Grant{Holder: "planners", Write: []string{""}}, "sub", "*")
	narrow := i.trust(t, s, planners, "sub", "*")
	restored := []readgate.Write{{Shard: readgate.SystemShard("tokens"), Content: c.doc.Content}}
	if err := access.SuspendTokens(restored); err != nil {
		t.Fatal(err)
	}
	c.doc.Content = restored[0].Content
	s = access.NewStore(c, "")
	wantJWT(t, s, i.sign(nil), "suspended")
	if err := errors.Join(s.Resume(t.Context(), []string{narrow.ID}), s.Resume(t.Context(), []string{wide.ID})); err != nil {
		t.Fatal(err)
	}
	if wantJWT(t, s, i.sign(nil), "planners").MayWrite("budget") {
		t.Error("the earlier trust is used")
	}
}

func TestAJWTWithWhiteSpaceWorksAndIsHidden(t *testing.T) {
	t.Parallel()
	i, s := newIssuer(t), access.NewStore(new(cluster), "")
	i.trust(t, s, planners, "sub", "*")
	encode := base64.RawURLEncoding.EncodeToString
	for _, space := range []string{"", " ", "\n", "\r\n", "\t"} {
		jwt := encode(fmt.Appendf(nil, `{%s"alg":"EdDSA"}`, space)) + "." + encode(fmt.Appendf(nil, `{%s"iss":%q,"aud":"gate","sub":"ann","exp":9e9}`, space, i.URL))
		jwt += "." + encode(ed25519.Sign(i.key.(ed25519.PrivateKey), []byte(jwt)))
		if wantJWT(t, s, jwt, "planners"); access.Redact("/t/"+jwt+"/v1") != "/t/ey[hidden]/v1" {
			t.Errorf("with %q, a log would show it", space)
		}
	}
}

func TestKeysRotateAndOutlastTheirIssuerAndANodesRestart(t *testing.T) {
	t.Parallel()
	i, c := newIssuer(t), new(cluster)
	s := access.NewStore(c, "")
	i.trust(t, s, planners, "sub", "*")
	old := i.sign(nil)
	wantJWT(t, s, old, "planners")
	i.rotate()
	wantJWT(t, s, i.sign(nil), "planners")
	wantJWT(t, s, old, "not signed")
	i.Close()
	restarted := access.NewStore(c, "")
	wantJWT(t, restarted, i.sign(claims{"sub": "bob"}), "planners")
	i.rotate()
	wantJWT(t, restarted, i.sign(nil), "could not be asked")
}

func TestARetryWithANewJWTHasTheSameBearer(t *testing.T) {
	t.Parallel()
	i, s := newIssuer(t), access.NewStore(new(cluster), "")
	i.trust(t, s, planners, "sub", "*")
	first := i.sign(nil)
	if wantJWT(t, s, first, "planners").Bearer(first) != s.Bearer(first) || s.Bearer(first) != s.Bearer(i.sign(claims{"jti": "2"})) || s.Bearer(first) == s.Bearer(i.sign(claims{"sub": "bob"})) {
		t.Error("the bearer does not go by the subject")
	}
	if logged := access.Redact("GET /t/" + first + "/v1"); logged != "GET /t/ey[hidden]/v1" {
		t.Errorf("a log has %s", logged)
	}
}

func TestATrustThatWouldLetStrangersInIsRefused(t *testing.T) {
	some := map[string]string{"sub": "a"}
	for want, trust := range map[string]access.Trust{
		"https://": {Issuer: "http://login.example", Audience: "a", Claims: some},
		"audience": {Issuer: "https://login.example", Claims: some},
		"no claim": {Issuer: "https://login.example", Audience: "a"},
		"a value":  {Issuer: "https://login.example", Audience: "a", Claims: map[string]string{"sub": ""}},
	} {
		if err := trust.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", trust, err)
		}
	}
}

// BenchmarkKnown is what a request pays for a token that has been checked.
func BenchmarkKnown(b *testing.B) {
	i, s := newIssuer(b), access.NewStore(new(cluster), "")
	i.trust(b, s, planners, "sub", "*")
	_, issued, _ := s.Issue(b.Context(), planners)
	for name, secret := range map[string]string{"issued": issued, "jwt": i.sign(claims{"more": strings.Repeat("x", 600)})} {
		b.Run(name, func(b *testing.B) {
			now := time.Now()
			_, _ = s.Authenticate(b.Context(), secret, now)
			for b.Loop() {
				if s.Known(secret, now).Bearer(secret) == "" {
					b.Fatal("unknown")
				}
			}
		})
	}
}

// A refusal looks at its JWT up to five times, and the JWT may come again at once.
func TestAWrongSignatureIsCheckedOnce(t *testing.T) {
	i, s := newIssuer(t), access.NewStore(new(cluster), "")
	i.trust(t, s, planners, "sub", "team:*")
	right := i.sign(nil)
	i.key = newIssuer(t).key
	allocations := func(jwt string, wantGrant bool) float64 {
		return testing.AllocsPerRun(5, func() {
			if grant, _ := access.Lapsed(t.Context(), s, jwt, nil, time.Now()); grant != nil != wantGrant {
				t.Errorf("got %+v", grant)
			}
		})
	}
	unchecked, wrong := allocations(i.sign(claims{"sub": "stranger"}), false), allocations(i.sign(nil), false)
	if allocations(right, true); wrong > unchecked+20 {
		t.Errorf("it takes %v allocations, and a JWT that needs no check %v", wrong, unchecked)
	}
}
