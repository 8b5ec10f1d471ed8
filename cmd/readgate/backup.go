package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
)

// backupReportTimeout bounds the wait to tell the cluster of a finished backup, which only its metrics need.
const backupReportTimeout = 15 * time.Second

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE | --follow PLACE",
		Short: "Save a running cluster to a file, or continuously to a folder or a bucket",
		Long: `Save a running cluster to a file: its shards, its tokens and the idempotency keys
that have been used, as of one position. Agents are served meanwhile. The file
appears, or is replaced, only once it is whole and on disk. - is standard output.

With --follow, save every commit into a folder or an S3 bucket until stopped, so
that the cluster can be restored to any moment. Run again, it goes on where it was.
A bucket's server, region and credentials come from $AWS_ENDPOINT_URL, $AWS_REGION,
$AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY.`,
		Example: "  readgate backup monday.backup\n  readgate backup - | age -r $KEY > monday.backup.age\n  readgate backup --follow s3://backups/readgate",
		Args:    cobra.ExactArgs(1),
	}
	var follow following
	follow.addFlags(cmd.Flags())
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) (err error) {
		if err := follow.check(); err != nil {
			return err
		}
		var contents transfer.Contents
		progress, messages := newProgress(cmd.ErrOrStderr()), cmd.OutOrStdout()
		switch {
		case follow.on:
			return follow.run(ctx, client, args[0], cmd.ErrOrStderr())
		case args[0] != transfer.StandardStream:
			contents, err = transfer.Backup(ctx, client, args[0], progress)
		case isTerminal(cmd.OutOrStdout()):
			err = errors.New("standard output is a terminal: send it to a file or a pipe")
		default:
			messages = cmd.ErrOrStderr()
			contents, err = transfer.BackupTo(ctx, client, cmd.OutOrStdout(), progress)
		}
		took := progress.end()
		if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		fmt.Fprintf(messages, "Saved %s in %v.\n", describeBackup(contents), took)
		ctx, cancel := context.WithTimeout(ctx, backupReportTimeout)
		defer cancel()
		report := backups.Report{Kind: backups.Whole, Time: time.UnixMilli(contents.WallMillis)}
		if err := client.Call(ctx, http.MethodPost, operator.ReportPath, report, nil); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The backup is whole, but the cluster could not be told, so its metrics will not show it: %v\n", err)
		}
		return nil
	})
}

func describeBackup(c transfer.Contents) string {
	return fmt.Sprintf("%s (%s) and %s as of position %d, %s,",
		count(c.Shards, "shard"), size(c.Bytes), count(c.Keys, "used key"), c.Position, moment(time.UnixMilli(c.WallMillis)))
}
