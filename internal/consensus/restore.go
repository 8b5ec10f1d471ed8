package consensus

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A RestoreStep raises the floor of a restored cluster, or ends one of the restrictions that it is
// founded with. None is ever undone. Each step is a new version of the rules, so a commit
// that was judged before it is not placed after it.
type RestoreStep struct {
	kind  uint8
	floor readgate.Position
}

const (
	begin = iota
	open
	liftQuarantine
	giveUpBundles // see blocked.go
)

// Begin raises the floor, and with it the sequencer's position, unless the cluster has opened.
func Begin(floor readgate.Position) RestoreStep { return RestoreStep{begin, floor} }

// Open has the cluster serve agents, if all of the backup has been loaded above the floor that it still has.
func Open(floor readgate.Position) RestoreStep { return RestoreStep{open, floor} }

// LiftQuarantine has the cluster trust new sessions, since no earlier agent is left.
func LiftQuarantine() RestoreStep { return RestoreStep{kind: liftQuarantine} }

// ErrBegunAgain refuses to open a cluster whose floor has risen, perhaps above shards that were loaded before.
var ErrBegunAgain = errors.New("the restore has begun again")

// Fields implements wire.Message.
func (s *RestoreStep) Fields(c *wire.Codec) {
	wire.Int(c, &s.kind)
	wire.Int(c, &s.floor)
}

func (s RestoreStep) applyTo(settings cluster.Settings) cluster.Settings {
	next := settings
	switch {
	case s.kind == begin && next.Awaits != 0:
		next.Floor = max(next.Floor, s.floor)
	case s.kind == open && next.Floor == s.floor:
		next.Awaits = 0
	case s.kind == liftQuarantine:
		next.Restored = false
	}
	if next != settings {
		next.Rules.Version++
	}
	return next
}

func (o *leaderState) onRestoreStep(step *RestoreStep) error {
	if step.kind == giveUpBundles {
		return o.onGiveUp(step.floor)
	}
	next := o.amend()
	next.Settings = step.applyTo(next.Settings)
	return nil
}

// Advance returns once the step has been taken, now or before.
func (p *Peer) Advance(ctx context.Context, step RestoreStep) error {
	for ctx.Err() == nil {
		m, err := p.Directory.Serving(ctx)
		if err != nil {
			return err
		}
		switch closed := step.kind == open && m.Settings.Awaits != 0; {
		case step.kind == open && m.Settings.Floor > step.floor: // also if the other run has opened the cluster
			return ErrBegunAgain
		case !closed && step.applyTo(m.Settings) == m.Settings:
			return nil
		}
		if err := askForChange(ctx, p, rpc.Advance, &step); err != nil {
			return err
		}
		time.Sleep(timing.ReportTicks * timing.RaftTick)
	}
	return ctx.Err()
}
