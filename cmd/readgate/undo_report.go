package main

// This is what revert --session shows and asks.

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"readgate/internal/server/operator"
)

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
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", plain(s.first.Shard), len(s.made), s.version, s.action()+s.wayThrough())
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
	case s.State == operator.UndoTooLarge:
		return "LEAVE: with the shards that it is linked to, it is too much for one commit"
	case s.State == undoHeld && s.heldBy == "":
		return "LEAVE: it may be linked to a shard whose read is not on record"
	case s.State == undoHeld && s.isSource:
		return fmt.Sprintf("LEAVE: it was moved, and is linked to %s, which is left", plain(s.heldBy))
	case s.State == undoHeld && s.hidesCut == gapUnrecorded:
		return fmt.Sprintf("LEAVE: it is not known whether its text was cut from %s before the record of commits begins", plain(s.heldBy))
	case s.State == undoHeld && s.hidesCut == gapTrimmed:
		return fmt.Sprintf("LEAVE: it may have been moved from a version of %s that is no longer kept", plain(s.heldBy))
	case s.State == undoHeld:
		return fmt.Sprintf("LEAVE: it may have been moved from %s, which is left", plain(s.heldBy))
	case s.target() == 0:
		return "delete it"
	case s.last.Deleted:
		return fmt.Sprintf("create it again from version %d", s.target())
	}
	return fmt.Sprintf("go back to version %d", s.target())
}

// wayThrough says how to undo the changes to a shard that the operator must judge.
func (s *shardRevert) wayThrough() string {
	switch {
	case !s.inDoubt:
		return ""
	case s.target() == 0:
		return "; to undo it, delete it"
	}
	return fmt.Sprintf("; to undo it, go back to version %d", s.target())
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
	_, err := fmt.Fprintln(out, text)
	if gone := inState(r.shards, operator.UndoGone); len(gone) > 0 {
		return fmt.Errorf("%s could not be reverted, for want of the earlier version: take that from a backup", count(len(gone), "shard"))
	}
	if invalid := inState(r.shards, operator.UndoInvalid); len(invalid) > 0 {
		return fmt.Errorf("%s could not be reverted to a version that is not valid: lift the rule with readgate cluster set --valid, and run this again", count(len(invalid), "shard"))
	}
	if large := inState(r.shards, operator.UndoTooLarge); len(large) > 0 {
		return fmt.Errorf("%s are linked, and too much for one commit: use readgate revert SHARD VERSION, first for those that were deleted", count(len(large), "shard"))
	}
	if doubtful := slices.DeleteFunc(held, func(s *shardRevert) bool { return !s.inDoubt }); len(doubtful) > 0 {
		return fmt.Errorf("%s could not be reverted, since a possible source of the text cannot be compared: judge each with readgate diff, and use readgate revert SHARD VERSION or readgate rm", count(len(doubtful), "shard"))
	}
	return err
}
