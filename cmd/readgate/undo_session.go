package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
)

// A sessionRevert is revert --session.
type sessionRevert struct {
	cmd         *cobra.Command
	session     string
	since       pointValue
	dryRun, yes bool

	nodes  *roamer
	shards []*shardRevert
	joint  []jointCommit
}

// A shardRevert is what the session has done to one shard, and what becomes of that.
type shardRevert struct {
	first, last operator.Write
	// changes counts its writes, and version is the one that the last made.
	changes int
	version readgate.Position
	// intruder is the first version that someone else made between the session's own, or 0.
	intruder readgate.Position
	operator.Undo

	// movedTo may have its text. origins are the deleted shards that it is the new name of.
	movedTo, origins []*shardRevert

	heldBy   string // the shard that is left, if this one is undoHeld
	isSource bool   // it is held because it was moved, and not because it may have another's text
}

// undoHeld is the state of a shard that is linked to one that is left.
const undoHeld operator.UndoState = "held"

// leftStates are those in which the session's changes stand.
var leftStates = []operator.UndoState{operator.UndoOvertaken, operator.UndoTooRecent, operator.UndoGone, operator.UndoInvalid, operator.UndoTooLarge, undoHeld}

func newSessionRevert(cmd *cobra.Command) *sessionRevert {
	r, f := &sessionRevert{cmd: cmd}, cmd.Flags()
	f.StringVar(&r.session, "session", "", "undo the changes of the session with this `name`, or of holder/*")
	f.Var(&r.since, "since", "undo its changes after this position, or from this time or age, such as 10m")
	f.BoolVar(&r.dryRun, "dry-run", false, "only show what --session would do")
	f.BoolVarP(&r.yes, "yes", "y", false, "do that without asking, also on a terminal")
	cmd.MarkFlagsRequiredTogether("session", "since")
	return r
}

// checkArgs tells the two forms of revert apart.
func (r *sessionRevert) checkArgs(cmd *cobra.Command, args []string) error {
	switch f := cmd.Flags(); {
	case !f.Changed("session") && r.dryRun:
		return errors.New("--dry-run goes with --session; to see what reverting one shard would undo, use readgate diff")
	case !f.Changed("session") && !f.Changed("since"):
		return cobra.RangeArgs(1, 2)(cmd, args)
	case r.session == "":
		return errors.New("name the session with --session: take it from readgate changes")
	case len(args) > 0 || f.Changed("if-version"):
		return errors.New("--session undoes that session's changes to all shards: leave out the shard and --if-version")
	}
	return nil
}

