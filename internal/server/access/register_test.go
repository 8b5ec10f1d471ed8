package access_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"readgate/internal/server/access"
)

func begins(t *testing.T, s *access.Store, holder string, agentsHaveStopped, want bool) {
	t.Helper()
	if _, err := s.BeginEpoch(t.Context(), []string{holder}, agentsHaveStopped); (err == nil) != want {
		t.Errorf("beginning an epoch for %s: %v", holder, err)
	}
}

func TestATableOfVersion7MayHaveForgottenAnyHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		s := access.NewStore(c, "")
		begins(t, s, "first", false, true)
		token, _ := issue(t, s, "gone")
		must(t, s.Revoke(t.Context(), token.ID))
		var table map[string]json.RawMessage
		must(t, json.Unmarshal(c.doc.Content, &table))
		delete(table, "register")
		c.doc.Content, _ = json.Marshal(table)
		s = access.NewStore(c, "")
		issue(t, s, "other")
		begins(t, s, "gone", false, false)
		begins(t, s, "gone", true, true)
		if err := s.RetireEpoch(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		begins(t, s, "new", false, true)
	})
}

func TestARegisterThatIsFullForgetsOnTheSafeSide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := access.NewStore(new(cluster), "")
		name := func(i int) string { return fmt.Sprint(strings.Repeat("字", 60), i) }
		var all sync.WaitGroup
		for i := range 1500 {
			all.Go(func() {
				token, _ := issue(t, s, name(i))
				if err := s.Revoke(t.Context(), token.ID); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		begins(t, s, name(0), false, false)
		begins(t, s, "new", false, false)
	})
}
