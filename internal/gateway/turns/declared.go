package turns

// The writers of a declared shard mostly merge, and need no turns. A queue would hold them all up for one slip.
// But some PUTs are refused whenever the shard has moved, and then only the quickest writer would ever get through.
// So a session claims such a shard only once it is starving. A turn alone that holds up others is followed by a recovery.

import (
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
)

func declaredIn(directory *cluster.Directory) func(shard string) bool {
	return func(shard string) bool {
		m := directory.Map()
		return m != nil && m.Settings.Rules.Merges.Declare(shard)
	}
}

// claimsDeclared reports whether the keeper is to hear of the declared shards among a rejected commit's writes. It is if the commit has lost on one.
// A keeper of version 9 would queue every loser, so until version 10 the gateway counts the losses first.
func (c *Client) claimsDeclared(writes []string, outcome *readgate.Outcome, s *streak) bool {
	if s.losses < starvingLosses && c.directory.Version() < 10 {
		return false
	}
	declared := declaredIn(c.directory)
	return outcome.Verdict == readgate.NotYourTurn && slices.ContainsFunc(outcome.Shards, declared) ||
		slices.ContainsFunc(outcome.Stale, func(r readgate.ShownRead) bool {
			return r.Whole() && declared(r.Name) && slices.Contains(writes, r.Name)
		})
}

// claimable returns those of the writes of a session's latest loss that it may claim. w has yet to count that loss, and is nil at the first.
func (q *Queues) claimable(w *waiter, writes []string) []string {
	if w != nil && w.losses+1 >= starvingLosses {
		return writes
	}
	return slices.DeleteFunc(slices.Clone(writes), q.declared)
}

// leftToMerges reports whether the shard is a declared one that recovers. Its starving writers' reads wait meanwhile, so that the oldest has the next turn.
func (s *shard) leftToMerges(now time.Time) bool { return s.declared && now.Before(s.recoversTil) }
