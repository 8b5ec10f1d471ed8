package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/node"
	"readgate/internal/server/operator"
)

const defaultMaxReads = 10_000

// founding holds the settings that are fixed when a cluster is founded.
type founding struct {
	maxReads int
	backup   pathValue
}

func (f *founding) addFlags(flags *pflag.FlagSet) {
	flags.IntVar(&f.maxReads, "max-reads", defaultMaxReads, "distinct reads past which a session is pruned; fixed when the cluster is founded")
	flags.Var(&f.backup, "for-restore", "found the cluster for this backup `file`; it refuses agents until readgate restore has loaded it")
}

// found writes a new cluster's first map into each of its nodes' directories.
func (f *founding) found(clusterID string, replicas int, nodes []cluster.Node, dirs []string) error {
	if replicas < 1 || f.maxReads < 1 {
		return fmt.Errorf("--replicas %d --max-reads %d: both must be 1 at least", replicas, f.maxReads)
	}
	for i := range nodes {
		nodes[i].Seat = cluster.NewSeat(nodes[i].ID, rand.Uint64())
	}
	settings := cluster.Settings{Replicas: replicas, MaxReads: f.maxReads}
	if f.backup != "" {
		header, err := transfer.ReadHeader(string(f.backup))
		if err != nil {
			return err
		}
		operator.Await(&settings, header, time.Now())
	}
	genesis := placement.Genesis(nodes, cluster.MaxPartitions, settings)
	for i, n := range nodes {
		if err := node.Format(vfs.Default, dirs[i], clusterID, n.ID, genesis); err != nil {
			return err
		}
	}
	return nil
}
