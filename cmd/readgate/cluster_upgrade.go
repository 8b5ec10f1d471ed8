package main

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/operator"
)

func clusterUpgradeCommand() *cobra.Command {
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Have the cluster speak its nodes' new version, with no way back",
		Long: `Have the cluster speak its nodes' new version, with no way back.

Until then the cluster goes on speaking the earlier version, and any node can go
back to the earlier build with its disk. Afterwards that build refuses to run.
Every node must be up and run the new build. Agents are served throughout.`,
		Args: cobra.NoArgs,
	}
	cmd := &cobra.Command{Use: "upgrade", Short: "End a rolling upgrade"}
	cmd.AddCommand(withClient(finalize, func(ctx context.Context, client *admin.Client, _ []string) error {
		var done operator.Finalized
		if err := client.Call(ctx, http.MethodPost, operator.FinalizePath, nil, &done); err != nil {
			return err
		}
		_, err := fmt.Fprintf(finalize.OutOrStdout(), "The cluster speaks version %d, the latest that its nodes can.\n", done.Version)
		return err
	}))
	return cmd
}

// showVersion takes a node's, which is 0 until it has reported one.
func showVersion(v cluster.Version) string {
	if v == 0 {
		return "-"
	}
	return fmt.Sprint(v)
}

// printVersion says which version the cluster speaks, and how far an upgrade has come.
func printVersion(out io.Writer, s *node.Status) {
	upgraded := 0
	for _, m := range s.Nodes {
		if m.Version > s.Version {
			upgraded++
		}
	}
	fmt.Fprintf(out, "\nThe cluster speaks version %d.", s.Version)
	if upgraded == len(s.Nodes) {
		fmt.Fprint(out, " Every node runs a later one, and can go back until you run: readgate cluster upgrade finalize")
	} else if upgraded > 0 {
		fmt.Fprintf(out, " A later one runs on %d of %d nodes, which can still go back.", upgraded, len(s.Nodes))
	}
	fmt.Fprintln(out)
}
