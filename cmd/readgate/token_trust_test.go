package main

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
)

func TestAgentsWorkWithTheJWTsOfATrustedIssuer(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}}
	issuer := httptest.NewServer(keys)
	defer issuer.Close()
	keys.SetIssuer(issuer.URL)
	const future = 9e9
	sign := func(subject string, expires int64) string {
		return oidctest.SignIDToken(private, "k", oidc.EdDSA, fmt.Sprintf(`{"iss":%q,"aud":"gate","sub":%q,"exp":%d}`, issuer.URL, subject, expires))
	}
	url := upAlone(t)
	trust := func(pattern, holder string, flags ...string) []string {
		t.Helper()
		return strings.Fields(typeIn(t, "", pattern, append([]string{"token", "trust", holder, "--issuer", issuer.URL, "--audience", "gate", "--write", "plans/"}, flags...)...))
	}
	want := func(status int, text, jwt, method, path, body string) {
		t.Helper()
		if got, answer := ask(method, url+"/t/"+jwt+path, body); got != status || !strings.Contains(answer, text) || strings.Contains(answer, jwt) {
			t.Errorf("%s %s got %d %s, want %d and %q", method, path, got, answer, status, text)
		}
	}
	const plan = "/v1/shards/plans/a"
	ann, renewed := sign("team:ann", future), sign("team:ann", future+1)

	trust("no claim is named", "planners")
	trust("which is empty", "planners", "--claim", "sub=*", "--issuer-ca", os.DevNull)
	want(http.StatusUnauthorized, "not trusted", ann, http.MethodGet, "/s/task"+plan, "")
	id := trust("^Issued token", "planners", "--claim", "sub=team:*")[2]
	typeIn(t, "", id+` +planners .*"sub=team:\*"`, "token", "list")
	want(http.StatusNotFound, "", ann, http.MethodGet, "/s/task"+plan, "")
	want(http.StatusOK, "position", ann, http.MethodPost, "/s/other/mcp", `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"write","arguments":{"shard":"plans/a","content":"0"}}}`)
	want(http.StatusConflict, "stale_read", renewed, http.MethodPut, "/s/task/v1/shards/plans/b", "1")
	want(http.StatusForbidden, "", ann, http.MethodGet, "/s/task/v1/shards/budget", "")
	want(http.StatusUnauthorized, "has expired", sign("team:ann", 1), http.MethodGet, "/s/task"+plan, "")
	want(http.StatusUnauthorized, `sub \"stranger\"`, sign("stranger", future), http.MethodGet, "/s/task"+plan, "")

	want(http.StatusBadRequest, "has a token in it", ann, http.MethodGet, "/s/"+ann+plan, "")
	want(http.StatusBadRequest, "has a token in it", ann, http.MethodPut, "/s/new/v1/shards/plans/"+renewed, "1")
	want(http.StatusOK, "0", ann, http.MethodGet, "/s/"+sign("a cookie", future)+plan, "")

	for _, other := range [][]string{{"auditors"}, {"planners", "--session", "task"}} {
		for _, claim := range []string{"sub=team:ann", "sub=te*", "sub=team:a*", "azp=app", "groups=auditors"} {
			trust("tell the two apart", other[0], append(other[1:], "--claim", claim)...)
		}
	}
	trust("^Issued token", "auditors", "--claim", "sub=audit:*", "--claim", "groups=auditors")
	want(http.StatusOK, "0", ann, http.MethodGet, "/s/task"+plan, "")
	typeIn(t, "", "Revoked", "token", "revoke", id)
	want(http.StatusUnauthorized, "not trusted", ann, http.MethodGet, "/s/task"+plan, "")
}

func TestAChangeOfGroupPartsNoAgentFromItsReads(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}}
	issuer := httptest.NewServer(keys)
	defer issuer.Close()
	keys.SetIssuer(issuer.URL)
	url := upAlone(t)
	in := func(group, session string) string {
		claims := fmt.Sprintf(`{"iss":%q,"aud":"gate","sub":"ann","groups":[%q],"exp":9000000000}`, issuer.URL, group)
		return url + "/t/" + oidctest.SignIDToken(private, "k", oidc.EdDSA, claims) + "/s/" + session + "/v1/shards/"
	}
	trust := func(holder, group string) {
		typeIn(t, "", "^Issued token|tell the two apart", "token", "trust", holder, "--issuer", issuer.URL, "--audience", "gate", "--claim", "groups="+group, "--write", "/")
	}
	trust("planners", "planners")
	expectAnswer(t, http.MethodGet, in("planners", "task")+"budget", "", http.StatusNotFound)
	expectAnswer(t, http.MethodPut, in("planners", "other")+"budget", "300", http.StatusOK)
	trust("coders", "coders")
	expectAnswer(t, http.MethodPut, in("coders", "task")+"plan", "stale", http.StatusUnauthorized)
	trust("planners", "coders")
	expectAnswer(t, http.MethodPut, in("coders", "task")+"plan", "stale", http.StatusConflict)
}
