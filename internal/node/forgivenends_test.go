package node_test

import (
	"strings"
	"testing"

	"readgate/internal/verify/knownbug"
)

// The first copy of the commit with the key k has gone to the node that is lost.
func TestRetryGainsNothingFromAnotherCommitWhileItsFirstNodeIsLost(t *testing.T) {
	const twoSetbacks = `agent get plan => v3 2
		agent put out x key=h => stale_read plan:v1>v3
		agent put notes y     => accepted v4
		owner put plan 3      => accepted v5
		agent get plan        => v5 3
		agent put out x key=i => stale_read plan:v3>v5
		agent get news        => v0 absent
		agent put status x    => accepted v6
		`
	for name, c := range map[string]struct{ before, between string }{
		"two setbacks, and a fetch of what they named": {
			readAndDecided,
			twoSetbacks + `
			owner put news 1 => accepted v7
			agent get news   => v7 1
			agent get plan   => v5 3`,
		},
		"two setbacks, and an accept that ends their count": {
			readAndDecided,
			twoSetbacks + `
			owner put task 1   => accepted v7
			agent put task x   => unread_target task
			agent append log x => accepted v8
			owner put news 1   => accepted v9
			agent get news     => v9 1
			agent append log y => accepted v10`,
		},
		"three setbacks": {
			readAndDecided,
			twoSetbacks + `
			owner put news 1      => accepted v7
			agent get news        => v7 1
			agent put out x key=j => stale_read news:v0>v7
			agent get task        => v0 absent
			agent put other x     => accepted v8
			owner put task 1      => accepted v9
			agent get task        => v9 1`,
		},
		"an accepted take": {
			`agent take queue/ mine/ key=t => nothing_to_take
			agent put notes x              => accepted v1
			owner put queue/a x            => accepted v2`,
			`agent take queue/ mine/ key=u => accepted v3 mine/a x`,
		},
		"an accepted add": {
			`owner put n {"n":0}            => accepted v1
			agent add n /n -1 min=0 key=t => out_of_bounds n
			owner put n {"n":5}            => accepted v2`,
			`agent add n /n -1 min=0 key=u => accepted v3`,
		},
		"an accepted create": {
			`owner put lock 1    => accepted v1
			agent put lock mine => unread_target lock
			owner delete lock   => accepted v2`,
			`agent put lock mine key=u => accepted v3
			agent delete lock key=v    => accepted v4`,
		},
		"a stale_read between two fetches": {
			readAndDecided,
			`agent get plan         => v3 2
			agent put notes y key=j => stale_read plan:v1>v3
			agent get plan          => v3 2`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, lost, _ := s.roles()
				s.Run(c.before)
				s.Kill(lost)
				s.Run(c.between)
				got := s.Do("agent put order old key=k")
				knownbug.Open(s.t, "kb7-retry-after-503", !strings.HasPrefix(got, "accepted"), "the retry got %s", got)
			})
		})
	}
}

func TestStaleReadThatNamesAnotherShardEndsNoForgivenRead(t *testing.T) {
	withANodeLost(t, readAndDecided, "agent get plan => v3 2", "agent get news => v0 absent", "owner put news 1 => accepted v4",
		"agent put notes y => stale_read news:v0>v4", "agent get news => v4 1", "agent put order old key=k => stale_read plan:v1>v3",
		"agent get plan => v3 2", "agent put order new key=l => accepted v5")
}
