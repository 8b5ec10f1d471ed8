package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/monitor"
	"readgate/internal/server/operator"
)

func whyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "why {SESSION | --commit POSITION}",
		Short: "Show what a session has read or a commit rested on, and who has changed that",
		Long: "Show what a session has read, what has gone stale, and who changed it.\n\n" +
			"If its agent uses a token, the session's name is holder/name. A launcher's token,\n" +
			"one that may reset sessions, can ask about its holder's own.\n\n" +
			"With --commit it shows the reads that an accepted commit was judged by, and which\n" +
			"of them have changed since. A shard's version is the position of its commit.",
		Example: "  readgate why task-17\n  readgate why planners/task-17\n  readgate why --commit 1187",
		Args: func(cmd *cobra.Command, args []string) error {
			if ofCommit := cmd.Flags().Changed("commit"); len(args) > 1 || ofCommit == (len(args) == 1) {
				return errors.New("name one session, or one commit with --commit")
			}
			return nil
		},
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	commit := cmd.Flags().Uint64("commit", 0, "show the commit at this `position`, in place of a session")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		if len(args) == 0 {
			return whyCommit(ctx, client, cmd.OutOrStdout(), *commit, *asJSON)
		}
		var session operator.Session
		if err := client.Call(ctx, http.MethodGet, named(operator.SessionPath, args[0]), nil, &session); err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(session)
		}
		if err := explainSession(cmd.OutOrStdout(), plain(args[0]), &session); err != nil {
			return err
		}
		return explainTroubles(cmd.OutOrStdout(), plain(args[0]), &session)
	})
}

// explainSession puts the verdict last, where a long table cannot push it off the screen.
func explainSession(out io.Writer, name string, s *operator.Session) error {
	const reset = "It cannot commit until its launcher clears the agent's memory and sends DELETE /v1/session."
	switch {
	case s.Pruned && s.Quarantine:
		_, err := fmt.Fprintf(out, "The cluster is in quarantine since a restore or a vouch, and does not know what %s has read.\n%s\n", name, reset)
		return err
	case s.Pruned:
		_, err := fmt.Fprintf(out, "%s is pruned: it was idle too long, read too much, or is older than a quarantine.\n%s\n", name, reset)
		return err
	case len(s.Reads)+s.Hidden == 0:
		_, err := fmt.Fprintf(out, "No read counts for %s. If its agent uses a token, give the name as holder/name.\n", name)
		return err
	}
	isFresh := func(r operator.Read) bool { return r.Current == r.Read }
	stale := slices.DeleteFunc(slices.Clone(s.Reads), isFresh)
	fresh := slices.DeleteFunc(slices.Clone(s.Reads), func(r operator.Read) bool { return !isFresh(r) })
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tREAD\tSTATE")
	for _, r := range slices.Concat(fresh, stale) {
		state := stateOf(r)
		if r.Carried {
			state += ", carried over"
		}
		fmt.Fprintf(table, "%s\t%d\t%s\n", subjectOf(r), r.Read, state)
		for _, c := range slices.Backward(r.Changes) {
			fmt.Fprintf(table, "\t\t  %s\n", describeChange(&r, c))
		}
	}
	if s.Hidden > 0 {
		fmt.Fprintf(table, "\nYour token may not see its other %s (%d stale).\n", count(s.Hidden, "read"), s.HiddenStale)
	}
	if len(stale)+s.HiddenStale == 0 {
		fmt.Fprintf(table, "\n%s\n", verdictWithoutStale(name, fresh))
		return table.Flush()
	}
	fmt.Fprintf(table, "\n%s has %s, so every commit is rejected until it has fetched again what is stale.\n", name, count(len(stale)+s.HiddenStale, "stale read"))
	if i := slices.IndexFunc(stale, func(r operator.Read) bool { return !r.Listing && plain(r.Name) == r.Name }); i >= 0 {
		fmt.Fprintf(table, "To see a change: readgate diff -- %s %d\n", shellQuoted(stale[i].Name), stale[i].Read)
	}
	if slices.ContainsFunc(stale, func(r operator.Read) bool { return r.Carried }) {
		fmt.Fprintln(table, "A read that is carried over is from before its last accepted commit. If the agent\nforgets between tasks, give each task a session name, or use --read-scope commit.")
	}
	return table.Flush()
}

