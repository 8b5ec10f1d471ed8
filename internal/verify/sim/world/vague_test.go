package world

import (
	"net/http"
	"testing"
	"time"

	"readgate/internal/verify/history"
)

func TestASlowCommitIsVagueUnlessItsNodeHasAnsweredInTime(t *testing.T) {
	w := &world{began: time.Unix(1, 0)}
	at := func(ms time.Duration) time.Time { return w.began.Add(ms * time.Millisecond) }
	here, elsewhere := &connection{process: new(incarnation)}, &connection{process: new(incarnation)}
	for name, c := range map[string]struct {
		opened, answered, fetched time.Duration
		fetchedOn                 *connection
		vague                     bool
	}{
		"a quick commit":             {1, 100, 101, here, false},
		"a slow body":                {1, 900, 100, here, false},
		"a slow head":                {120, 900, 100, here, true},
		"a slow leader":              {1, 900, 101, here, true},
		"only another node is quick": {1, 900, 100, elsewhere, true},
	} {
		commit := &exchange{Op: &history.Op{Kind: history.Commit, StartNanos: w.nanosOf(at(0))}, conn: here, opened: at(c.opened), written: at(c.answered)}
		fetch := &exchange{Op: &history.Op{Kind: history.Get, Status: http.StatusOK}, conn: c.fetchedOn, begun: at(50), written: at(c.fetched)}
		if w.markVague([]*exchange{commit, fetch}); commit.Vague != c.vague {
			t.Errorf("%s: vague is %t", name, commit.Vague)
		}
	}
}
