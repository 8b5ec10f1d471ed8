package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
)

func clusterGiveUpCommand() *cobra.Command {
	const flag = "lose-latest-commits"
	cmd := &cobra.Command{
		Use:   "give-up-bundles --" + flag,
		Short: "Go on from before a bundle that every holder has lost",
		Long: `Go on from before a bundle that every holder has lost.

If most of a group's disks are lost at once, the log may name a bundle that no node
has, and replicas stop there. readgate cluster status then says so. Put back one of
the lost directories if you can, since that loses nothing.

This command gives up every read and commit from that bundle on, also those that were
acknowledged. The cluster goes on as after a restore: every session is in quarantine,
issued tokens are suspended, and versions jump ahead. Each node exits once, to forget
what it has served, and must be started again.`,
		Args: cobra.NoArgs,
	}
	lose := cmd.Flags().Bool(flag, false, "your word that the lost disks are gone for good")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		if !*lose {
			return fmt.Errorf("this loses acknowledged commits; if no lost directory can be put back, add --%s", flag)
		}
		err := client.Call(ctx, http.MethodDelete, operator.LostBundlesPath, nil, nil)
		if err == nil {
			fmt.Fprint(cmd.OutOrStdout(), "The log is given up from the lost bundle on. Start each node again once it has exited.\n", lossAdvice)
		}
		return err
	})
}
