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
readgate cluster status names. It holds until that node next stops, and running it
again changes nothing. A node that then waits for a longer log than its own says
which node has it: vouch for that one, or start it.

If the node's directory is an older copy, commits that were acknowledged can be
lost for good, and a node that still has them will refuse to serve when it is back.`,
		Example: "  readgate cluster vouch 1",
		Args:    cobra.ExactArgs(1),
	}
	connect := clientFlags(cmd)
	giveUp := cmd.Flags().Bool("give-up-longer-log", false, "also stop waiting for a longer log on another node, and lose any commit that only it has")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		client, err := connect()
		if err != nil {
			return err
		}
		if err := client.Call(cmd.Context(), http.MethodPost, fmt.Sprint(operator.VouchPath, "?node=", id, "&give_up=", *giveUp), nil, nil); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Node %d has your word for its disk. If there is still no leader, readgate cluster status says why.\n", id)
		return err
	}
	return cmd
}
