package httpapi_test

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestAJWTHasOneSessionWhetherOrNotItsNodeNeedsAToken(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}}
	issuer := httptest.NewServer(keys)
	defer issuer.Close()
	keys.SetIssuer(issuer.URL)
	bearer := func(iss, aud string) string {
		claims := fmt.Sprintf(`{"iss": %q, "aud": %q, "sub": "bob", "exp": %d}`, iss, aud, time.Now().Add(time.Hour).Unix())
		return "Authorization: Bearer " + oidctest.SignIDToken(private, "k", oidc.EdDSA, claims)
	}
	bob, foreign := bearer(issuer.URL, "gate"), bearer("https://elsewhere.example", "gate")

	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	open := serve(t, httpapi.Config{Gateway: g, Tokens: edge.TokensOptional, Timeout: time.Minute})
	strict := serve(t, httpapi.Config{Gateway: g, Tokens: edge.TokensRequired, Timeout: time.Minute})
	open.do("PUT", "/s/ann/v1/shards/plans/budget", "900", foreign).ok()
	for range 2 { // so that the connection would repeat what it made of this head
		open.do("GET", "/s/bob/v1/shards/plans/other", "", bob).want(http.StatusNotFound, api.NotFound)
	}
	trust, err := open.Tokens().Trust(t.Context(), access.Grant{Holder: "planners", Write: []string{"plans/"}},
		access.Trust{Issuer: issuer.URL, Audience: "gate", Claims: map[string]string{"sub": "*"}})
	equal(t, "the error of trusting", err, nil)

	open.do("GET", "/s/bob/v1/shards/plans/budget", "", bob).ok()
	open.do("PUT", "/s/ann/v1/shards/plans/budget", "300", foreign).ok()
	strict.do("PUT", "/s/bob/v1/shards/plans/plan", "spend 900", bob).want(http.StatusConflict, api.StaleRead)
	open.do("PUT", "/s/eve/v1/shards/private", "x", bob).want(http.StatusForbidden, api.Forbidden)
	open.do("PUT", "/s/bob/v1/shards/plans/plan", "spend 900", bearer(issuer.URL, "another role")).want(http.StatusUnauthorized, api.Unauthorized)

	equal(t, "the error of revoking", open.Tokens().Revoke(t.Context(), trust.ID), nil)
	restarted := serve(t, httpapi.Config{Gateway: g, Tokens: edge.TokensOptional, Timeout: time.Minute})
	restarted.do("PUT", "/s/bob/v1/shards/plans/plan", "spend 900", bob).want(http.StatusUnauthorized, api.Unauthorized)
	restarted.do("PUT", "/s/cy/v1/shards/plans/plan", "x", bearer(issuer.URL, "another service")).ok()
}
