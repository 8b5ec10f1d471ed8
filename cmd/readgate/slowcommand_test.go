package main

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"readgate/internal/server/adminapi"
	"readgate/internal/verify/knownbug"
)

// The proxy plays a node that lags, and so dates a command before the changes that it was run for.
func TestASlowCommandFailsIfItLeavesWhatMayHaveComeBeforeIt(t *testing.T) {
	node := upAlone(t)
	target, err := url.Parse(node)
	must(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set(adminapi.CommandAgeHeader, "3600000")
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	annSends(node, "plan", "PUT", "rogue")
	typeIn(t, "", "may have come after.*error: .*run it again", "revert", "--session", "ann", "--since", "1h", "--yes", "--url", proxy.URL)
	typeIn(t, "", "Reverted 1 shard", "revert", "--session", "ann", "--since", "1h", "--yes")
	typeIn(t, "", "error: .*left 1 .*run it again", "trash", "purge", "plan", "--yes", "--url", proxy.URL)
	typeIn(t, "", "^Purged 1 version", "trash", "purge", "plan", "--yes")
}

// holdingProxy returns the URL of a proxy that holds one of its changes, by number, until the operator has gone on.
func holdingProxy(t *testing.T, node string, held int32, goOn func()) string {
	target, err := url.Parse(node)
	must(t, err)
	var changes atomic.Int32
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && changes.Add(1) == held {
			time.Sleep(600 * time.Millisecond)
			goOn()
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestACommandWhoseChangeAProxyHasHeldUndoesNoLaterOne(t *testing.T) {
	node, dir := upAlone(t), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "plan"), []byte("late"), 0o600))
	const refused = "(?s)error: .*held up"
	for _, held := range []int32{1, 2} {
		proxy := holdingProxy(t, node, held, func() { typeIn(t, "corrected", "", "put", "plan", "--force") })
		typeIn(t, "", refused, "import", dir, "--force", "--url", proxy)
		typeIn(t, "", "^corrected$", "get", "plan")

		proxy = holdingProxy(t, node, held, func() { typeIn(t, "", "", "cluster", "set", "--observe=false") })
		typeIn(t, "", refused, "cluster", "set", "--observe=true", "--url", proxy)

		ask(http.MethodGet, node+"/s/ann/v1/shards/earlier", "")
		proxy = holdingProxy(t, node, held, func() { ask(http.MethodGet, node+"/s/ann/v1/shards/budget", "") })
		typeIn(t, "", "", "session", "reset", "ann", "--url", proxy)
		typeIn(t, "", "^Reset ann", "session", "reset", "ann") // which is refused if no read counts
	}
}

// trustCommand starts an issuer, and returns a command that trusts it.
func trustCommand(t *testing.T) []string {
	public, _, err := ed25519.GenerateKey(nil)
	must(t, err)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}}
	issuer := httptest.NewServer(keys)
	t.Cleanup(issuer.Close)
	keys.SetIssuer(issuer.URL)
	return slices.Clip(strings.Fields("token trust planners --audience gate --claim sub=team:* --write plans/ --issuer " + issuer.URL))
}

func issueAndRevoke(t *testing.T, command ...string) {
	typeIn(t, "", "^Revoked", "token", "revoke", strings.Fields(typeIn(t, "", "^Issued token", command...))[2])
}

func TestATrustThatAProxyHasHeldUndoesNoRevocation(t *testing.T) {
	node, trust := upAlone(t), trustCommand(t)
	for _, held := range []int32{1, 2} {
		proxy := holdingProxy(t, node, held, func() {
			issueAndRevoke(t, trust...)
			issueAndRevoke(t, "token", "issue", "launched", "--read", "plans/") // which must not hide that
		})
		typeIn(t, "", "(?s)error: .*held up", append(trust, "--url", proxy)...)
		if tokens := typeIn(t, "", "", "token", "list"); strings.Contains(tokens, "planners") {
			t.Fatalf("the issuer is trusted again:\n%s", tokens)
		}
	}
}

func TestATrustThatAProxyHasHeldReplacesNoLaterOne(t *testing.T) {
	node, trust := upAlone(t), trustCommand(t)
	proxy := holdingProxy(t, node, 1, func() { typeIn(t, "", "^Issued token", trust...) })
	typeIn(t, "", "(?s)error: .*held up", append(trust, "--write", "budgets/", "--url", proxy)...)
}

func TestASlowTrustPassesBesideALauncher(t *testing.T) {
	node, trust := upAlone(t), trustCommand(t)
	issueAndRevoke(t, trust...)
	time.Sleep(time.Second) // a command's date may be a little early
	proxy := holdingProxy(t, node, 1, func() { issueAndRevoke(t, "token", "issue", "launched", "--read", "plans/") })
	typeIn(t, "", "^Issued token", append(trust, "--url", proxy)...)
}

func TestARetirementThatAProxyHasHeldEndsNoLaterToken(t *testing.T) {
	node := upAlone(t)
	typeIn(t, "", "", "epoch", "begin", "crew")
	proxy := holdingProxy(t, node, 1, func() { typeIn(t, "", "^Issued token", "token", "issue", "crew", "--read", "plans/") })
	typeIn(t, "", "(?i)retired|held up", "epoch", "retire", "1", "--agents-have-stopped", "--url", proxy)
	tokens := typeIn(t, "", "", "token", "list")
	knownbug.Open(t, "slow-command-undoes-later", strings.Contains(tokens, "crew"), "the later token has ended:\n%s", tokens)
}
