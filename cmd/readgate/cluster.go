package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"readgate/internal/cli/credentials"
	"readgate/internal/cli/enroll"
	"readgate/internal/cli/local"
	"readgate/internal/core/cluster"
)

func clusterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cluster", Short: "Found, grow, shrink, inspect and set a cluster that spans hosts"}
	cmd.AddCommand(clusterInitCommand(), clusterJoinCommand(), clusterFoundCommand(), clusterRemoveCommand())
	cmd.AddCommand(clusterDrainCommand(), clusterLeadCommand(), clusterVouchCommand(), clusterGiveUpCommand(), clusterGiveUpVersionsCommand(), clusterStatusCommand(), clusterSetCommand())
	cmd.AddCommand(clusterSecretCommand(), clusterRotateCommand(), clusterUpgradeCommand())
	return cmd
}

// enrolment holds what init and join share: a home, and the flags of readgate node
// that go into its config file.
type enrolment struct {
	place
	tuning    *tuning
	home      pathValue
	nodeFlags *pflag.FlagSet
	// insecureAgents is no flag of a node, since homes from before it must go on working.
	insecureAgents bool
}

func (e *enrolment) command(cmd *cobra.Command) *cobra.Command {
	e.nodeFlags = pflag.NewFlagSet("node", pflag.ContinueOnError)
	e.nodeFlags.SortFlags = false
	e.addFlags(e.nodeFlags)
	e.tuning = newTuning()
	e.tuning.flags.Lookup("tokens").DefValue = "required" // also on loopback, where a balancer's clients look like local ones
	e.nodeFlags.AddFlagSet(e.tuning.flags)
	cmd.Args, cmd.Flags().SortFlags = cobra.NoArgs, false
	e.home = "/var/lib/readgate"
	cmd.Flags().Var(&e.home, "home", "`directory` for the node's config, credentials and data")
	cmd.Flags().BoolVar(&e.insecureAgents, "insecure-agents", false, "serve agents off loopback without TLS, so that tokens cross the network in the clear")
	cmd.Flags().AddFlagSet(e.nodeFlags)
	cobra.CheckErr(cmd.MarkFlagRequired("address"))
	return configurable(cmd)
}

func (e *enrolment) newHome() (*enroll.Home, error) {
	if err := e.resolve(); err != nil {
		return nil, err
	}
	if e.tlsCert == "" && !e.insecureAgents && !e.listensOnLoopback() {
		return nil, fmt.Errorf("agents would be served on %s without TLS, so tokens would cross the network in the clear: "+
			"give --tls-cert and --tls-key, or --insecure-agents to allow that", e.listen)
	}
	return enroll.NewHome(string(e.home))
}

// complete gives the home its credentials and its config.
func (e *enrolment) complete(home *enroll.Home, secret *enroll.Secret, id cluster.NodeID) error {
	if err := home.SaveCredentials(secret, id); err != nil {
		return err
	}
	settings := map[string]any{"dir": home.Data, "identity": home.Identity, "admin-token-file": home.AdminToken, "seeds-file": home.Seeds}
	settings["tokens"] = e.nodeFlags.Lookup("tokens").DefValue
	maps.Copy(settings, givenSettings(e.nodeFlags))
	settings["address"], settings["listen"] = e.address, e.listen
	settings["seeds"] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.seeds, secret.Seeds))))
	return home.SaveConfig(settings)
}

func clusterInitCommand() *cobra.Command {
	var (
		e        enrolment
		founding founding
		replicas int
	)
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster, with this host as node 0",
		Long: `Found a cluster, with this host as node 0.

It makes the cluster's secret and this node's credentials, config and data, and
refuses a home that holds a secret already. The cluster serves agents once it has
as many nodes as replicas.

The command to found it waits for node 0 in this host's memory, so that no copy of
a disk can found it again. If the host reboots before all those nodes are up, or
the node runs in another container, give the command with readgate cluster found.`,
		Example: "  readgate cluster init --address 10.0.0.1 --zone a --tls-cert cert.pem --tls-key key.pem",
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, err := e.newHome()
			if err != nil {
				return err
			}
			clusterID := credentials.NewClusterID()
			secret, err := enroll.NewSecret(clusterID, 0, e.address)
			if err != nil {
				return err
			}
			first := cluster.Node{Address: e.address, URL: e.url, Zone: e.zone}
			if err := home.BeginFounding(secret); err != nil {
				return err
			}
			if err := founding.found(clusterID, replicas, []cluster.Node{first}, []string{home.Data}); err != nil {
				return err
			}
			if err := home.SaveSecret(secret); err != nil {
				return err
			}
			if err := e.complete(home, secret, first.ID); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), initAdvice, clusterID, home.Config, home.Secret, replicas, home.AdminToken)
			if err := e.tuning.leaveInitCommand(clusterID); err != nil {
				fmt.Fprintf(cmd.OutOrStdout(), "\nNode 0 cannot be told from here (%v), so you will need readgate cluster found.\n", err)
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&replicas, "replicas", local.DefaultReplicas, replicasUsage)
	founding.addFlags(cmd.Flags())
	return e.command(cmd)
}

const initAdvice = `Founded cluster %s. Start this node:

  readgate node --config %s

Take %s to each other host, and give each a number of its own:

  readgate cluster join --secret cluster.secret --id 1 --address HOST

Off loopback each also needs --tls-cert and --tls-key, or --insecure-agents.
Agents are served once %d nodes are up. If this host reboots before then, or the node
runs in another container, also run readgate cluster found. The admin token is in %s.
Keep the secret safe: it admits nodes and holds that token. No running node needs it.
`

func clusterJoinCommand() *cobra.Command {
	var (
		e          enrolment
		secretFile pathValue
		id         uint16
		rules      = newRuleFlags()
	)
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Prepare this host to join a cluster",
		Long: `Prepare this host to join a cluster.

The node joins when it first runs, and takes its share of the partitions while
agents are served. To replace a host that is lost, give its number to the new one.
If node 0 may be down, name other nodes with --seeds.`,
		Example: "  readgate cluster join --secret cluster.secret --id 1 --address 10.0.0.2 --zone b --tls-cert cert.pem --tls-key key.pem",
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := rules.choices(); err != nil {
				return err
			}
			e.nodeFlags.AddFlagSet(rules.FlagSet) // the node checks them against the cluster's
			secret, err := enroll.ReadSecret(string(secretFile))
			if err != nil {
				return err
			}
			home, err := e.newHome()
			if err != nil {
				return err
			}
			if err := e.complete(home, secret, cluster.NodeID(id)); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Node %d is prepared, and has no more need of %s. Start it:\n\n  readgate node --config %s\n", id, secretFile, home.Config)
			return nil
		},
	}
	cmd.Flags().Var(&secretFile, "secret", "the cluster.secret `file` that readgate cluster init made")
	cmd.Flags().Uint16Var(&id, "id", 0, "a `number` that no other node has or has been removed with")
	cmd.Flags().AddFlagSet(rules.FlagSet)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("secret"), cmd.MarkFlagRequired("id")))
	return e.command(cmd)
}
