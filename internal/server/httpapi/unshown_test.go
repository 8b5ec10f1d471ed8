package httpapi_test

import (
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// The model has read the first budget. Its grep tool fetches the second, finds no match, and shows nothing.
func TestAFetchThatTheModelNeverSawReplacesNothing(t *testing.T) {
	s := serveUnchecked(t, httpapi.Config{})
	s.do("PUT", annsShards+"budget", "900").ok()
	s.do("GET", "/s/bob/v1/shards/budget", "").ok()
	s.do("PUT", "/s/bob/v1/shards/notes", "we have 900").ok()
	s.do("PUT", annsShards+"budget", "100").ok()
	s.do("GET", "/s/bob/v1/shards/budget", "").ok()
	got := s.do("PUT", "/s/bob/v1/shards/plan", "spend 900").status
	knownbug.ByChance(t, "unshown-read-replaces", got == 409, "the stale plan got %d", got) // a slow proof rejects it
}

// Each of these follows a rejection, and a listing that the tool shows to nobody.
func TestAToolsHiddenListingAfterARejectionReplacesNothing(t *testing.T) {
	claimAfter := func(t *testing.T, restOfRun func(elsewhere signer)) int {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		here, there := serveS3On(t, httpapi.Config{Gateway: c.Nodes[0].Gateway()}), serveS3On(t, httpapi.Config{Gateway: c.Nodes[1].Gateway()})
		here.makeListingStale()
		here.rejectBob()
		here.as("bob", "none").do("GET", "/team", "", asRclone).ok()
		restOfRun(there.as("bob", "none"))
		here.client.CloseIdleConnections()
		return here.do("PUT", "/s/bob/v1/shards/team/hall-bob", "mine").status
	}
	// On a slow machine the end of the run may come too late, and the claim is then rejected.
	t.Run("a dry run", func(t *testing.T) {
		got := claimAfter(t, func(signer) {})
		knownbug.ByChance(t, "unshown-read-replaces", got == 409, "the stale claim got %d", got)
	})
	t.Run("an upload that another node refuses", func(t *testing.T) {
		got := claimAfter(t, func(s signer) { s.do("POST", "/team/big?uploads", "", asRclone).is(501, "NotImplemented") })
		equal(t, "the status of the stale claim", got, 409)
	})
}
