package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
)

func sessionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "session", Short: "Look after agents' sessions"}
	cmd.AddCommand(sessionResetCommand())
	return cmd
}

func sessionResetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reset HOLDER/NAME",
		Short: "End all the reads of a session whose agent has forgotten them",
		Long: "End all the reads of a session whose agent has forgotten them.\n\n" +
			"Stop the agent first. One that still remembers what it read could then commit a stale plan.\n" +
			"The name is as readgate why takes it, and has no holder if the agent uses no token.",
		Example: "  readgate session reset planners/task-17",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		if err := client.Call(ctx, http.MethodDelete, named(operator.SessionPath, args[0]), nil, nil); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Reset %s: none of its earlier reads counts any more.\n", plain(args[0]))
		return nil
	})
}
