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
// with. None is ever put back, so a node whose map is out of date can only be
// too strict.
type RestoreStep uint8

// The steps, in their order.
const (
	Open           RestoreStep = iota // the backup is loaded: serve agents
	LiftQuarantine                    // no earlier agent is left: trust new sessions
)

// Fields implements wire.Message.
func (s *RestoreStep) Fields(c *wire.Codec) { wire.Int(c, s) }

func (s RestoreStep) applyTo(settings cluster.Settings) cluster.Settings {
	if s == Open {
		settings.Awaits = 0
	} else {
		settings.Restored = false
	}
	return settings
}

func (p *Peer) onRestoreStep(step RestoreStep) error {
	o := p.leaderState()
	if o == nil {
		return errNotLeader
	}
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
		leader, _ := p.Directory.Leader()
		_ = p.RPC.Call(ctx, time.Second, leader.Address, rpc.Advance, &step, &rpc.None{}) // the map will tell
		time.Sleep(timing.ReportTicks * timing.RaftTick)
	}
	return ctx.Err()
}
