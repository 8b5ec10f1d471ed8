package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/continuous"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/node"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/objects"
)

const replicasUsage = "`copies` of everything: 3 survive the loss of one node, and 5 of two"

// founding holds what a new cluster is founded with.
type founding struct {
	rules  ruleFlags
	backup backupValue
	// header reads the backup's, only once since the file may be a pipe.
	header func() (archive.Header, error)
}

// A backupValue names a backup. It need not be a path.
type backupValue string

func (b *backupValue) String() string { return string(*b) }
func (*backupValue) Type() string     { return "backup" }

func (b *backupValue) Set(text string) error {
	if *b = backupValue(text); text == transfer.StandardStream || objects.IsURL(text) {
		return nil
	}
	return (*pathValue)(b).Set(text)
}

func (f *founding) addFlags(flags *pflag.FlagSet) {
	f.rules = newRuleFlags()
	f.header = sync.OnceValues(f.readHeader)
	flags.AddFlagSet(f.rules.FlagSet)
	flags.Var(&f.backup, "for-restore", "found the cluster for this `backup`: a file, or the folder or bucket of a continuous one; it refuses agents until readgate restore has loaded it")
}

func (f *founding) readHeader() (archive.Header, error) {
	if !continuous.IsPlace(string(f.backup)) {
		return transfer.ReadHeader(string(f.backup))
	}
	if choices, _ := f.rules.choices(); len(choices) > 0 {
		return archive.Header{}, errors.New("the restore of a continuous backup brings the settings of its moment: give none now, and change them afterwards with readgate cluster set")
	}
	place, err := continuous.At(string(f.backup))
	if err != nil {
		return archive.Header{}, err
	}
	return place.Header(context.Background())
}

// chosen returns what the flags say.
func (f *founding) chosen(replicas int) (chosen operator.Founding, err error) {
	if chosen.Replicas = replicas; replicas < 1 {
		return chosen, fmt.Errorf("--replicas %d: it must be 1 at least", replicas)
	}
	if f.backup != "" {
		header, err := f.header()
		if err != nil {
			return chosen, err
		}
		chosen.Backup = &header
	}
	chosen.Choices, err = f.rules.choices()
	return chosen, err
}

// settings returns a new cluster's.
func (f *founding) settings(replicas int) (cluster.Settings, error) {
	chosen, err := f.chosen(replicas)
	if err != nil {
		return cluster.Settings{}, err
	}
	return chosen.Settings()
}

// found writes a new cluster's first map into each of its nodes' directories.
func (f *founding) found(clusterID string, replicas int, nodes []cluster.Node, dirs []string) error {
	settings, err := f.settings(replicas)
	if err != nil {
		return err
	}
	for i := range nodes {
		nodes[i].MemberID = cluster.NewMemberID(nodes[i].ID, rand.Uint64())
	}
	genesis := placement.Genesis(nodes, cluster.MaxPartitions, settings)
	for i, n := range nodes {
		if err := node.Format(vfs.Default, dirs[i], clusterID, n.ID, genesis); err != nil {
			return err
		}
	}
	return nil
}

func clusterFoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Found a new cluster on nodes that are running",
		Long: `Found a new cluster on nodes that are running.

You need this if every node was prepared by readgate cluster join, or if node 0
first ran in another boot or container than readgate cluster init. In the second
case init has chosen the settings, so give none.

It waits until node 0 hears from as many nodes as there are replicas, and from each
of its seeds. If any of them knows of the cluster, it changes nothing and succeeds.
Never run it for a cluster that has served and whose nodes are out of reach.`,
		Example: "  readgate cluster found --url http://10.0.0.1:7400 --read-scope commit",
		Args:    cobra.NoArgs,
	}
	var founding founding
	replicas := cmd.Flags().Int("replicas", operator.DefaultReplicas, replicasUsage)
	patience := cmd.Flags().Duration("wait", 5*time.Minute, "how long to wait for the nodes")
	founding.addFlags(cmd.Flags())
	return withClient(cmd, func(ctx context.Context, client *admin.Client, _ []string) error {
		chosen, err := founding.chosen(*replicas)
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("replicas") {
			chosen.Replicas = 0 // init may have chosen another number
		}
		waiting, cancel := context.WithTimeout(ctx, *patience)
		defer cancel()
		for said := ""; ; {
			var founded operator.Founded
			err := client.Call(ctx, http.MethodPost, operator.FoundPath, chosen, &founded)
			switch problem, refused := errors.AsType[*api.Problem](err); {
			case err == nil && founded.Now:
				fmt.Fprintln(cmd.OutOrStdout(), "Founded the cluster. It serves as soon as its nodes are ready.")
				return nil
			case err == nil && said != "": // node 0 may have obeyed an attempt whose answer came too late
				fmt.Fprintln(cmd.OutOrStdout(), "The cluster has been founded already, perhaps by an attempt that got no answer. readgate cluster status shows its settings.")
				return nil
			case err == nil:
				fmt.Fprintln(cmd.OutOrStdout(), "The cluster has been founded already, so nothing was changed.")
				return nil
			case refused && problem.Status != http.StatusServiceUnavailable, !wait.For(waiting, foundingInterval):
				return err
			case err.Error() != said:
				said = err.Error()
				fmt.Fprintln(cmd.ErrOrStderr(), "Waiting:", said)
			}
		}
	})
}
