package monitor

import (
	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// A Reason says what is the matter with a session.
type Reason string

// The reasons for which a session keeps failing.
const (
	CarriedRead Reason = "carried_read" // a read from before its last accepted commit is stale
	BlindRetry  Reason = "blind_retry"  // it commits again without fetching what is stale
	Contention  Reason = "contention"   // it fetches again, but others keep getting there first
	ReplayedKey Reason = "replayed_key" // it sends a rejected commit again under the same key
	Unread      Reason = "unread_target"
	Pruned      Reason = "pruned"
	Refused     Reason = "refused" // its commits are malformed, forbidden or do not fit
)

// The reasons for which a session is listed even while its commits are accepted.
const (
	SharedName    Reason = "shared_name"
	NearReadLimit Reason = "near_read_limit"
)

// Reasons lists every Reason.
var Reasons = [...]Reason{CarriedRead, BlindRetry, Contention, ReplayedKey, Unread, Pruned, Refused, SharedName, NearReadLimit}

// Remedy tells an operator what is wrong and what to do about it.
func (r Reason) Remedy() string {
	switch r {
	case CarriedRead:
		return "A read from before its last accepted commit is stale. The agent must fetch that shard again, and plan again. " +
			"If its tasks have nothing to do with each other, give each a session name of its own. Scope commit (readgate cluster set --read-scope commit) " +
			"also ends this, but lets stale commits in unless the agents forget everything after each accepted commit."
	case BlindRetry:
		return "It commits again without fetching what is stale, which can never succeed. Show the model the rejection's text; " +
			"or stop the agent, and start it again with empty memory and a new session name."
	case Contention:
		return "It fetches again, but others change the shard before it commits. The dashboard's wasted attempts say what would help that shard."
	case ReplayedKey:
		return "It sends a rejected commit again under the same Idempotency-Key, which always gets the same answer. A new attempt needs a new key."
	case Unread:
		return "It writes a shard that it has not fetched. Have it GET the shard first, under the same session name, and check that no cache answers in Readgate's place."
	case Pruned:
		return "What it has read or sent is no longer known in full. Stop the agent, and start it again with empty memory: " +
			"under a new session name, or after its launcher has sent DELETE /v1/session."
	case Refused:
		return "Its commits are refused before they are judged. The code says why: mend the request, or the rights of its token."
	case SharedName:
		return "Several agents seem to use this one name, so they can overwrite each other unnoticed. Give each agent a session name of its own."
	case NearReadLimit:
		return "Once it passes its limit on distinct reads, every commit gets 410. Let the task end soon, and use a session name for each task."
	}
	return ""
}

// failed reports whether an event is a commit that failed through something that its
// session did. A 429 or a 503 is the cluster's failure, and is counted as such.
func failed(e *edge.Event) bool {
	if e.Outcome.Verdict != 0 {
		return wasted(e.Outcome.Verdict.Code())
	}
	return e.Code != "" && e.Kind == edge.KindCommit && e.Session != "" && e.Code != readgate.Unavailable && e.Code != readgate.Overloaded
}

// wasted reports whether a verdict throws a plan away. A broken bound or an empty folder only answers what was asked.
func wasted(verdict readgate.Code) bool {
	return verdict != readgate.Accepted.Code() && verdict != api.OutOfBounds && verdict != api.NothingToTake
}

// reasonFor explains a streak by the failure that it has just been extended with.
func (s *streak) reasonFor(f *Rejection) Reason {
	switch {
	case s.replays > 1: // one is only a request that was sent twice
		return ReplayedKey
	case f.Code == api.StaleRead && f.cause().Carried:
		return CarriedRead
	case f.Code == api.StaleRead && s.repeats-s.replays > 1:
		return BlindRetry
	case f.Code == api.StaleRead, f.Code == api.NotYourTurn:
		return Contention
	case f.Code == api.UnreadTarget:
		return Unread
	case f.Code == readgate.SessionPruned, f.Code == readgate.KeyExpired:
		return Pruned
	}
	return Refused
}
