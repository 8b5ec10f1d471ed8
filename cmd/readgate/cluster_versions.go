package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
)

func clusterGiveUpVersionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "give-up-versions NODE",
		Short: "Stop waiting for the old versions that only a lost node has",
		Long: `Stop waiting for the old versions that only a lost node has.

Replicas wait for such versions, and so does the node's removal. Run this only if
readgate cluster status names the node, and its disk is lost for good. Those
versions can then no longer be read, and history is promised only back to the
latest of them. Versions that other nodes have are not erased.

It gives up no current version: delete such a shard with readgate rm.`,
		Example: "  readgate cluster give-up-versions 4",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		if err := client.Call(ctx, http.MethodDelete, fmt.Sprint(operator.VersionsPath, "?node=", id), nil, nil); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The cluster no longer waits for the old versions that only node %d has.\n", id)
		return err
	})
}
