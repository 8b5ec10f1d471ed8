package access_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/server/access"
	"readgate/internal/server/sigv4"
	"readgate/internal/verify/knownbug"
)

const searchTime = 10 * time.Millisecond

// In a slowSearch cluster each search for a signer takes searchTime, and finds none.
type slowSearch struct{ *cluster }

func (c slowSearch) Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error) {
	if shard == readgate.SignersShard {
		time.Sleep(searchTime)
		return readgate.Document{}, 0, errDown
	}
	return c.cluster.Latest(ctx, shard)
}

// waitBehindFlood returns how long a sender's search takes, once the sender "flood" has asked for 600.
func waitBehindFlood(t *testing.T, sender string) time.Duration {
	c := new(cluster)
	_, secret := issue(t, access.NewStore(c, ""), "a")
	s := access.NewStore(slowSearch{c}, "")
	authenticate(t, s, secret, nil)
	search := func(sender string) { _, _ = s.FindSigner(t.Context(), new(sigv4.Signature), sender, time.Now()) }
	var flood sync.WaitGroup
	defer flood.Wait()
	for range 600 {
		flood.Go(func() { search("flood") })
	}
	synctest.Wait()
	began := time.Now()
	search(sender)
	return time.Since(began)
}

func TestAFloodOfWrongSignaturesDelaysAnotherSenderByOneSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if waited := waitBehindFlood(t, "agent"); waited > 2*searchTime {
			t.Errorf("the agent waited for %v", waited)
		}
	})
}

func TestAFloodOfWrongSignaturesFromAnAgentsOwnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waited := waitBehindFlood(t, "flood")
		knownbug.Open(t, "wrong-signatures-delay-first-request", waited <= 2*searchTime, "the agent waited for %v", waited)
	})
}
