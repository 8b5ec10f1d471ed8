package node_test

import (
	"strings"
	"testing"

	"readgate/internal/verify/knownbug"
)

// The first copy of the commit with the key k has gone to the node that is lost.
func TestRetryGainsNothingFromAnotherCommitWhileItsFirstNodeIsLost(t *testing.T) {
	for name, c := range map[string]struct{ before, between string }{
		"an accepted take": {
			`agent take queue/ mine/ key=t => nothing_to_take
			agent put notes x              => accepted v1
			owner put queue/a x            => accepted v2`,
			`agent take queue/ mine/ key=u => accepted v3 mine/a x`,
		},
		"a stale_read between two fetches": {
			readAndDecided,
			`agent get plan         => v3 2
			agent put notes y key=j => stale_read plan:v1>v3
			agent get plan          => v3 2`,
		},
		"a stale_read that names another shard": {
			readAndDecided,
			`agent get plan   => v3 2
			agent get news    => v0 absent
			owner put news 1  => accepted v4
			agent put notes y => stale_read news:v0>v4
			agent get news    => v4 1`,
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
