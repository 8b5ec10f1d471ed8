package consensus

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/core/rejoin"
)

// A learner gets its vote once it is as near to the end of the log as it will come. With a slower disk
// or a longer way than the others have, that is a steady time behind, and under load any number of entries.
// So the leader times it in laps, each to the index that had committed when the last one ended.
// While the learner gains on the log, each lap is shorter than the one before.

// longestLap is two syncs of a disk that has not stalled.
const longestLap = 2 * timing.StalledAfter

// A chase is one learner's present lap.
type chase struct {
	learner  cluster.MemberID
	goal     uint64
	began    time.Time
	previous time.Duration // 0 in the first lap
}

// caughtUp is called regularly with how far a learner's log has come, and how far the log has committed.
func (o *leaderState) caughtUp(learner cluster.MemberID, match, commit uint64) bool {
	if o.nearEnd(match, commit) {
		return true
	}
	c, next := o.chases[learner.Node()], chase{learner: learner, goal: commit, began: time.Now()}
	if c.learner == learner {
		if match < c.goal {
			return false
		}
		next.previous = time.Since(c.began)
	}
	o.chases[learner.Node()] = next
	return c.learner == learner && c.previous != 0 && c.previous <= next.previous && next.previous <= longestLap && !o.wouldHoldUp(learner)
}

func (o *leaderState) nearEnd(match, commit uint64) bool {
	return match > 0 && match+4*uint64(o.flightLimit()) >= commit
}

// wouldHoldUp reports whether every commit would wait for a learner that lags, since it would be one more
// voter beside one that is silent. It is false unless that one will be left out in time, which ends the wait.
// A voter whose node reports, but does not run it, never is.
func (o *leaderState) wouldHoldUp(learner cluster.MemberID) bool {
	voters := o.applied.voters()
	running := o.runningAmong(voters)
	silent := slices.ContainsFunc(voters, func(voter cluster.MemberID) bool { return !placement.Live(o.healthOf(voter.Node())) })
	return rejoin.MemberOf(learner.Node(), voters) == 0 && silent && running <= (len(voters)+1)/2 && o.mayExcuse()
}
