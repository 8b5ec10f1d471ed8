package access_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

func TestARetiredTokenDoesNothingOnANodeThatHasNoTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := nodetest.Start(t, nodetest.Options{Nodes: 1}).Nodes[0].Gateway()
		admitted := func() (*access.Store, *access.Grant) {
			s := access.NewStore(g, "old")
			return s, s.Known("old", time.Now())
		}
		refused := func(what string, err error, code readgate.Code) {
			t.Helper()
			if refusal, ok := errors.AsType[*readgate.Refusal](err); !ok || refusal.Code != code {
				t.Errorf("%s ended in %v", what, err)
			}
		}
		s, old := admitted()
		refused("retiring itself", s.Retire(access.WithGrant(t.Context(), old), "old"), readgate.PreconditionFailed)
		_, issued := issue(t, s, "ann")
		refused("retiring an issued token", s.Retire(t.Context(), issued), readgate.PreconditionFailed)
		for range 2 {
			if err := s.Retire(t.Context(), "old"); err != nil {
				t.Fatal(err)
			}
		}
		authenticate(t, s, "old", access.ErrUnknownToken)

		_, old = admitted()
		refused("a read", old.Check(t.Context()), access.Unauthorized)
		s, old = admitted()
		_, _, err := s.Issue(access.WithGrant(t.Context(), old), access.Grant{Holder: "heir", Admin: true})
		refused("issuing a token", err, access.Unauthorized)
		_, old = admitted()
		_, err = g.Commit(t.Context(), gateway.CommitRequest{Session: "a", Right: old, Writes: []readgate.Write{{Shard: "plan"}}})
		refused("a commit", err, access.Unauthorized)
	})
}
