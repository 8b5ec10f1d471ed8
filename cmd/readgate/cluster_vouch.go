package main

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/consensus"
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

No node can check your word. So unless at least half of the voters have run without
a break since they last committed, the cluster goes on as after a restore: every
session is in quarantine, issued tokens are suspended, and versions jump ahead.
So it does if you give up a longer log. The status says so beforehand.

If the node's directory is an older copy, commits that were acknowledged can be
lost for good, and a node that still has them will refuse to serve when it is back.`,
		Example: "  readgate cluster vouch 1",
		Args:    cobra.ExactArgs(1),
	}
	giveUp := cmd.Flags().Bool("give-up-longer-log", false, "also stop waiting for a longer log on another node, and lose any commit that only it has")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		id, err := parseNodeID(args[0])
		if err != nil {
			return err
		}
		var vouched consensus.Vouched                                                                                                                                 // the answer has no body if there is no quarantine
		if err := client.Call(ctx, http.MethodPost, fmt.Sprint(operator.VouchPath, "?node=", id, "&give_up=", *giveUp), nil, &vouched); err != nil && err != io.EOF { //nolint:errorlint // a lost connection wraps it
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Node %d has your word for its disk. If there is still no leader, readgate cluster status says why.\n", id)
		if vouched.Quarantine {
			fmt.Fprint(cmd.OutOrStdout(), lossAdvice)
		}
		return nil
	})
}

const lossAdvice = `
The latest reads, commits, revocations and changes of settings may be lost, so the cluster
will go on in quarantine. A session's commits get 410 until it is reset, and issued tokens
are suspended. Once it serves, check its settings, revoke again what you had revoked, and run:

  readgate token resume --all

When you have stopped every agent that read before now, also run:

  readgate lift-quarantine --earlier-agents-stopped

If the follower of a continuous backup is not running, it will ask for --continue-after.
`
