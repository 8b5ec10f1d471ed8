package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/trash"
)

func trashCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trash",
		Short: "List or purge what S3 deletes, rm, sync and revert have removed",
		Long: `List or purge what S3 deletes, rm, sync and revert have removed.

What revert has replaced stays until it is purged. The rest stays for the cluster's
--trash-retention, seven days by default. readgate get SHARD --version V prints a
version that is in the trash, and readgate revert SHARD [V] brings it back.`,
	}
	cmd.AddCommand(trashListCommand(), trashPurgeCommand())
	return cmd
}

func trashListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [SHARD | FOLDER]",
		Short:   "List the versions that are in the trash, oldest first",
		Example: "  readgate trash list\n  readgate trash list plans/ --json",
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		entries, err := listTrash(ctx, client, args)
		out := cmd.OutOrStdout()
		switch {
		case err != nil:
			return err
		case *asJSON:
			for i := 0; i < len(entries) && err == nil; i++ {
				err = json.NewEncoder(out).Encode(entries[i])
			}
			return err
		case len(entries) == 0:
			_, err := fmt.Fprintln(out, nothingInTrash(args))
			return err
		}
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "SHARD\tVERSION\tSIZE\tREMOVED\tBY\tKEPT UNTIL")
		for _, e := range entries {
			until := "it is purged"
			if !e.UntilPurged {
				until = moment(e.Expires)
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", plain(e.Shard), e.Version, size(int64(e.Bytes)), moment(e.Time), plain(e.By), until)
		}
		fmt.Fprintf(table, "\nThat is %s. readgate revert SHARD VERSION brings one back.\n", amountOf(entries))
		return table.Flush()
	})
}

func trashPurgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge [SHARD | FOLDER]",
		Short: "Empty the trash, or remove one shard's or folder's versions from it",
		Long: `Empty the trash, or remove one shard's or folder's versions from it. On a terminal it
asks first. It works while the disks are full. The room is freed as the history of old
versions gives way, and backups keep what they have.`,
		Example: "  readgate trash purge\n  readgate trash purge scratch/ --yes",
		Args:    cobra.MaximumNArgs(1),
	}
	yes := cmd.Flags().BoolP("yes", "y", false, "purge without asking, also on a terminal")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		entries, err := listTrash(ctx, client, args)
		switch {
		case err != nil:
			return err
		case len(entries) == 0:
			_, err := fmt.Fprintln(cmd.OutOrStdout(), nothingInTrash(args))
			return err
		case !*yes && !confirmed(cmd, "Purge "+amountOf(entries)+"?"):
			return errors.New("nothing was purged")
		}
		purged, spared := 0, 0
		for batch := range slices.Chunk(entries, readgate.MaxCommitWrites) {
			var ids []trash.ID
			for _, e := range batch {
				ids = append(ids, e.ID)
			}
			var answer operator.Purged
			if err := client.Once().Call(ctx, http.MethodPost, operator.PurgePath, ids, &answer); err != nil {
				return fmt.Errorf("it stopped after purging %s; run it again for the rest: %w", count(purged, "version"), err)
			}
			purged, spared = purged+len(ids)-answer.Spared, spared+answer.Spared
		}
		if spared > 0 {
			return fmt.Errorf("it purged %s, and left %d that may have come after the command had begun: run it again for the rest", count(purged, "version"), spared)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Purged %s.\n", amountOf(entries))
		return err
	})
}

// listTrash returns the entries that a command's argument names, or all, in the order of their removal.
func listTrash(ctx context.Context, client *admin.Client, args []string) (entries []operator.Trashed, _ error) {
	path := operator.TrashPath
	if len(args) == 1 {
		if args[0] == "" { // as an unset variable gives
			return nil, errors.New("the name is empty; leave it out for the whole trash")
		}
		path = named(path, args[0])
	}
	if err := client.Call(ctx, http.MethodGet, path, nil, &entries); err != nil {
		return nil, explainNoTrash(err)
	}
	slices.SortFunc(entries, func(a, b operator.Trashed) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Shard, b.Shard)) })
	return entries, nil
}

// explainNoTrash names the cause if a node does not know a route that came with the trash.
func explainNoTrash(err error) error {
	if hasCode(err, api.NoRoute) {
		return errors.New("the node runs a build that has no trash: give --url a node that has been upgraded")
	}
	return err
}

func nothingInTrash(args []string) string {
	if len(args) == 0 {
		return "The trash is empty."
	}
	return fmt.Sprintf("The trash has nothing of %s.", plain(args[0]))
}

func amountOf(entries []operator.Trashed) string {
	var bytes int64
	for _, e := range entries {
		bytes += int64(e.Bytes)
	}
	return fmt.Sprintf("%s of %s", count(len(entries), "version"), size(bytes))
}
