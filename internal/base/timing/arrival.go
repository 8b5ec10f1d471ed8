package timing

import "time"

// How exactly requests and answers are placed in the order. These bound the windows
// in which a fetch can pass for one that was answered before a commit arrived.
const (
	// MaxDatingError is the most by which a request is taken to have arrived later than it did.
	MaxDatingError = 20 * time.Millisecond
	// DatingSlack is how much later than the leader says a gateway may take a position to have been reached.
	// The leader allows for that, so an agent's next request never seems to come before its last answer.
	DatingSlack = 250 * time.Microsecond
	// DriftShare is how much faster one clock may run than another: by one part in so many.
	DriftShare = 2000
	// MaxBlindSpell is how long a node may have left a socket alone before it counts as having stalled.
	MaxBlindSpell = 100 * time.Millisecond
	// MaxJoinedGap is the longest time between two polls in which several packets count as having come with the last of them.
	MaxJoinedGap = 30 * time.Millisecond
	// RollCallWait is how long a commit waits to hear what another node has seen. That node is then not waited for until it has answered.
	RollCallWait = 150 * time.Millisecond
	// BriefRollCall takes its place for a commit that shows no sign of a stale plan, so that the loss of a node holds up few.
	BriefRollCall = 50 * time.Millisecond
	// NewsWithin is how long after a session's last fetch or accepted commit its commits hold a roll call. By then a dropped
	// answer is in the log, and a copy from before that time has been decided or told of.
	NewsWithin = AnswerWithin
	// UnwrittenFor is how long the answer to a fetch may still be unwritten, after the time that a node gives to its record.
	UnwrittenFor = PromptAnswer + MaxDatingError
	// PromptAnswer is how soon after its read was placed an answer must be complete to need no second record.
	PromptAnswer = 50 * time.Millisecond
)
