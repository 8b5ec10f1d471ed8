package httpapi_test

import (
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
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
	status := s.do("PUT", "/s/bob/v1/shards/notes", "the hall is mine").status
	knownbug.ByChance(t, "election-passes-for-rejection", status != 200, "the stale write was accepted")
}
