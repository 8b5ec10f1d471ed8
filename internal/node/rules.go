package node

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/base/wanted"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

const (
	// proposeEvery is how often a change of the rules is asked for until the map shows it.
	proposeEvery = 20 * time.Millisecond
	// storeDefaultsAfter is how long an upgraded cluster waits for a node whose flags choose
	// a rule that it has not stored. From then on such a flag has to agree with the default.
	storeDefaultsAfter = 5 * time.Minute
)

// Choose stores choices among the cluster's rules, and returns its settings. Every
// commit that any node decides from then on is judged by them.
//
// It proposes them again only if its last proposal is known to have lost to another. Otherwise it might undo a later change.
// Choices that are in force already are affirmed, since they may be meant to overrule a change that hangs.
func (n *Node) Choose(ctx context.Context, choices cluster.Choices) (cluster.Settings, error) {
	settings, err := n.gateway.Settings(ctx)
	if err != nil {
		return settings, err
	}
	if !inForce(choices, settings) {
		return n.ChooseAtFloor(ctx, choices, math.MaxInt64)
	}
	if err := consensus.Affirm(wanted.While(ctx, nil), n.peer); err != nil { // which undoes nothing, however late it comes
		return settings, err
	}
	if settings, err = n.gateway.Settings(ctx); err == nil && !inForce(choices, settings) {
		err = errOvertaken
	}
	return settings, err
}

func inForce(choices cluster.Choices, s cluster.Settings) bool {
	next, err := s.With(choices)
	return err == nil && next == s
}

// ChooseAtFloor is Choose for a run of a restore. It changes nothing once another run has raised the floor.
func (n *Node) ChooseAtFloor(ctx context.Context, choices cluster.Choices, floor readgate.Position) (cluster.Settings, error) {
	proposedAt, overtaken := uint64(math.MaxUint64-1), false
	settings, err := n.change(ctx, func(s cluster.Settings) cluster.Choices {
		if s.Floor > floor {
			return nil
		}
		if s.Rules.Version > proposedAt+1 {
			overtaken = !inForce(choices, s)
			return nil
		}
		proposedAt = s.Rules.Version
		return choices
	})
	if err == nil && overtaken {
		err = errOvertaken
	}
	return settings, err
}

var errOvertaken = &readgate.Refusal{
	Code:   readgate.PreconditionFailed,
	Detail: "Others changed the cluster's settings meanwhile, and yours are not in force: see readgate cluster status, and set them again if you still want them.",
}

// chooseUnstored is Choose for those rules only that the cluster has not stored.
func (n *Node) chooseUnstored(ctx context.Context, choices cluster.Choices) (cluster.Settings, error) {
	return n.change(ctx, func(s cluster.Settings) cluster.Choices { return s.Unstored(choices) })
}

// change proposes what choose makes of the current settings, until that changes nothing.
func (n *Node) change(ctx context.Context, choose func(cluster.Settings) cluster.Choices) (cluster.Settings, error) {
	for proposed := false; ; proposed = true {
		current, err := n.gateway.Settings(ctx)
		if err != nil {
			return current, err
		}
		choices := choose(current)
		next, err := current.With(choices)
		if err == nil && next == current && proposed {
			// This does nothing but take a position, so that a backup has one with the new settings. If it fails, the next request takes one.
			_ = n.gateway.Partitions.Spend(ctx, 0, new(event.Spent))
		}
		if err != nil || next == current {
			return current, err
		}
		err = n.peer.ProposeRules(ctx, current.Rules.Version, choices)
		if err != nil && !inForce(choices, n.directory.Map().Settings) { // the change that has made it unwanted may be its own
			return current, err
		}
		wait.For(ctx, proposeEvery)
	}
}

// startRules brings the rules that the node was started with and the cluster's into line,
// or else fails the node. The function that it returns ends that work.
func (n *Node) startRules() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	release, done := func() {}, make(chan struct{})
	if len(n.cfg.Rules) > 0 {
		release = n.gateway.HoldCommits()
	}
	go func() {
		defer close(done)
		if err := n.agreeOnRules(ctx); err != nil {
			if ctx.Err() == nil {
				n.fail(err)
			}
			return
		}
		release()
		n.rulesAgree.Store(true)
		n.storeDefaults(ctx)
	}()
	return func() { cancel(); <-done }
}

// agreeOnRules fails if the node was started with a rule for which the cluster has stored another value.
// Otherwise it returns once the node's map has the cluster's rules, and not just those on its disk.
func (n *Node) agreeOnRules(ctx context.Context) error {
	if n.cfg.ReplaceRules && !n.cfg.AgentsHaveStopped {
		settings, err := n.gateway.Settings(ctx)
		if err == nil {
			err = settings.CheckRenaming(n.cfg.Rules)
		}
		if err != nil {
			return err
		}
	}
	if n.cfg.ReplaceRules {
		if _, err := n.change(ctx, func(cluster.Settings) cluster.Choices { return n.cfg.Rules }); err != nil { // to give up would stop the node
			return err
		}
	}
	naming, rest := n.cfg.Rules.SplitNaming()
	settings, err := n.awaitNaming(ctx, naming)
	if err != nil {
		return err
	}
	ours, theirs := settings.CompareNaming(naming)
	if len(ours) > 0 && settings.Rules.Naming.Origin == cluster.NamingOfNodes {
		return errRenames(ours, theirs)
	}
	if len(rest) > 0 && !n.cfg.ReplaceRules {
		if settings, err = n.chooseUnstored(ctx, rest); err != nil {
			return err
		}
		flagged, err := settings.With(rest)
		if err != nil {
			return err
		}
		for name, value := range flagged.Stored() {
			if stored := settings.Stored()[name]; stored != value {
				ours[name], theirs[name] = value, stored
			}
		}
	}
	if len(ours) == 0 {
		return nil
	}
	given := strings.Join(ours.Flags(), " ")
	return fmt.Errorf("it was started with %s, but the cluster has %s: take that out of the node's flags, environment or config file; "+
		"to change it for the whole cluster, then run: readgate cluster set %s", given, strings.Join(theirs.Flags(), " "), given)
}

// storeDefaults completes the rules of a cluster that has come from format 4.
func (n *Node) storeDefaults(ctx context.Context) {
	m, err := n.directory.Serving(ctx)
	if err != nil || len(m.Settings.Unstored(cluster.Defaults())) == 0 {
		return
	}
	if wait.For(ctx, storeDefaultsAfter) {
		_, _ = n.chooseUnstored(ctx, cluster.Defaults()) // it fails only when the node stops
	}
}
