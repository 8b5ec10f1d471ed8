// Command readgate runs and operates a Readgate cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "readgate:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "readgate",
		Short:         "A gateway that rejects commits made on stale reads",
		Version:       buildVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(upCommand(), nodeCommand(), clusterCommand(), checkCommand(), swarmCommand(), tokenCommand())
	root.AddCommand(getCommand(), putCommand(), rmCommand(), revertCommand(), lsCommand(), historyCommand(), diffCommand(), whyCommand(), observedCommand(), demoCommand())
	root.AddCommand(importCommand(), exportCommand(), backupCommand(), restoreCommand(), liftQuarantineCommand())
	return root
}
