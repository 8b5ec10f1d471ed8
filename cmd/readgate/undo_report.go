package main

// This is what revert --session shows and asks.

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"readgate/internal/server/operator"
)

// confirmed asks a question, if there is someone to ask.
func confirmed(cmd *cobra.Command, question string) bool {
	if in, isFile := cmd.InOrStdin().(io.Writer); !isFile || !isTerminal(in) {
		return true
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "%s [y/N] ", question)
	answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // no answer is a no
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
	case s.State == operator.UndoTooRecent:
		return "LEAVE: its change may have come after this command had begun"
	case s.State == operator.UndoGone:
		return fmt.Sprintf("LEAVE: version %d is no longer kept", s.target())
	case s.State == operator.UndoInvalid:
		return fmt.Sprintf("LEAVE: --valid does not allow version %d", s.target())
	case s.State == operator.UndoTooLarge:
		return "LEAVE: with the shards that it is linked to, it is too much for one commit"
	case s.State == undoHeld && s.isSource:
		return fmt.Sprintf("LEAVE: it was moved, and is linked to %s, which is left", plain(s.heldBy))
	case s.State == undoHeld:
		return fmt.Sprintf("LEAVE: it may have been moved from %s, which is left", plain(s.heldBy))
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
	held := inState(r.shards, undoHeld)
	copies := slices.DeleteFunc(slices.Clone(held), func(s *shardRevert) bool { return s.isSource })
	if len(copies) > 0 {
		text += fmt.Sprintf(" Left %s that may have the only copy of another.", count(len(copies), "shard"))
	}
	if moved := len(held) - len(copies); moved > 0 {
		text += fmt.Sprintf(" Did not bring back %s whose new name is left.", count(moved, "shard"))
	}
	if trashed := slices.DeleteFunc(inState(planned, operator.UndoDone), func(s *shardRevert) bool { return s.last.Deleted }); len(trashed) > 0 {
		text += fmt.Sprintf("\nPut the session's version of %s in the trash, until it is purged: see readgate trash list.", count(len(trashed), "shard"))
	}
	_, err := fmt.Fprintln(out, text)
	if recent := inState(r.shards, operator.UndoTooRecent); len(recent) > 0 {
		return fmt.Errorf("%s may have changed after the command had begun: run it again to revert the rest", count(len(recent), "shard"))
	}
	if gone := inState(r.shards, operator.UndoGone); len(gone) > 0 {
		return fmt.Errorf("%s could not be reverted, for want of the earlier version: take that from a backup", count(len(gone), "shard"))
	}
	if invalid := inState(r.shards, operator.UndoInvalid); len(invalid) > 0 {
		return fmt.Errorf("%s could not be reverted to a version that is not valid: lift the rule with readgate cluster set --valid, and run this again", count(len(invalid), "shard"))
	}
	if large := inState(r.shards, operator.UndoTooLarge); len(large) > 0 {
		return fmt.Errorf("%s are linked, and too much for one commit: use readgate revert SHARD VERSION, first for those that were deleted", count(len(large), "shard"))
	}
	return err
}
