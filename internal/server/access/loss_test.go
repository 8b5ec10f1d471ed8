package access_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

func TestARevocationThatAVouchLosesRevivesNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		stores := storesOf(c)
		leaked, leakedSecret := issue(t, stores[2], "leaked")
		_, goodSecret := issue(t, stores[2], "good")
		c.Net.Partition([]string{nodetest.Address(2)}, []string{nodetest.Address(0), nodetest.Address(1)})
		must(stores[0].Revoke(t.Context(), leaked.ID))
		c.Crash(0, 1)
		c.Net.Heal()
		for i := range 2 {
			c.Disks[i] = vfs.NewCrashableMem()
			c.Restart(i)
		}
		time.Sleep(5 * time.Second)
		must(c.Nodes[0].Vouch(t.Context(), 0))

		stores = append(storesOf(c), stores[2]) // the last has the table from before in its cache
		expect := func(ofLeaked, ofGood error) {
			t.Helper()
			for i, s := range stores {
				for secret, want := range map[string]error{leakedSecret: ofLeaked, goodSecret: ofGood} {
					if _, err := s.Authenticate(t.Context(), secret, time.Now()); !errors.Is(err, want) {
						t.Errorf("store %d: got %v, want %v", i, err, want)
					}
				}
			}
		}
		expect(access.ErrSuspendedToken, access.ErrSuspendedToken)
		_, newSecret := issue(t, stores[1], "new")
		_, err := stores[3].Authenticate(t.Context(), newSecret, time.Now())
		must(err)
		expect(access.ErrSuspendedToken, access.ErrSuspendedToken)
		must(stores[3].Revoke(t.Context(), leaked.ID))
		must(stores[0].ResumeAll(t.Context()))
		time.Sleep(access.MaxTableAge)
		expect(access.ErrUnknownToken, nil)
	})
}
