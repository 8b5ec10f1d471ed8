package judge

// This file has the tests that look at no shard.

import (
	"fmt"

	"readgate"
)

// These refusals are given in many places.
var (
	ErrUnavailable = &readgate.Refusal{
		Code:   readgate.Unavailable,
		Detail: "The cluster could not answer in time; send the same request again, with the same Idempotency-Key if it had one.",
	}
	ErrPruned = &readgate.Refusal{
		Code:   readgate.SessionPruned,
		Detail: "What this session has read is no longer known in full and this request applied nothing; stop, and start again with empty memory.",
	}
)

var (
	errCancelled = &readgate.Refusal{
		Code:   readgate.Cancelled,
		Detail: "Your client cancelled this call and nothing was written; make a new call if you still want the change.",
	}
	errTakeInScopeCommit = &readgate.Refusal{
		Code:   readgate.BadRequest,
		Detail: `Nothing was taken, because a take needs the read scope "session": read the shard, then delete it and write it under its new name in one commit.`,
	}
)

// testSender refuses a session that may not commit (rule 9), or that has called this commit off.
// The sequencer sends back a commit whose view misses a notice.
func (t *trial) testSender() bool {
	switch {
	case t.Barred != nil:
		return t.refuse(t.Barred)
	case t.Deferred:
		return t.needs(NeedFence)
	case t.policy == RejectOnly && (t.Rules.Observe || t.View.Pruned):
		return t.refuse(ErrUnavailable) // no rejection can come of it
	}
	if cancelled, spends := t.View.Cancelled(t.in.Call); cancelled {
		t.j.Spends = spends
		return t.refuse(errCancelled)
	}
	return t.View.Pruned && t.policy == Enforce && t.refuse(ErrPruned)
}

// testRequest refuses a take that the rules do not allow, and has any other choose its shard. Only a key with
// no outcome comes here, so a retry is still replayed after those rules have changed.
func (t *trial) testRequest() bool {
	switch {
	case t.takesLine() && t.scope != readgate.ScopeSession:
		return t.refuse(lineTakeNeeds(`the read scope "session"`))
	case t.takesLine() && !t.Rules.Parts.Match(t.in.Writes[0].Shard):
		return t.refuse(lineTakeNeeds("its shard to be under --parts"))
	case t.in.Take == nil || t.policy == RejectOnly:
		return false
	case t.scope != readgate.ScopeSession:
		return t.refuse(errTakeInScopeCommit)
	}
	return len(t.Targets) == 0 && t.needs(NeedChoice)
}

func (t *trial) takesLine() bool {
	return len(t.in.Writes) == 1 && t.in.Writes[0].Kind == readgate.TakeLine
}

func lineTakeNeeds(what string) *readgate.Refusal {
	return &readgate.Refusal{Code: readgate.BadRequest, Detail: fmt.Sprintf("Nothing was taken, because the take of a line needs %s: read the shard, and edit the line.", what)}
}
