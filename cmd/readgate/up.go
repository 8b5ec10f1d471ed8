package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/cli/local"
	"readgate/internal/core/cluster"
)

// stopMargin is what a node that stops is given beyond its drain and its last request, to hand over and close its files.
const stopMargin = 5 * time.Second

func upCommand() *cobra.Command {
	var (
		shape    local.Shape
		dir      = pathValue("readgate-data")
		founding founding
		stopped  bool
		tuning   = newTuning()
	)
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on this machine, one process for each node, until SIGINT or SIGTERM.

Node i serves agents on loopback port P+i, with no token needed, and other nodes
on P+100+i. Once all are ready, cluster.json in the directory gives each one's URL,
process, data and command. A node that dies is not restarted. Run again on the
same directory, it brings the same cluster back, with more nodes if asked. Its
number of replicas is fixed when it is founded. The cluster keeps its settings,
such as --read-scope, and --tokens required, except for any that are given.`,
		Example: "  readgate up\n  readgate up --nodes 6 --dir /tmp/six --port 8400 --read-scope commit",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range []string{"nodes", "port", "replicas"} {
				if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "0" {
					return fmt.Errorf("--%s must be 1 at least; leave it out for the default", name)
				}
			}
			rules, err := founding.rules.choices()
			if err != nil {
				return err
			}
			// What every node would refuse must not leave the cluster changed.
			if _, err := (&nodeOptions{tuning: tuning}).httpConfig(); err != nil {
				return err
			}
			c, err := local.Open(string(dir), shape, founding.foundLocal)
			if err != nil {
				return err
			}
			defer c.Close()
			if err := founding.checkBackup(c, cmd.OutOrStdout()); err != nil {
				return err
			}
			if err := errors.Join(keepTokensRequired(c, tuning), setCommands(c, tuning)); err != nil {
				return err
			}
			c.StopTimeout = tuning.drain + tuning.timeout + stopMargin
			// These stay out of the commands, which must still work after readgate cluster set.
			if len(rules) > 0 && !c.IsNew() {
				c.FirstArguments = append(rules.Flags(), "--"+replaceRulesFlag, fmt.Sprint("--", renameFlag, "=", stopped))
			}
			// The commands hold all that was meant for the nodes. The rest, such as
			// a config file, was meant for up.
			c.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, environmentPrefix) })
			outliveReaders()
			ctx, stop := untilTerminalCloses(cmd.Context())
			defer stop()
			return c.Run(ctx, cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&shape.Nodes, "nodes", 0, fmt.Sprintf("`number` of nodes (default %d)", local.DefaultNodes))
	f.Var(&dir, "dir", "`directory` for the nodes' data and logs")
	f.IntVar(&shape.Port, "port", 0, fmt.Sprintf("the first node's port, `P` (default %d)", local.DefaultPort))
	f.IntVar(&shape.Replicas, "replicas", 0, fmt.Sprintf("`copies` of everything (default %d, or the number of nodes if less)", local.DefaultReplicas))
	founding.addFlags(f)
	f.BoolVar(&stopped, renameFlag, false, renameUsage)
	f.AddFlagSet(tuning.flags)
	return configurable(cmd)
}

// checkBackup notes the backup for which a cluster is to be founded, and refuses another for one that exists.
func (f *founding) checkBackup(c *local.Cluster, out io.Writer) error {
	if f.backup == "" {
		return nil
	}
	header, err := f.header()
	if err != nil {
		return err
	}
	switch {
	case c.IsNew():
		c.Backup = &header.ID
	case c.Backup == nil:
		fmt.Fprintf(out, "An earlier version founded the cluster in %s, and did not record for which backup. If that was not %s, readgate restore will refuse it.\n", c.Dir, f.backup)
	case *c.Backup != header.ID:
		return fmt.Errorf("the cluster in %s was not founded for %s: restore into a new --dir, or leave --for-restore out to bring that cluster back", c.Dir, f.backup)
	}
	return nil
}

func (f *founding) foundLocal(c *local.Cluster) error {
	var nodes []cluster.Node
	var dirs []string
	for _, n := range c.Nodes {
		nodes, dirs = append(nodes, cluster.Node{ID: n.ID, Address: n.Address, URL: n.URL}), append(dirs, n.Dir)
	}
	return f.found(c.ID, c.Replicas, nodes, dirs)
}

// setCommands gives each node a command that needs nothing from its directory, the
// working directory or the environment.
func setCommands(c *local.Cluster, t *tuning) error {
	program, err := os.Executable()
	if err = errors.Join(err, t.resolveMemory(len(c.Nodes))); err != nil {
		return err
	}
	var seeds []string
	for _, n := range c.Nodes {
		seeds = append(seeds, n.Address)
	}
	shared := givenArguments(t.flags)
	if former := c.FormerAddresses(); former != nil {
		shared = append(shared, "--"+formerAddressesFlag+"="+strings.Join(former, ","))
	}
	for i, n := range c.Nodes {
		c.Nodes[i].Command = slices.Concat([]string{
			program, "node",
			"--id=" + fmt.Sprint(n.ID),
			"--cluster-id=" + c.ID,
			"--dir=" + n.Dir,
			"--listen=" + n.Listen,
			"--address=" + n.Address,
			"--seeds=" + strings.Join(seeds, ","),
		}, shared)
	}
	return nil
}
