package access_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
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

// waitBehindFlood returns how long a sender's search takes, once the sender "flood" has asked for 600. With more, that asks for as many again just afterwards.
func waitBehindFlood(t *testing.T, sender string, more bool) time.Duration {
	c := new(cluster)
	_, secret := issue(t, access.NewStore(c, ""), "a")
	s := access.NewStore(slowSearch{c}, "")
	authenticate(t, s, secret, nil)
	search := func(sender string) { _, _ = s.FindSigner(t.Context(), new(sigv4.Signature), sender, time.Now()) }
	var flood sync.WaitGroup
	defer flood.Wait()
	for range 600 {
		flood.Go(func() { search("flood") })
		if more {
			flood.Go(func() { time.Sleep(time.Millisecond); search("flood") })
		}
	}
	synctest.Wait()
	began := time.Now()
	search(sender)
	return time.Since(began)
}

func TestAFloodOfWrongSignaturesDelaysAnotherSenderByOneSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if waited := waitBehindFlood(t, "agent", false); waited > 2*searchTime {
			t.Errorf("the agent waited for %v", waited)
		}
	})
}

func TestAFloodOfWrongSignaturesFromAnAgentsOwnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if waited := waitBehindFlood(t, "flood", false); waited > 2*searchTime {
			t.Errorf("the agent waited for %v behind what came before it", waited)
		}
		waited := waitBehindFlood(t, "flood", true)
		knownbug.Open(t, "wrong-signatures-delay-first-request", waited <= 2*searchTime, "the agent waited for %v", waited)
	})
}

func TestSearchesThatGiveUpLeaveTheirLaneFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		_, secret := issue(t, access.NewStore(c, ""), "a")
		s := access.NewStore(slowSearch{c}, "")
		authenticate(t, s, secret, nil)
		search := func(within time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			_, err := s.FindSigner(ctx, new(sigv4.Signature), "one", time.Now())
			return err
		}
		var all sync.WaitGroup
		for i := range 100 {
			all.Go(func() { _ = search(time.Duration(i%10) * searchTime) }) // some give up just as their turn comes
		}
		if all.Wait(); !errors.Is(search(2*searchTime), errDown) {
			t.Error("the next search got no turn")
		}
	})
}

// A slowContext makes each wait of a search take searchTime.
type slowContext struct{ context.Context }

func (c slowContext) Done() <-chan struct{} {
	time.Sleep(searchTime)
	return c.Context.Done()
}

func TestRightSignaturesFromABusyAddressAllGetATurn(t *testing.T) {
	for _, wrongOnes := range []int{0, 1} {
		withFleet(t, nodetest.Options{}, func(t *testing.T, f *fleet) {
			const workers = 10
			s := f.store(0, "root")
			_, secret := issue(t, s, "a")
			var all sync.WaitGroup
			for i := range workers {
				isRight, signature := i >= wrongOnes, signedWith(t, secret, "auto")
				if !isRight {
					signature = signedWith(t, "wrong", "auto")
				}
				all.Go(func() {
					for range 50 {
						began := time.Now()
						signer, err := s.FindSigner(slowContext{t.Context()}, signature, "fleet", began)
						if waited := time.Since(began); isRight && (signer == nil || waited > 3*workers*searchTime) {
							t.Errorf("beside %d that sign wrongly, a search took %v (%v)", wrongOnes, waited, err)
						}
					}
				})
			}
			all.Wait()
		})
	}
}
