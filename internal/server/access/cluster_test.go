package access_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	core "readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

// storesOf returns a store on each node of a real cluster.
func storesOf(c *nodetest.Cluster) (stores []*access.Store) {
	for _, n := range c.Nodes {
		stores = append(stores, access.NewStore(n.Gateway(), ""))
	}
	return stores
}

func TestObserveModeLosesNoChangeOfTheTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		if _, err := c.Nodes[0].Choose(t.Context(), core.Choices{core.Observe: "true"}); err != nil {
			t.Fatal(err)
		}
		stores := storesOf(c)
		for range 5 {
			old, revoked := issue(t, stores[0], "old")
			var issued string
			var both sync.WaitGroup
			both.Go(func() { _, issued = issue(t, stores[1], "new") })
			both.Go(func() {
				if err := stores[2].Revoke(t.Context(), old.ID); err != nil {
					t.Error(err)
				}
			})
			both.Wait()
			time.Sleep(access.MaxTableAge)
			authenticate(t, stores[0], issued, nil)
			authenticate(t, stores[0], revoked, access.ErrUnknownToken)
		}
		report, err := c.Nodes[0].Gateway().Observed(t.Context())
		if counted := report.ScopeCommit.Commits; counted != 0 || err != nil {
			t.Errorf("observe mode has counted %d changes of the tokens", counted)
		}
	})
}

func TestRevocationsGetThroughWhileEveryNodeIssuesTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		stores, follower := storesOf(c), (c.Leader()+1)%3
		var old []access.Token
		for range 10 {
			token, _ := issue(t, stores[0], "old")
			old = append(old, token)
		}
		c.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond, Jitter: 10 * time.Millisecond})
		inTime := func(what string, change func(context.Context) error) {
			ctx, cancel := context.WithTimeout(t.Context(), timing.RequestTimeout)
			defer cancel()
			if err := change(ctx); err != nil {
				t.Errorf("%s: %v", what, err)
			}
		}
		issuing, stop := context.WithCancel(t.Context())
		var launchers sync.WaitGroup
		for i := range 48 {
			launchers.Go(func() {
				for issuing.Err() == nil && !t.Failed() {
					inTime("issuing", func(ctx context.Context) error {
						_, _, err := stores[i%3].Issue(ctx, access.Grant{Holder: "task", Reset: true})
						return err
					})
				}
			})
		}
		for _, token := range old {
			inTime("revoking", func(ctx context.Context) error { return stores[follower].Revoke(ctx, token.ID) })
		}
		stop()
		launchers.Wait()
	})
}

func TestAFullTableRefusesTokensAndStillRevokes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := access.NewStore(new(cluster), "")
		first, _ := issue(t, s, "first")
		wide := access.Grant{Holder: "wide"}
		for i := range 100 {
			wide.Read = append(wide.Read, fmt.Sprint(strings.Repeat("x", 500), i, "/"))
		}
		var refused error
		var mu sync.Mutex
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				_, _, err := s.Issue(t.Context(), wide)
				mu.Lock()
				defer mu.Unlock()
				refused = errors.Join(refused, err)
			})
		}
		if err := s.Revoke(t.Context(), first.ID); err != nil {
			t.Error(err)
		}
		all.Wait()
		refusal, _ := errors.AsType[*readgate.Refusal](refused)
		tokens, err := s.List(t.Context())
		if refusal == nil || refusal.Code != readgate.TooLarge || !strings.Contains(refusal.Detail, "revoke") || len(tokens) < 80 || err != nil {
			t.Errorf("%d tokens were issued (%v), and the rest got %.200v", len(tokens), err, refused)
		}
	})
}
