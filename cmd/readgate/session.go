package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/monitor"
	"readgate/internal/server/operator"
)

func sessionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "session", Short: "Look after agents' sessions"}
	cmd.AddCommand(sessionListCommand(), sessionResetCommand())
	return cmd
}

func sessionListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [TEXT]",
		Short: "List the sessions that were used last, with their reads and losses",
		Long: `List the sessions that were used last, or only those whose names have some text.

READS counts the distinct reads that count for a session now. LOSSES counts its commits
that were rejected, or refused for a fault of their own. Only the nodes' memories have
sessions' names, so the last line says how far back the list reaches. An older
session still counts, and readgate why finds it by its name.`,
		Example: "  readgate session list\n  readgate session list --holder planners --losing --within 10m",
		Args:    cobra.MaximumNArgs(1),
	}
	holder := cmd.Flags().String("holder", "", "list only the sessions of this `holder`")
	within := cmd.Flags().Duration("within", 0, "look only this far back")
	losing := cmd.Flags().Bool("losing", false, "list those that have lost most")
	limit := cmd.Flags().Int("limit", 50, fmt.Sprint("the most sessions to list, up to ", monitor.MaxSessions))
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		query := url.Values{"holder": {*holder}, "text": args, "within": {within.String()}, "losing": {fmt.Sprint(*losing)}, "limit": {fmt.Sprint(*limit)}}
		var list monitor.Sessions
		if err := client.Call(ctx, http.MethodGet, operator.SessionsPath+"?"+query.Encode(), nil, &list); err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(list)
		}
		return printSessions(cmd.OutOrStdout(), &list)
	})
}

func printSessions(out io.Writer, list *monitor.Sessions) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(list.Sessions) > 0 {
		fmt.Fprintln(table, "SESSION\tREADS\tLOSSES\tLAST USE")
		for _, s := range list.Sessions {
			reads := "unknown"
			if s.Reads != nil {
				reads = fmt.Sprint(*s.Reads)
			} else if s.Pruned {
				reads = "pruned"
			}
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", plain(s.Name), reads, s.Losses, moment(s.LastUse))
		}
		fmt.Fprintln(table)
	} else {
		fmt.Fprintln(table, "No such session has been seen.")
	}
	if list.More {
		fmt.Fprintln(table, "There are more: raise --limit, or give --holder or some text.")
	}
	if len(list.Silent) > 0 {
		fmt.Fprintf(table, "The nodes %v gave no list, so what only they have seen is missing.\n", list.Silent)
	}
	if !list.Since.IsZero() {
		fmt.Fprintf(table, "Uses and losses before %s may be missing.\n", moment(list.Since))
	}
	return table.Flush()
}

func sessionResetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reset HOLDER/NAME",
		Short: "End all the reads of a session whose agent has forgotten them",
		Long: "End all the reads of a session whose agent has forgotten them.\n\n" +
			"Stop the agent first. One that still remembers what it read could then commit a stale plan.\n" +
			"The name is as readgate why takes it, and has no holder if the agent uses no token.",
		Example: "  readgate session reset planners/task-17",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		if err := client.Once().Call(ctx, http.MethodDelete, named(operator.SessionPath, args[0]), nil, nil); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Reset %s: none of its earlier reads counts any more.\n", plain(args[0]))
		return nil
	})
}
