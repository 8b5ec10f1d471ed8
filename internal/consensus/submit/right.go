package submit

import (
	"context"

	"readgate/internal/core/sequencer"
)

// A Right is what allows a change, for as long as it lasts.
type Right interface {
	// Claim returns what the leader is to check, or a *readgate.Refusal if the right is known to have ended.
	Claim() (sequencer.Right, error)
	// Recheck takes the leader's answer to a claim that it did not accept. It returns a *readgate.Refusal, or
	// else waits until Claim has something newer to say.
	Recheck(context.Context, sequencer.Result) error
}
