package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/cli/demo"
)

func demoCommand() *cobra.Command {
	var options demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a stale write being stopped, in ten seconds",
		Long:  "Watch three agents edit a budget and a plan, and a stale write being stopped.\nIt runs its own cluster in memory, and leaves nothing behind.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Colour = isTerminal(cmd.OutOrStdout()) && os.Getenv("NO_COLOR") == ""
			return demo.Play(cmd.Context(), cmd.OutOrStdout(), options)
		},
	}
	cmd.Flags().DurationVar(&options.Beat, "pause", 550*time.Millisecond, "the pause between steps")
	return cmd
}
