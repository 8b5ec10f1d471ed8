package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/server/operator"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running cluster to a file",
		Long: `Save a running cluster to a file: its shards, its tokens and the idempotency keys
that have been used, as of one position. Agents are served meanwhile. The file
appears, or is replaced, only once it is whole and on disk.`,
		Example: "  readgate backup monday.backup",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		progress := newProgress(cmd.ErrOrStderr())
		contents, err := transfer.Backup(ctx, client, args[0], progress)
		took := progress.end()
		if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Saved %s in %v.\n", describeBackup(contents), took)
		return nil
	})
}

func describeBackup(c transfer.Contents) string {
	return fmt.Sprintf("%s (%s) and %s as of position %d, %s,",
		count(c.Shards, "shard"), size(c.Bytes), count(c.Keys, "used key"), c.Position, moment(time.UnixMilli(c.WallMillis)))
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into a new cluster",
		Long: `Load a backup into a new cluster, and then open it to agents.

Found that cluster with --for-restore FILE, on readgate up or readgate cluster
init. It refuses agents until the restore has finished. One that was cut short
can be run again.`,
		Example: "  readgate up --dir new --for-restore monday.backup\n  readgate restore monday.backup    # once that is ready",
		Args:    cobra.ExactArgs(1),
	}
	verifyOnly := cmd.Flags().Bool("verify", false, "only check that the file is whole and can be restored; needs no cluster")
	trustClock := cmd.Flags().Bool("trust-clock", false, "your word that this host's clock is right, though the node's or the backup's date disagrees")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		progress := newProgress(cmd.ErrOrStderr())
		if *verifyOnly {
			contents, err := transfer.Verify(ctx, args[0], progress)
			if took := progress.end(); err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Verified %s in %v.\n", describeBackup(contents), took)
			}
			return err
		}
		contents, err := transfer.Restore(ctx, client, args[0], *trustClock, progress)
		if took := progress.end(); err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Restored %s in %v.\n%s", describeBackup(contents), took, quarantineAdvice)
		}
		return err
	})
}

const quarantineAdvice = `
The cluster is in quarantine. It cannot tell a new agent from one that remembers
the old cluster, so a session gets 410 on its commits until it has been reset.
Once every earlier agent has been stopped, run:

  readgate lift-quarantine --earlier-agents-stopped

The backup's tokens are suspended. Revoke again any that were revoked since, then run:

  readgate token resume --all
`

func liftQuarantineCommand() *cobra.Command {
	const flag = "earlier-agents-stopped"
	cmd := &cobra.Command{
		Use:   "lift-quarantine --" + flag,
		Short: "Let new sessions of a restored cluster commit without a reset",
		Long: `Let new sessions of a restored cluster commit without a reset.

Do this only when no agent is left that has read from the old cluster: one that
has been silent since the restore could then commit on what it read there.
Sessions that have been refused stay so until they are reset.`,
		Args: cobra.NoArgs,
	}
	stopped := cmd.Flags().Bool(flag, false, "your word that no agent remembers the old cluster")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		if !*stopped {
			return fmt.Errorf("stop every agent that has read from the old cluster, then add --%s", flag)
		}
		err := client.Call(ctx, http.MethodDelete, operator.QuarantinePath, nil, nil)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "The cluster is not in quarantine: new sessions commit without a reset.")
		}
		return err
	})
}
