package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// SIGINT and SIGTERM end a command at once, whatever it waits for, unless it is wrapped in one of these.

// tidiesUp has the first signal end only the command's context. A second ends the process.
func tidiesUp(cmd *cobra.Command) *cobra.Command { return catchSignals(cmd, true) }

// drains is like tidiesUp, but ignores further signals. On Ctrl-C a node gets one from the terminal and one from up.
func drains(cmd *cobra.Command) *cobra.Command { return catchSignals(cmd, false) }

func catchSignals(cmd *cobra.Command, once bool) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		if once {
			context.AfterFunc(ctx, stop)
		}
		cmd.SetContext(ctx)
		return run(cmd, args)
	}
	return cmd
}
