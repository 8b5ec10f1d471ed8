package access_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/server/access"
)

func TestExpiredTokensMakeRoomForNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := access.NewStore(new(cluster), "")
		_, lasting := issue(t, s, "lasting")
		fill := func() (issued int) {
			grant := access.Grant{Holder: "hourly", Read: []string{strings.Repeat("f", 400<<10)}, Expires: time.Now().Add(time.Hour)}
			for ; ; issued++ {
				if _, _, err := s.Issue(t.Context(), grant); err != nil {
					return issued
				}
			}
		}
		first := fill()
		time.Sleep(2 * time.Hour)
		if second := fill(); first == 0 || second != first {
			t.Errorf("the table took %d tokens, and %d once those had expired", first, second)
		}
		authenticate(t, s, lasting, nil)
	})
}
