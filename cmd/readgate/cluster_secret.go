package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/credentials"
	"readgate/internal/cli/enroll"
	"readgate/internal/cli/rotate"
	"readgate/internal/core/cluster"
)

func clusterSecretCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "secret DIRECTORY",
		Short: "Make the secret of a new cluster, whose nodes all start alike",
		Long: `Make the secret of a new cluster, whose nodes all start alike.

It writes cluster.secret and admin.token, and overwrites neither. Start each node
with readgate node --secret, and then run readgate cluster found once.`,
		Example: "  readgate cluster secret secrets",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var dir pathValue
			if err := dir.Set(args[0]); err != nil {
				return err
			}
			secret, err := enroll.NewSecret(credentials.NewClusterID(), 0)
			if err == nil {
				err = secret.SaveIn(string(dir))
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Keep %s safe: it admits nodes, and holds the admin token.\n", filepath.Join(args[0], enroll.SecretName))
			}
			return err
		},
	}
}

func clusterRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate DIRECTORY",
		Short: "Replace the cluster's secret and its admin token, while it serves",
		Long: `Replace the cluster's secret and its admin token, while it serves.

It writes a new cluster.secret and admin.token into a new directory, and moves every
node to them. The old ones then admit nobody, and nor do the keys that the nodes had.
Issued tokens are not affected. Whatever uses the old admin token is refused from then on:
a readgate backup --follow that does so exits, and must be started with the new one.

It needs the first admin token. If it fails, run it again with the same directory and token.`,
		Example: "  readgate cluster rotate secrets-2 --token-file secrets/admin.token",
		Args:    cobra.ExactArgs(1),
	}
	leftOut := cmd.Flags().Int32Slice("leave-out", nil, "`numbers` of nodes that are down, and that will need the new secret to return")
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		var dir pathValue
		if err := dir.Set(args[0]); err != nil {
			return err
		}
		r := rotate.Rotation{Client: client, Dir: string(dir), Out: cmd.ErrOrStderr()}
		for _, id := range *leftOut {
			r.LeftOut = append(r.LeftOut, cluster.NodeID(id))
		}
		if err := r.Run(ctx); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The cluster's secret and admin token are now those in %s. Replace every copy of earlier ones.\n"+
			"Start again whatever ran with the old token, such as readgate backup --follow.\n", args[0])
		return nil
	})
}
