// Command readgate runs and operates a Readgate cluster.
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"readgate/internal/base/cores"
	"readgate/internal/consensus"
	"readgate/internal/consensus/hosts"
	"readgate/internal/node"
)

func main() {
	root := rootCommand()
	if command, _, err := root.Find(os.Args[1:]); err == nil && command.CommandPath() == "readgate node" {
		cores.LoosenTimers()
	}
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "readgate:", err)
		os.Exit(exitStatus(err))
	}
}

// shutOutStatus is that of a node which its cluster will never take back as it is. It is EX_CONFIG, and readgate.service names it.
const shutOutStatus = 78

func exitStatus(err error) int {
	if errors.Is(err, hosts.ErrReplaced) || errors.Is(err, hosts.ErrRemoved) || errors.Is(err, consensus.ErrDiverged) || errors.Is(err, node.ErrTooOld) {
		return shutOutStatus
	}
	return 1
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "readgate",
		Short:         "A gateway that rejects commits made on stale reads",
		Version:       buildVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(drains(upCommand()), drains(nodeCommand()), clusterCommand(), checkCommand(), tidiesUp(swarmCommand()), tokenCommand(), sessionCommand(), epochCommand(), quotasCommand())
	root.AddCommand(getCommand(), putCommand(), editCommand(), rmCommand(), revertCommand(), trashCommand(), lsCommand(), historyCommand(), diffCommand(), changesCommand(), whyCommand(), outdatedCommand(), observedCommand(), demoCommand())
	root.AddCommand(tidiesUp(importCommand()), tidiesUp(exportCommand()), tidiesUp(syncCommand()), tidiesUp(backupCommand()), restoreCommand(), liftQuarantineCommand())
	root.InitDefaultCompletionCmd()
	refuseMisreadings(root)
	return root
}
