package httpapi_test

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// The model has read the first budget. Its grep tool fetches the second, finds no match, and shows nothing.
func TestAFetchThatTheModelNeverSawReplacesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := pipeSite(t, nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway())
		s.leaveBobStale("100")
		s.do("GET", bobsBudget, "").ok()
		got := s.do("PUT", "/s/bob/v1/shards/plan", "spend 900").status
		knownbug.Open(t, "unshown-read-replaces", got != 200, "the stale plan got %d", got)
	})
}

// Each of these follows a rejection, and a listing that the tool shows to nobody.
func TestAToolsHiddenListingAfterARejectionReplacesNothing(t *testing.T) {
	claimAfter := func(t *testing.T, restOfRun func(elsewhere signer)) (status int) {
		synctest.Test(t, func(t *testing.T) {
			c := nodetest.Start(t, nodetest.Options{Nodes: 3})
			here, there := pipeSite(t, c.Nodes[0].Gateway()), pipeSite(t, c.Nodes[1].Gateway())
			here.makeListingStale()
			here.rejectBob()
			here.as("bob", "none").do("GET", "/team", "", asRclone).ok()
			restOfRun(there.as("bob", "none"))
			here.client.CloseIdleConnections()
			time.Sleep(100 * time.Millisecond) // the run has ended
			status = here.do("PUT", "/s/bob/v1/shards/team/hall-bob", "mine").status
		})
		return status
	}
	t.Run("a dry run", func(t *testing.T) {
		got := claimAfter(t, func(signer) {})
		knownbug.Open(t, "unshown-read-replaces", got != 200, "the stale claim got %d", got)
	})
	t.Run("an upload that another node refuses", func(t *testing.T) {
		got := claimAfter(t, func(s signer) { s.do("POST", "/team/big?uploads", "", asRclone).is(501, "NotImplemented") })
		equal(t, "the status of the stale claim", got, 409)
	})
}
