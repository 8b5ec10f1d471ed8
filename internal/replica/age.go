package replica

import (
	"errors"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

// ChangeTombstones lets a benchmark change the tombstones of each partition that a stopped node holds.
func ChangeTombstones(env pebbledb.Env, change func(partition int, set *tombstone.Set) error) error {
	s, err := Open(Config{
		Env: env, RPC: rpc.New("", nil), Directory: cluster.NewDirectory(time.Now),
		Budgets: Budgets{MemoryBytes: 64 << 20, DatabaseBytes: 64 << 20},
	})
	if err != nil {
		return err
	}
	for _, r := range s.replicas() {
		err = errors.Join(err, change(r.number, r.tombstones))
	}
	return errors.Join(err, s.Close())
}
