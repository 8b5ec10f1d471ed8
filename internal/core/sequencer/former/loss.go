package former

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// LoseSessions returns the batch that follows a loss. It moves the position to a map's floor, and prunes every session there.
func LoseSessions(header event.Header, m *cluster.Map) []byte {
	var s Sequencer
	s.Open(header, m)
	for partition := range m.Partitions {
		e := event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: s.position, All: true})
		e.Partition, e.Position = partition, s.position
		e.Fields(&s.events)
	}
	return s.Close()
}
