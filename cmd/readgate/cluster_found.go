package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/node"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// founding holds what a new cluster is founded with.
type founding struct {
	rules  ruleFlags
	backup pathValue
	// header reads the backup's, only once since the file may be a pipe.
	header func() (archive.Header, error)
}

func (f *founding) addFlags(flags *pflag.FlagSet) {
	f.rules = newRuleFlags()
	f.header = sync.OnceValues(func() (archive.Header, error) { return transfer.ReadHeader(string(f.backup)) })
	flags.AddFlagSet(f.rules.FlagSet)
	flags.Var(&f.backup, "for-restore", "found the cluster for this backup `file`; it refuses agents until readgate restore has loaded it")
}

// settings returns a new cluster's. A flag beats the backup, which beats the default.
func (f *founding) settings(replicas int) (cluster.Settings, error) {
	settings, choices := cluster.Settings{Replicas: replicas}, cluster.Defaults()
	if replicas < 1 {
		return settings, fmt.Errorf("--replicas %d: it must be 1 at least", replicas)
	}
	if f.backup != "" {
		header, err := f.header()
		if err != nil {
			return settings, err
		}
		operator.Await(&settings, header)
		maps.Copy(choices, header.Settings)
	}
	given, err := f.rules.choices()
	if err != nil {
		return settings, err
	}
	maps.Copy(choices, given)
	return settings.With(choices)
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
