package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// Found writes the empty replicas that a new cluster's map gives a node that is not running.
func Found(env pebbledb.Env, self cluster.NodeID, genesis *cluster.Map) error {
	db, err := openDatabase(env, 4<<20)
	if err != nil {
		return err
	}
	for number := range genesis.Partitions {
		if genesis.Partitions[number].Holds(self) {
			err = errors.Join(err, writeEmptyReplica(db, number))
		}
	}
	return errors.Join(err, new(pebbledb.Flusher).Flush(env.In(DatabaseDir), db), db.Close())
}

// writeEmptyReplica writes the checkpoint last, since that makes the replica count.
func writeEmptyReplica(db *pebble.DB, number int) error {
	r := replica{number: number}
	return errors.Join(
		db.Set(r.key(allKeysListed), nil, pebble.NoSync),
		db.Set(r.key(checkpoints), wire.Marshal(&checkpoint{index: consensus.GenesisIndex}), pebble.NoSync),
	)
}

// Found gives a running first member an empty replica of every partition. It may have some from an attempt that was cut short.
func (s *Store) Found(genesis *cluster.Map) error {
	for number := range genesis.Partitions {
		if err := writeEmptyReplica(s.db, number); err != nil {
			return err
		}
	}
	if !s.flush() {
		return errors.New("the new cluster's partitions could not be saved")
	}
	for number, held := range s.live.Load()[:len(genesis.Partitions)] {
		if held != nil {
			continue
		}
		r, err := s.loadReplica(number)
		if err != nil {
			return err
		}
		r.saved.Store(r.at.index)
		s.publish(r)
	}
	return nil
}
