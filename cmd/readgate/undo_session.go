package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"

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
	version     readgate.Position // that last made
	changes     int
	// intruder is the first version that someone else made between the session's own, or 0.
	intruder readgate.Position
	// movedTo has what else was written by each commit that deleted it.
	movedTo [][]*shardRevert
	operator.Undo
	source string // if it is undoHeld
}

// undoHeld is the state of a shard that may have the only copy of another, its source, which cannot be brought back.
const undoHeld operator.UndoState = "held"

// leftStates are those in which the session's changes stand.
var leftStates = []operator.UndoState{operator.UndoOvertaken, operator.UndoGone, operator.UndoInvalid, undoHeld}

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
	if err := r.ask(ctx, http.MethodGet, r.shards); err != nil {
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
	if len(planned) > 0 && !r.confirmed(len(planned)) {
		return errors.New("nothing was changed")
	}
	for next := nextToRevert(planned); len(next) > 0; next = nextToRevert(planned) {
		if err := r.ask(ctx, http.MethodPost, next); err != nil {
			return fmt.Errorf("it stopped after reverting %s; run it again for the rest: %w", count(len(inState(planned, operator.UndoDone)), "shard"), err)
		}
	}
	return r.report(out, planned)
}

// find goes through the session's commits. Each write names the version that it followed, which shows whether another came between.
func (r *sessionRevert) find(ctx context.Context) error {
	found := map[string]*shardRevert{}
	err := eachChange(ctx, r.nodes, url.Values{"session": {r.session}, "since": {string(r.since)}}, false, func(commits []operator.Commit) error {
		for _, c := range commits {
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
			if len(joint.shards) > 1 {
				joint.noteMoves()
				r.joint = append(r.joint, joint)
			}
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(found)) {
		r.shards = append(r.shards, found[name])
	}
	return err
}

// ask sets the state of each shard: by a GET for what a revert would do, and by a POST for what it did.
func (r *sessionRevert) ask(ctx context.Context, method string, shards []*shardRevert) error {
	const parallel = 32
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for _, s := range shards {
		group.Go(func() error {
			if s.intruder == 0 {
				return r.nodes.call(ctx, method, fmt.Sprint(named(operator.UndoPath, s.first.Shard), "&from=", s.version, "&to=", s.target()), &s.Undo)
			}
			var other operator.Commit
			err := r.nodes.call(ctx, http.MethodGet, fmt.Sprint(operator.CommitPath, "?position=", s.intruder), &other)
			s.Undo = operator.Undo{State: operator.UndoOvertaken, Version: s.intruder, By: other.Session}
			return err
		})
	}
	err := group.Wait()
	holdMoved(r.shards)
	return err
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

// confirmed asks whether to go on, if there is someone to ask.
func (r *sessionRevert) confirmed(shards int) bool {
	if in, isFile := r.cmd.InOrStdin().(io.Writer); r.yes || !isFile || !isTerminal(in) {
		return true
	}
	fmt.Fprintf(r.cmd.ErrOrStderr(), "\nRevert %s? [y/N] ", count(shards, "shard"))
	answer, _ := bufio.NewReader(r.cmd.InOrStdin()).ReadString('\n') // no answer is a no
	return slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer)))
}

func (r *sessionRevert) print(out io.Writer, shards []*shardRevert) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tCHANGES\tVERSION\tACTION")
	for _, s := range shards {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", plain(s.first.Shard), s.changes, s.version, s.action())
	}
	if split := slices.DeleteFunc(slices.Clone(r.joint), func(c jointCommit) bool { return !c.split() }); len(split) > 0 {
		fmt.Fprintf(table, "\nThat undoes %s only in part. For the first, see readgate why --commit %d.\n", count(len(split), "commit"), split[0].position)
	}
	return table.Flush()
}

func (s *shardRevert) action() string {
	switch {
	case s.State == operator.UndoNeedless:
		return "none: it is as it was"
	case s.State == operator.UndoOvertaken:
		return fmt.Sprintf("LEAVE: changed by %s at version %d", plain(s.By), s.Version)
	case s.State == operator.UndoGone:
		return fmt.Sprintf("LEAVE: version %d is no longer kept", s.target())
	case s.State == operator.UndoInvalid:
		return fmt.Sprintf("LEAVE: --valid does not allow version %d", s.target())
	case s.State == undoHeld:
		return fmt.Sprintf("LEAVE: it may have been moved from %s, which is left", plain(s.source))
	case s.target() == 0:
		return "delete it"
	case s.last.Deleted:
		return fmt.Sprintf("create it again from version %d", s.target())
	}
	return fmt.Sprintf("go back to version %d", s.target())
}

// report says how the planned reverts have ended. A change of the session's that stands, and that nobody has built on, is an error.
func (r *sessionRevert) report(out io.Writer, planned []*shardRevert) error {
	missed := inState(planned, leftStates...)
	if len(missed) > 0 {
		fmt.Fprint(out, "\nThese were left after all:\n")
		if err := r.print(out, missed); err != nil {
			return err
		}
	}
	text := fmt.Sprintf("\nReverted %s.", count(len(planned)-len(missed), "shard"))
	if left := inState(r.shards, operator.UndoOvertaken); len(left) > 0 {
		text += fmt.Sprintf(" Left %s that someone else has changed: see readgate history and readgate diff.", count(len(left), "shard"))
	}
	if held := inState(r.shards, undoHeld); len(held) > 0 {
		text += fmt.Sprintf(" Left %s that may have the only copy of another.", count(len(held), "shard"))
	}
	_, err := fmt.Fprintln(out, text)
	if gone := inState(r.shards, operator.UndoGone); len(gone) > 0 {
		return fmt.Errorf("%s could not be reverted, for want of the earlier version: take that from a backup", count(len(gone), "shard"))
	}
	if invalid := inState(r.shards, operator.UndoInvalid); len(invalid) > 0 {
		return fmt.Errorf("%s could not be reverted to a version that is not valid: lift the rule with readgate cluster set --valid, and run this again", count(len(invalid), "shard"))
	}
	return err
}