func stateOf(r operator.Read) string {
	switch {
	case r.Current != r.Read:
		return "STALE"
	case r.OnlyMerge:
		return "STALE but for a merge"
	case r.Moved != 0:
		return "changed, and still current as declared"
	}
	return "current"
}

// verdictWithoutStale is for reads of which none stops every commit.
func verdictWithoutStale(name string, reads []operator.Read) string {
	var lists []string
	for _, r := range reads {
		if r.OnlyMerge {
			lists = append(lists, plain(r.Name))
		}
	}
	switch {
	case lists != nil:
		return fmt.Sprintf("All of %s counts for %s, and has changed since it was read. So a commit is rejected unless it has a PUT that can be merged into that.",
			strings.Join(slices.Compact(lists), " and "), name)
	case slices.ContainsFunc(reads, func(r operator.Read) bool { return r.Moved != 0 }):
		return fmt.Sprintf("What %s has read has changed only as its declarations allow, so its reads stop no commit that leaves those shards alone.", name)
	}
	return fmt.Sprintf("Nothing that %s has read has changed, so its reads would not stop a commit.", name)
}

func subjectOf(r operator.Read) string {
	switch {
	case r.Listing:
		return plain(r.Name) + "* (" + plain(cmp.Or(string(r.Part), "listing")) + ")"
	case r.Part != "":
		return plain(r.Name) + " (" + plain(string(r.Part)) + ")"
	}
	return plain(r.Name)
}

// explainTroubles adds what the nodes have seen of the session's commits, and its room for reads.
func explainTroubles(out io.Writer, name string, s *operator.Session) error {
	var text strings.Builder
	if s.Observing {
		text.WriteString("\nObserve mode is on, for the cluster or for a token of its holder. A commit made in that mode is applied all the same.\n")
	}
	if len(s.Rejections) > 0 {
		last := s.Rejections[0]
		fmt.Fprintf(&text, "\nIts last failed commit got %s at %s.\n", last.Code, moment(last.Time))
	}
	for _, t := range s.Troubles {
		switch t.Reason {
		case monitor.NearReadLimit: // told below, from the exact count
		case monitor.SharedName:
			fmt.Fprintf(&text, "\nThe name %s looks shared: %s of several agents since %s.\n%s\n", name, count(t.Count, "sign"), moment(t.Since), t.Remedy)
		default:
			fmt.Fprintf(&text, "\n%s keeps failing: %s in a row since %s.\n%s\n", name, count(t.Count, "commit"), moment(t.Since), t.Remedy)
		}
	}
	if s.Room.Low() {
		fmt.Fprintf(&text, "\n%s has used %d of its %d distinct reads.\n%s\n", name, s.Room.Used, s.Room.Limit, monitor.NearReadLimit.Remedy())
	}
	if len(s.Silent) > 0 {
		fmt.Fprintf(&text, "\nThe failed commits that went through nodes %v are left out, because those do not answer.\n", s.Silent)
	}
	_, err := io.WriteString(out, text.String())
	return err
}

func describeChange(of *operator.Read, c operator.Change) string {
	switch search := of.Listing && of.Part != ""; {
	case search && c.By == "":
		return fmt.Sprintf("%d: its answer cannot be checked again", c.Version)
	case of.Part == readgate.Feed:
		return fmt.Sprintf("%d: %s wrote a shard beneath it", c.Version, plain(c.By))
	case search:
		return fmt.Sprintf("%d: %s wrote a shard that now changes its answer", c.Version, plain(c.By))
	case of.Listing:
		return fmt.Sprintf("%d: %s created or deleted a shard beneath it", c.Version, plain(c.By))
	case c.Deleted:
		return fmt.Sprintf("%d: deleted by %s at %s", c.Version, plain(c.By), moment(c.Time))
	}
	return fmt.Sprintf("%d: written by %s at %s", c.Version, plain(c.By), moment(c.Time))
}
