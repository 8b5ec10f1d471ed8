package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
)

func clusterLeadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lead NODE",
		Short: "Move the lead to another member of the sequencer",
		Long: `Move the lead to another member of the sequencer, while agents are served.

It stays there until the next election. To keep it in one zone for good, see
--leader-zone of readgate cluster set.`,
		Args: cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		if err := client.Call(ctx, http.MethodPut, fmt.Sprint(operator.LeadPath, "?node=", id), nil, nil); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Node %d leads.\n", id)
		return err
	})
}