func (r *sessionRevert) run(ctx context.Context, client *admin.Client) (err error) {
	if r.nodes, err = roam(ctx, client); err != nil {
		return err
	}
	if err := r.find(ctx); err != nil {
		return err
	}
	out := r.cmd.OutOrStdout()
	if len(r.shards) == 0 {
		_, err := fmt.Fprintf(out, "%s has changed nothing since then. If its agent uses a token, give the name as holder/name.\n", plain(r.session))
		return err
	}
	if err := r.plan(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := r.print(out, r.shards); err != nil {
		return err
	}
	planned := inState(r.shards, operator.UndoPossible)
	if r.dryRun {
		_, err := fmt.Fprintf(out, "\nNothing was changed. Without --dry-run, this reverts %s.\n", count(len(planned), "shard"))
		return err
	}
	if len(planned) > 0 && !r.yes && !confirmed(r.cmd, "\nRevert "+count(len(planned), "shard")+"?") {
		return errors.New("nothing was changed")
	}
	if err := r.apply(ctx); err != nil {
		return fmt.Errorf("it stopped after reverting %s; run it again for the rest: %w", count(len(inState(planned, operator.UndoDone)), "shard"), err)
	}
	return r.report(out, planned)
}

// find goes through the session's commits. Each write names the version that it followed, which shows whether another came between.
func (r *sessionRevert) find(ctx context.Context) error {
	found, sessions, copies := map[string]*shardRevert{}, map[string]bool{}, copiesOf{}
	err := eachChange(ctx, r.nodes, url.Values{"session": {r.session}, "since": {string(r.since)}}, false, func(commits []operator.Commit) error {
		for _, c := range commits {
			sessions[readgate.WithEpoch(c.Session)] = true
			joint := jointCommit{position: c.Position}
			for _, w := range c.Writes {
				s := found[w.Shard]
				if s == nil {
					s = &shardRevert{first: w}
					found[w.Shard] = s
				} else if w.Before != s.version && s.intruder == 0 {
					s.intruder = w.Before
				}
				s.last, s.version, s.changes = w, c.Position, s.changes+1
				joint.shards = append(joint.shards, s)
			}
			if copies.note(joint); len(joint.shards) > 1 {
				joint.noteMoves()
				r.joint = append(r.joint, joint)
			}
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(found)) {
		r.shards = append(r.shards, found[name])
	}
	if err != nil {
		return err
	}
	return checkOneAgent(r.session, sessions)
}

// checkOneAgent refuses a name that has matched sessions of several epochs. Those are different agents.
func checkOneAgent(name string, matched map[string]bool) error {
	if len(matched) < 2 || strings.HasSuffix(name, "/*") {
		return nil
	}
	return fmt.Errorf("nothing was changed, because agents of %d epochs have used that name since then: give --session one of %q", len(matched), slices.Sorted(maps.Keys(matched)))
}

// plan sets the state of each shard to what a revert would do.
func (r *sessionRevert) plan(ctx context.Context) error {
	err := inParallel(ctx, r.shards, func(ctx context.Context, s *shardRevert) error {
		if s.intruder == 0 {
			return r.ask(ctx, "?dry-run", s)
		}
		var other operator.Commit
		err := r.nodes.call(ctx, http.MethodGet, fmt.Sprint(operator.CommitPath, "?position=", s.intruder), &other)
		s.Undo = operator.Undo{State: operator.UndoOvertaken, Version: s.intruder, By: other.Session}
		return err
	})
	holdLinked(r.shards)
	return err
}

// apply reverts the shards for which that is possible, and sets their states to what happened.
func (r *sessionRevert) apply(ctx context.Context) error {
	alone, groups := commitsFor(r.shards)
	if err := inParallel(ctx, alone, func(ctx context.Context, s *shardRevert) error { return r.commit(ctx, s) }); err != nil {
		return err
	}
	for _, group := range groups {
		planned := inState(group, operator.UndoPossible)
		if err := r.commit(ctx, planned...); err != nil {
			return err
		}
		if len(inState(planned, leftStates...)) > 0 {
			holdLinked(r.shards)
		}
	}
	return nil
}

// commit reverts all of some shards for which that was possible, or none.
func (r *sessionRevert) commit(ctx context.Context, shards ...*shardRevert) error {
	if shards = inState(shards, operator.UndoPossible); len(shards) == 0 {
		return nil
	}
	return r.ask(ctx, "", shards...)
}

// ask sends the steps that take some shards back, and sets their states.
func (r *sessionRevert) ask(ctx context.Context, query string, shards ...*shardRevert) error {
	steps := make([]operator.UndoStep, len(shards))
	for i, s := range shards {
		steps[i] = operator.UndoStep{Shard: s.first.Shard, From: s.version, To: s.target()}
	}
	var undos []operator.Undo
	if err := r.nodes.send(ctx, http.MethodPut, operator.UndoPath+query, steps, &undos); err != nil {
		return explainNoTrash(err)
	}
	if len(undos) != len(shards) {
		return fmt.Errorf("the node answered for %s of %d", count(len(undos), "shard"), len(shards))
	}
	for i, s := range shards {
		s.Undo = undos[i]
	}
	return nil
}

func inParallel[T any](ctx context.Context, all []T, do func(context.Context, T) error) error {
	const parallel = 32
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for _, one := range all {
		group.Go(func() error { return do(ctx, one) })
	}
	return group.Wait()
}

// target returns the version to go back to, or 0 if the shard did not exist.
func (s *shardRevert) target() readgate.Position {
	if s.first.Existed {
		return s.first.Before
	}
	return 0
}

func inState(shards []*shardRevert, states ...operator.UndoState) []*shardRevert {
	return slices.DeleteFunc(slices.Clone(shards), func(s *shardRevert) bool { return !slices.Contains(states, s.State) })
}
