package consensus

import (
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A RestoreStep ends one of the restrictions that a restored cluster is founded
// with. None is ever put back. Each step is a new version of the rules, so a commit
// that was judged before it is not placed after it.
type RestoreStep uint8

// The steps, in their order.
const (
	Open           RestoreStep = iota // the backup is loaded: serve agents
	LiftQuarantine                    // no earlier agent is left: trust new sessions
)

// Fields implements wire.Message.
func (s *RestoreStep) Fields(c *wire.Codec) { wire.Int(c, s) }

func (s RestoreStep) applyTo(settings cluster.Settings) cluster.Settings {
	next := settings
	if s == Open {
		next.Awaits = 0
	} else {
		next.Restored = false
	}
	if next != settings {
		next.Rules.Version++
	}
	return next
}

func (o *leaderState) onRestoreStep(step *RestoreStep) error {
	next := o.amend()
	next.Settings = step.applyTo(next.Settings)
	return nil
}

// Advance returns once the step has been taken, now or before.
func (p *Peer) Advance(ctx context.Context, step RestoreStep) error {
	for ctx.Err() == nil {
		m, err := p.Directory.Serving(ctx)
		if err != nil || step.applyTo(m.Settings) == m.Settings {
			return err
		}
		if err := askForChange(ctx, p, rpc.Advance, &step); err != nil {
			return err
		}
		time.Sleep(timing.ReportTicks * timing.RaftTick)
	}
	return ctx.Err()
}
