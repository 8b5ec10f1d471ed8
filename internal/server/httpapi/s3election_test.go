package httpapi_test

import (
	"context"
	"net"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

func TestAnElectionIsNoRejection(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	leader := c.Leader()
	s := serveS3On(t, httpapi.Config{Gateway: c.Nodes[(leader+1)%3].Gateway()})
	dryRun := func() {
		s.as("bob", "none").do("GET", "/team", "", asRclone)
		s.client.CloseIdleConnections()
		for range 20 { // which its take-back mostly precedes
			s.do("GET", "/s/cy/v1/shards/other", "")
		}
		s.client.CloseIdleConnections()
	}
	s.makeListingStale()
	dryRun()
	equal(t, "the error of handing over", c.Nodes[leader].HandOver(t.Context()), nil)
	dryRun()
	s.rejectBob()
}

func TestAToolListsAgainAtAnotherNodeThanRejectedIt(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	here, there := serveS3On(t, httpapi.Config{Gateway: c.Nodes[0].Gateway()}), serveS3On(t, httpapi.Config{Gateway: c.Nodes[1].Gateway()})
	here.makeListingStale()
	here.rejectBob()
	here.rejectBob() // of which the others are told, so that a slow roll call does not matter
	here.do("PUT", annsShards+"team/porch-ann", "mine").ok()
	there.as("bob", "none").do("GET", "/team", "", asRclone).ok()
	there.client.CloseIdleConnections()
	there.awaitNothingStale("bob")
}

func TestARunThatIsKilledWhileItsWriteWaitsReplacesNothing(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	held := holdingCommits{g, make(chan struct{}), make(chan struct{})}
	defer close(held.resume)
	here, there := serveS3On(t, httpapi.Config{Gateway: g}), serveS3On(t, httpapi.Config{Gateway: held})
	here.makeListingStale()
	here.rejectBob()
	here.as("bob", "none").do("GET", "/team", "", asRclone).ok()
	upload, err := net.Dial("tcp", there.addr)
	equal(t, "Dial", err, nil)
	bob := there.as("bob", "none")
	put := bob.request("PUT", "/team/a", "a", asRclone, "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD")
	equal(t, "SignHTTP", v4.NewSigner(asS3Does).SignHTTP(t.Context(), bob.Credentials, put, "UNSIGNED-PAYLOAD", "s3", "eu-west-9", time.Now()), nil)
	equal(t, "Write", put.Write(upload), nil)
	<-held.begun
	equal(t, "Close", upload.Close(), nil)
	here.client.CloseIdleConnections()
	here.rejectBob()
}

type holdingCommits struct {
	*gateway.Gateway
	begun, resume chan struct{}
}

func (g holdingCommits) BeginCommit(ctx context.Context, round *gateway.Round, r gateway.CommitRequest) gateway.Committing {
	r.Unread.Read()
	close(g.begun)
	<-g.resume
	return g.Gateway.BeginCommit(ctx, round, r)
}
