package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
)

// A commit whose span of doubt reaches back before a restart needs its session's reads from then. They
// are all known if the session has only gained reads since, and the commit is then judged like any other.
func TestARestartRejectsACommitOnlyIfItsSessionHasLostARead(t *testing.T) {
	for name, c := range map[string]struct{ meanwhile, want string }{
		"a fork":               {"child copy parent => copied 1", "accepted v3"},
		"a first fetch":        {"child get plan => v1 1", "accepted v3"},
		"a fork, and it moved": {"child copy parent => copied 1 \n owner put plan 2 => accepted v3", "stale_read plan:v1>v3"},
		"a read was replaced":  {"owner put list 2 => accepted v3 \n child put log x => stale_read list:v2>v3 \n child get list => v3 2", "unread_target notes"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{}, func(s *stage) {
				s.Run(`owner put plan 1 => accepted v1
					owner put list 1 => accepted v2
					parent get plan  => v1 1
					child get list   => v2 1
					sleep 1s
					child send early
					sleep 1s`)
				s.Run(c.meanwhile + "\n sleep 1s")
				s.Stop(0)
				s.restart(0)
				s.Run("child put notes x sent=early => " + c.want)
			})
		})
	}
}
