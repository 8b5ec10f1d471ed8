package main

import (
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"readgate/internal/server/operator"
)

func clusterVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch NODE",
		Short: "Let a restarted node vote without proof that its disk is current",
		Long: `Let a restarted node vote without proof that its disk is current.

After a loss of power a node votes only once it has heard from every other member
of the sequencer. If one of them cannot be started, run this for each node that
readgate cluster status names. It holds until that node next stops. A node that is
still named afterwards is waiting for a longer log than its own: vouch for it a
second time, and it goes on without that.

If the node's directory is an older copy, commits that were acknowledged can be
lost for good, and a node that still has them will refuse to serve when it is back.`,
		Example: "  readgate cluster vouch 1",
		Args:    cobra.ExactArgs(1),
	}
	connect := clientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		client, err := connect()
		if err != nil {
			return err
		}
		if err := client.Call(cmd.Context(), http.MethodPost, fmt.Sprint(operator.VouchPath, "?node=", id), nil, nil); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Node %d has your word for its disk. If readgate cluster status goes on naming this command, run it again.\n", id)
		return err
	}
	return cmd
}
