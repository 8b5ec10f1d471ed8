package admission

import "sync/atomic"

// Agents roam if more than one commit in strangerShare comes to a node that has served none of its attempt's reads.
// That is judged anew after roamingSample commits.
const strangerShare, roamingSample = 4, 64

// roaming says whether the attempts that end at a node have come from other nodes. Its counts need not be exact.
type roaming struct {
	commits, strangers atomic.Int64
	found              atomic.Bool
}

// noteCommit is told how many reads of a commit's attempt the node has served.
func (r *roaming) noteCommit(reads int) {
	if reads == 0 {
		r.strangers.Add(1)
	}
	if r.commits.Add(1)%roamingSample == 0 {
		r.found.Store(r.strangers.Swap(0)*strangerShare > roamingSample)
	}
}
