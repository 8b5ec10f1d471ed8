package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/core/cluster"
	"readgate/internal/core/observe"
	"readgate/internal/node"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/operator"
	"readgate/internal/server/waste"
)

func observedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "observed",
		Short: "Report what each scope would have rejected in observe mode",
		Long: `Report what each scope would have rejected in observe mode, for which sessions
and because of which shards, and what would help each shard.

It covers the commits that were applied under readgate cluster set --observe, or
with a token that was issued with --observe. The count starts anew with the first
such commit after any change of the cluster's settings.`,
		Example: "  readgate cluster set --observe\n  readgate observed    # once the agents have worked for a while",
		Args:    cobra.NoArgs,
	}
	top := cmd.Flags().Uint("top", 20, "the `number` of sessions and of shards to list")
	asJSON := cmd.Flags().Bool("json", false, "print JSON, with every session that is known")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		var report operator.Observed
		if err := client.Call(ctx, http.MethodGet, operator.ObservedPath, nil, &report); err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
		}
		if err := printObserved(cmd.OutOrStdout(), &report.Report, int(min(*top, uint(len(report.Sessions))))); err != nil {
			return err
		}
		if given, err := url.Parse(cmd.Flag("url").Value.String()); err == nil && given.Host != "" { // or they would go to the default cluster
			path, _, _ := strings.Cut(given.EscapedPath(), "/t/") // a report shows no token
			for i := range report.Waste.Commands {
				report.Waste.Commands[i].Text += " --url " + waste.Quote(given.Scheme+"://"+given.Host+path)
			}
		}
		return printWaste(cmd.OutOrStdout(), &report, int(min(*top, uint(len(report.Waste.Shards)))))
	})
}

func printObserved(out io.Writer, r *observe.Report, top int) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if r.First.IsZero() {
		fmt.Fprintln(table, "No commit has been observed. Only agents' commits are, after readgate cluster set --observe or with a token that has --observe.")
		return table.Flush()
	}
	fmt.Fprintf(table, "Observed %s from %s to %s.\n\n", count(r.ScopeCommit.Commits, "commit"), moment(r.First), moment(r.Last))
	fmt.Fprintln(table, "SCOPE\tWOULD REJECT\tSTALE READ\tUNREAD TARGET\tPRUNED\tSESSIONS")
	var inSession, inCommit int
	for _, s := range r.Sessions {
		inSession, inCommit = inSession+min(1, s.ScopeSession.Count), inCommit+min(1, s.ScopeCommit.Count)
	}
	printScope(table, "session", r.ScopeSession, inSession)
	printScope(table, "commit", r.ScopeCommit, inCommit)
	if top > 0 {
		fmt.Fprintln(table, "\nSESSION\tIN SCOPE SESSION\tIN SCOPE COMMIT")
	}
	for _, s := range r.Sessions[:top] {
		fmt.Fprintf(table, "%s\t%s\t%s\n", plain(s.Name), describeRejections(s.ScopeSession), describeRejections(s.ScopeCommit))
	}
	if top < len(r.Sessions) {
		fmt.Fprintf(table, "and %s; see --top\n", count(len(r.Sessions)-top, "other session"))
	}
	if r.Trimmed {
		fmt.Fprintln(table, "\nThere were too many sessions to keep them all: those with few rejections count only in the totals.")
	}
	if unknown := r.ScopeCommit.Commits - r.ScopeSession.Commits; unknown > 0 {
		fmt.Fprintf(table, "\nScope session cannot be judged for %s made in scope commit. Observe in scope session to compare both.\n", count(unknown, "commit"))
	}
	if r.ScopeSession.StaleRead > r.ScopeCommit.StaleRead {
		fmt.Fprintln(table, "\nThe stale reads that only scope session finds are from before their session's last commit.\nChoose scope commit only if the agents forget those. Otherwise they are real.")
	}
	return table.Flush()
}

func printWaste(out io.Writer, r *operator.Observed, top int) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if top > 0 {
		fmt.Fprintln(table, "\nSHARD\tWOULD WASTE\tONLY CAUSE\tWHAT WOULD HELP")
	}
	var remedies []waste.Remedy
	for _, s := range r.Waste.Shards[:top] {
		row := fmt.Sprintf("%s\t%d\t%d", plain(s.String()), s.Wasted, s.Alone)
		if len(s.Advice) == 0 {
			fmt.Fprintf(table, "%s\ttoo few to tell, or no remedy fits\n", row)
		}
		for _, a := range s.Advice {
			fmt.Fprintf(table, "%s\t%s: %s\n", row, a.Remedy, a.Evidence)
			if row = "\t\t"; !slices.Contains(remedies, a.Remedy) {
				remedies = append(remedies, a.Remedy)
			}
		}
	}
	for _, remedy := range remedies {
		fmt.Fprintf(table, "\n%s: %s\n", remedy, remedy.Step())
	}
	for _, c := range r.Waste.Commands {
		fmt.Fprintf(table, "\n%s\n  %s\n%s\n", c.Purpose, plain(c.Text), c.Gain)
	}
	if top > 0 && len(r.Silent) > 0 {
		fmt.Fprintf(table, "\nThe shards' counts lack the commits that went through %s, which did not answer.\n", count(len(r.Silent), "node"))
	}
	return table.Flush()
}

func printScope(table io.Writer, scope string, c observe.Counts, sessions int) {
	if c.Commits == 0 {
		fmt.Fprintf(table, "%s\tunknown\t-\t-\t-\t-\n", scope)
		return
	}
	fmt.Fprintf(table, "%s\t%d of %d (%.1f%%)\t%d\t%d\t%d\t%d\n", scope,
		c.Rejected(), c.Commits, 100*float64(c.Rejected())/float64(c.Commits), c.StaleRead, c.UnreadTarget, c.Pruned, sessions)
}

func describeRejections(r observe.Rejections) string {
	if r.Count == 0 {
		return "-"
	}
	text := fmt.Sprintf("%d, last %s", r.Count, r.Last.Code)
	if r.Last.Name != "" {
		text += " of " + plain(r.Last.Name)
	}
	if r.Last.By != "" {
		text += ", changed by " + plain(r.Last.By)
	}
	return text
}

const observeWarning = "OBSERVE MODE: stale commits are applied, not rejected. See readgate observed; to enforce, run readgate cluster set --observe=false."

// printObserving warns if the cluster or any token is in observe mode.
func printObserving(ctx context.Context, out io.Writer, client *admin.Client, s *node.Status) {
	if s.Settings[cluster.Observe] == "true" {
		fmt.Fprint(out, observeWarning, "\n\n")
		return
	}
	if s.Leader == cluster.NoNode {
		return // the tokens cannot be read, and no commit is applied
	}
	var list adminapi.TokenList
	_ = client.Call(ctx, http.MethodGet, tokensPath, nil, &list) // the status matters most when this fails
	var grants []*access.Grant
	for i := range list.Tokens {
		grants = append(grants, &list.Tokens[i].Grant)
	}
	holders := access.ObservedHolders(grants, time.Now())
	if len(holders) > 0 {
		fmt.Fprintf(out, "OBSERVE MODE for the tokens of %s: their stale commits are applied, not rejected. See readgate observed.\n\n", strings.Join(holders, ", "))
	}
}
