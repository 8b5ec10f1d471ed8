package access_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

func saveTable(t *testing.T, s *access.Store) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	s.Follow(ctx)
}

// copiedStore starts a node's store without a quorum, from files that have been given another time.
func (f *fleet) copiedStore(node int, modified time.Time) *access.Store {
	file := filepath.Join(f.dir, fmt.Sprint(node))
	all, err := filepath.Glob(file + "*")
	must(f.t, err)
	for _, name := range all {
		must(f.t, os.Chtimes(name, modified, modified))
	}
	s := access.NewStore(&cluster{down: true}, "root")
	s.KeepIn(file)
	s.Join(f.TokenPeers(node))
	return s
}

func TestTheTimesOfFilesDoNotSayWhichTableIsLater(t *testing.T) {
	withFleet(t, nodetest.Options{Nodes: 3}, func(t *testing.T, f *fleet) {
		issuer := f.store(0, "root")
		token, revoked := issue(t, issuer, "a")
		saveTable(t, f.store(1, "root"))
		access.NewStore(f.Nodes[1].Gateway(), "root").Join(f.TokenPeers(1)) // so that its file stays as it is
		must(t, issuer.Revoke(t.Context(), token.ID))
		_, good := issue(t, issuer, "b")
		saveTable(t, issuer)

		ahead, behind := f.copiedStore(0, time.Now().Add(-time.Hour)), f.copiedStore(1, time.Now())
		hasEnded := func(s *access.Store, secret string) bool {
			grant, err := s.LastKnown(t.Context(), secret, time.Now())
			must(t, err)
			return s.EndedElsewhere(t.Context(), grant)
		}
		if hasEnded(ahead, good) {
			t.Error("an earlier table has ended a token")
		}
		if !hasEnded(behind, revoked) {
			t.Error("a later table has not ended a revoked token")
		}
	})
}

func TestCopyingATablesFileDoesNotRenewTheTrustInIt(t *testing.T) {
	withFleet(t, nodetest.Options{}, func(t *testing.T, f *fleet) {
		s := f.store(0, "root")
		_, secret := issue(t, s, "a")
		saveTable(t, s)
		for _, age := range []time.Duration{time.Hour, 3 * time.Hour} {
			then := time.Now().Add(age)
			if _, err := f.copiedStore(0, then).LastKnown(t.Context(), secret, then); (err == nil) != (age == time.Hour) {
				t.Errorf("after %v the token gives: %v", age, err)
			}
		}
	})
}
