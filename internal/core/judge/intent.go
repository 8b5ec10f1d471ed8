package judge

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// A Policy says what a commit's reads mean for it.
type Policy uint8

const (
	// Enforce is the usual policy: the commit is applied only if its reads are current.
	Enforce Policy = iota
	// Observe applies the commit whatever its reads were, and notes the verdict that it would otherwise have had.
	Observe
	// Force is for an operator's commit. It rests on no reads, waits for no turn and may replace any shard.
	Force
	// RejectOnly is for a commit whose client has already had a 503. It may be rejected, but is never applied.
	RejectOnly
)

// An Intent is what a commit asks for.
type Intent struct {
	Session   string
	SessionID readgate.ID
	Policy    Policy
	Scope     readgate.Scope
	// Writes each name a different shard.
	Writes []readgate.Write
	// Take is set if the gateway chooses the writes: the delete of one shard, and then its copy under a new name.
	// There are none if it has found nothing to take.
	Take *readgate.Take

	// Key is where the outcome is stored. Internal is set if the gateway made it up.
	Key      readgate.ID
	Internal bool
	// Digest tells the request from any other with its key, and RequestID this sending of it from any other.
	Digest    [16]byte
	RequestID event.RequestID
	// Call is set if the client can still cancel the commit.
	Call event.Call

	// Echo, if set, says that the plan rests on what the rejection with this offer showed.
	Echo event.OfferID
	// AskForVersions is set if the client is a model, which can be asked to name the version that a write rests on.
	AskForVersions bool
	// Revokes are the tokens that the writes withdraw.
	Revokes []sequencer.Token
}

// ScopeUnder returns the scope that the commit is in.
func (in *Intent) ScopeUnder(rules *cluster.Rules) readgate.Scope {
	if in.Scope != readgate.ScopeOfCluster {
		return in.Scope
	}
	return rules.Scope
}

// NeedsNoRead reports whether rule 6 is waived for a write. In scope session an append, an add and a take make sense on any version.
func (in *Intent) NeedsNoRead(w *readgate.Write, rules *cluster.Rules) bool {
	anyVersion := w.Kind == readgate.Append || w.Kind == readgate.Add || w.Kind == readgate.TakeLine || in.Take != nil
	return anyVersion && in.ScopeUnder(rules) == readgate.ScopeSession && in.Policy != Force
}

// PolicyUnder returns the commit's policy in a cluster whose rules may say to observe every agent's commit.
func (in *Intent) PolicyUnder(rules *cluster.Rules) Policy {
	if in.Policy == Enforce && rules.Observe {
		return Observe
	}
	return in.Policy
}

// TakesTurns reports whether the commit has a place in the queues for contended shards.
func (in *Intent) TakesTurns(rules *cluster.Rules) bool {
	return in.PolicyUnder(rules) == Enforce && !rules.NoTurns
}
