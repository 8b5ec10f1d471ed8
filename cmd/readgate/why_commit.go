package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
)

// whyCommit is why --commit.
func whyCommit(ctx context.Context, client *admin.Client, out io.Writer, position uint64, asJSON bool) error {
	var g operator.Grounds
	if err := client.Call(ctx, http.MethodGet, fmt.Sprint(operator.CommitPath, "?position=", position), nil, &g); err != nil {
		return err
	}
	if asJSON {
		return json.NewEncoder(out).Encode(g)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if printCommit(table, &g.Commit); len(g.Reads) > 0 {
		fmt.Fprintln(table, "\nSHARD\tREAD\tSINCE THE COMMIT")
	}
	changed := 0
	for _, r := range g.Reads {
		state := "unchanged"
		if len(r.Changes) > 0 {
			state, changed = "CHANGED, "+lastChange(r), changed+1
		}
		fmt.Fprintf(table, "%s\t%d\t%s\n", subjectOf(r), r.Read, state)
	}
	fmt.Fprintf(table, "\n%s\n", summarizeGrounds(&g, changed))
	return table.Flush()
}

func lastChange(r operator.Read) string {
	if r.Changes[0].By == "" {
		return fmt.Sprint("by position ", r.Current)
	}
	return fmt.Sprintf("last by %s at version %d", plain(r.Changes[0].By), r.Current)
}

func summarizeGrounds(g *operator.Grounds, changed int) string {
	if g.Forced {
		return "It is an operator's commit, and rested on no read."
	}
	text := fmt.Sprintf("It rested on %s, with %d changed since.", count(len(g.Reads), "read"), changed)
	if g.Omitted > 0 {
		text += fmt.Sprintf(" The record had no room for its other %s.", count(g.Omitted, "read"))
	}
	if g.Unknown {
		text += " It may have rested on others, which are not on record."
	}
	if g.Observed != "" {
		text += fmt.Sprintf(" It was applied in observe mode, and its verdict would have been %s.", g.Observed)
	}
	return text
}

func outdatedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "outdated [FOLDER]",
		Short: "List the shards whose inputs have changed since they were written",
		Long: `List the shards whose inputs have changed since they were written.

A shard's inputs are the reads of the commit that made its current version. This
changes no verdict: an agent may still read such a shard, and commit on it.`,
		Example: "  readgate outdated plans/",
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each shard")
	return withRoamer(cmd, func(ctx context.Context, nodes *roamer, args []string) error {
		out, query := bufio.NewWriter(cmd.OutOrStdout()), url.Values{"prefix": {folder(strings.Join(args, ""))}}
		var outdated, checked, unknown int
		for more := true; more; {
			var page operator.Outdated
			if err := nodes.call(ctx, http.MethodGet, operator.OutdatedPath+"?"+query.Encode(), &page); err != nil {
				return err
			}
			for i := range page.Shards {
				if *asJSON {
					_ = json.NewEncoder(out).Encode(&page.Shards[i]) // Flush has the error
				} else {
					printOutdated(out, &page.Shards[i])
				}
			}
			if err := out.Flush(); err != nil {
				return err
			}
			outdated, checked, unknown, more = outdated+len(page.Shards), checked+page.Checked, unknown+page.Unknown, page.Next != ""
			query.Set("after", page.Next)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Outdated: %d of %s.\n", outdated, count(checked, "shard"))
		if unknown > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "Not known: %s whose inputs are not all on record. See --history-retention and --record-budget.\n", count(unknown, "shard"))
		}
		return nil
	})
}

func printOutdated(out io.Writer, s *operator.OutdatedShard) {
	fmt.Fprintf(out, "%s  version %d, by %s at %s\n", plain(s.Shard), s.Version, plain(s.By), moment(s.Time))
	for _, r := range s.Inputs {
		fmt.Fprintf(out, "  %s: read at %d, changed %s\n", subjectOf(r), r.Read, lastChange(r))
	}
	if s.MoreInputs > 0 {
		fmt.Fprintf(out, "  and %d more: see readgate why --commit %d\n", s.MoreInputs, s.Version)
	}
}
