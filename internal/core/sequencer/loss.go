package sequencer

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// LoseSessions returns the entry that follows a loss, which is a plain batch. It moves the position to a map's floor, and prunes every session there.
func LoseSessions(header event.Header, m *cluster.Map) []byte {
	header.Position, header.MaxReads, header.Restored = m.Settings.Floor, m.Settings.MaxReads, m.Settings.Restored
	batch := wire.Marshal(&header)
	for partition := range m.Partitions {
		e := event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: header.Position, All: true})
		e.Partition, e.Position = partition, header.Position
		batch = wire.Append(batch, &e)
	}
	return batch
}
