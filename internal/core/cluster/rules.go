package cluster

import (
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// Rules are the settings that change a commit's verdict.
type Rules struct {
	// Scope is how long a read counts, unless the agent's token says otherwise.
	Scope readgate.Scope
	// KeyRetention is how long the outcomes of idempotency keys are held.
	KeyRetention time.Duration
	// Turns is set if the writers of a contended shard are given turns.
	Turns bool
	// Observe is set if commits that would be rejected for their reads are applied instead.
	Observe bool
}

// Fields implements wire.Message.
func (r *Rules) Fields(c *wire.Codec) {
	wire.Int(c, &r.Scope)
	wire.Int(c, &r.KeyRetention)
	c.Bool(&r.Turns)
	c.Bool(&r.Observe)
}
