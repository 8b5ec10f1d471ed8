package httpapi_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

func TestASecretThatMayBeATokenIsNotTakenForNone(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.as("ann", "anything").do("PUT", "/team/a", "").ok()
	secret := s.issue(`"read": ["team/"]`).Secret
	for _, unchecked := range []string{"anything", secret + " "} {
		s.as("ann", unchecked).do("GET", "/team/a", "").is(403, "AccessDenied", "the secret none")
	}
	s.as("ann", "none").do("PUT", "/team/a", "").ok()
	s.as("ann", secret).do("PUT", "/team/a", "").is(403, "AccessDenied", "may not write")
}

func TestAClustersFirstTokenIsNotTakenForNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nodes []*pipedNode
		for _, n := range nodetest.Start(t, nodetest.Options{Nodes: 3}).Nodes {
			server := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Tokens: edge.TokensOptional, AdminToken: "root"})
			operator.Mount(server.Admin, n)
			nodes = append(nodes, &pipedNode{server, t, listenOnPipes(t, server)})
		}
		get := func(secret string) int {
			req, _ := http.NewRequest("GET", "http://localhost/team/a", nil)
			credentials := aws.Credentials{AccessKeyID: "ann", SecretAccessKey: secret}
			req.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			equal(t, "the error of signing", v4.NewSigner().SignHTTP(t.Context(), credentials, req, "UNSIGNED-PAYLOAD", "s3", "auto", time.Now()), nil)
			var text strings.Builder
			_ = req.Write(&text)
			return answerOn(t, nodes[1].dial(text.String())).status
		}
		equal(t, "the status with no token", get("anything"), 404)
		token := decode[adminapi.IssuedToken](nodes[0].do("POST /v1/admin/tokens", `{"holder": "a", "read": ["other/"]}`, asAdmin).ok())
		equal(t, "the status with a token for another folder", get(token.Secret), 403)
	})
}

// A rejecting gateway takes two seconds over each commit.
type rejecting struct{ *tokenTable }

func (rejecting) FinishCommit(context.Context, gateway.Committing) (readgate.Outcome, error) {
	time.Sleep(2 * time.Second)
	return readgate.Outcome{Verdict: readgate.NotYourTurn, Shards: []string{"a"}}, nil
}

func TestARejectionThatIsHeldDoesNotOutliveItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rights := fmt.Sprintf(`"admin": true, "expires": %q`, time.Now().Add(time.Second).Format(time.RFC3339))
		g := rejecting{&tokenTable{stub: newStub(), rights: rights, deadlines: make(chan time.Time, 1)}}
		c := servePipes(t, httpapi.Config{Gateway: g})(head("DELETE /t/rg_secret/s/a/v1/shards/a"))
		answerOn(t, c).want(401, api.Unauthorized)
	})
}

func TestTheFeedAsksForTheProxysCredentials(t *testing.T) {
	s := serveNode(t, httpapi.Config{AdminToken: "root"})
	follower := s.bearer(`{"holder": "indexer", "read": [""]}`)
	s.dial(head("GET "+s.url+"/v1/changes", follower)).answer().want(407, api.NoSession)
	s.dial(head("GET "+s.url+"/v1/changes", follower, "Proxy-"+basic("", "none"))).answer().ok()
	s.dial(head("GET "+s.url+"/v1/changes", "Proxy-"+basic("", follower[len("Authorization: Bearer "):]))).answer().ok()
}
