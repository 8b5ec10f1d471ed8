package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
)

// ifVersionFlag gives cmd --if-version. The function that it returns spells that as part of a query.
func ifVersionFlag(cmd *cobra.Command, usage string) func() string {
	version := cmd.Flags().Uint64("if-version", 0, usage)
	return func() string {
		if !cmd.Flags().Changed("if-version") {
			return ""
		}
		return fmt.Sprint("&if-version=", *version)
	}
}

func rmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rm SHARD...",
		Short: "Delete shards",
		Long: `Delete shards, each in a commit of its own. Agents that have read one must read it
again before they can commit. Its content stays in the trash for the cluster's
--trash-retention, seven days by default, and readgate revert brings it back.

--purge is for a leaked secret. It also erases the content of all the shard's versions,
from the history and the trash, and cannot be undone. The shard may be deleted already.`,
		Example: "  readgate rm plans/q2.md\n  readgate rm budget --if-version 1041\n  readgate rm --purge notes/deploy.md",
		Args:    cobra.MinimumNArgs(1),
	}
	condition := ifVersionFlag(cmd, "delete only if the shard is at this `version`")
	noTrash := cmd.Flags().Bool("no-trash", false, "keep no copy in the trash, as when the disks have no room for one")
	purge := cmd.Flags().Bool("purge", false, "erase the content of all its versions for good, and keep only who wrote when")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, shards []string) (failed error) {
		if *purge {
			return purgeShards(ctx, client, cmd.OutOrStdout(), shards, condition())
		}
		for _, shard := range shards {
			var deleted operator.Written
			send := func(condition string) error {
				if *noTrash {
					condition += "&trash=false"
				}
				return client.Once().Call(ctx, http.MethodDelete, named(operator.ShardPath, shard)+condition, nil, &deleted)
			}
			var err error
			if condition() == "" {
				err = writeIf(ctx, client, shard, true, send)
			} else {
				err = send(condition())
			}
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s: %w", plain(shard), err))
				continue
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Deleted %s at version %d.\n", plain(shard), deleted.Position)
		}
		return failed
	})
}

const afterPurge = `
No node gives those versions out any longer. These still hold their content, so change any secret that it had:
- The nodes' disks and the log, for a minute or so. Until then readgate cluster status names each node that has not finished wiping.
  A node that is down wipes its disk when it is back. Meanwhile the others keep the log for it, up to --log-budget.
- Each backup that was taken while a version existed, until you delete it. A continuous one drops it once a later base is older than --keep.
- A session that has searched for it, or that asks for it again. While an upgrade awaits finalize, so may any that has read or written it.
- Whatever was copied from it: other shards, exports, synced directories, and the memories of the agents that read it.
`

func purgeShards(ctx context.Context, client *admin.Client, out io.Writer, shards []string, condition string) (failed error) {
	advice := ""
	for _, shard := range shards {
		var erased operator.Erased
		send := func(condition string) error {
			return client.Once().Call(ctx, http.MethodDelete, named(operator.ErasePath, shard)+condition, nil, &erased)
		}
		if err := purgeIf(ctx, client, shard, condition, send); err != nil {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", plain(shard), err))
			continue
		}
		advice = afterPurge
		fmt.Fprintf(out, "Purged %s at version %d: its history keeps only who wrote when. Entries erased from the trash: %d.\n", plain(shard), erased.Position, erased.Entries)
	}
	fmt.Fprint(out, advice)
	return failed
}

func revertCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revert {SHARD [VERSION] | --session NAME --since WHEN}",
		Short: "Give a shard an earlier version's content again, or undo a session's changes",
		Long: `Give a shard the content and type of an earlier version again, from its history or
from the trash: by default, of the latest that is kept. That makes a new version, so
agents that have read the shard must read it again. If the earlier version is a
deletion, the shard is deleted. What a revert replaces stays in the trash until it
is purged, so a revert can itself be reverted.

With --session and --since it shows what would undo that session's changes, and then
does it. On a terminal it asks first. A shard that the session created is deleted, and one
that it deleted comes back. A shard that anyone else has changed since the session first
did is reported, and left alone. The two ends of a move, such as a copy and the delete
of its source, go back together or stay. Stop the agent first. It is safe to run again.`,
		Example: "  readgate revert budget\n  readgate revert budget 1041 --if-version 1187\n  readgate revert --session planners/task-17 --since 2h",
	}
	ofSession := newSessionRevert(cmd)
	cmd.Args = ofSession.checkArgs
	condition := ifVersionFlag(cmd, "revert only if the shard is at this `version`; 0 if it must be deleted")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		if ofSession.session != "" {
			return ofSession.run(ctx, client)
		}
		pinned, err := pinRevert(ctx, client, args[0], condition())
		if err != nil {
			return err
		}
		path := named(operator.RevertPath, args[0]) + pinned
		if len(args) == 2 {
			path += "&version=" + url.PathEscape(args[1])
		}
		var reverted operator.Reverted
		if err := client.Once().Call(ctx, http.MethodPost, path, nil, &reverted); err != nil {
			return err
		}
		format := "%s is at version %d, with the content of version %d.\n"
		if reverted.Deleted {
			format = "%s is deleted at version %d, as it was at version %d.\n"
		}
		if reverted.Trashed != 0 {
			cmd.PrintErrf("Version %d is in the trash, until it is purged.\n", reverted.Trashed)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), format, plain(args[0]), reverted.Position, reverted.To)
		return err
	})
}
