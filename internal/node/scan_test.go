package node_test

import (
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/node/nodetest"
	"readgate/internal/replica"
)

func TestAScanTakesAShardAsItStoodAtItsPosition(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		s.Run("owner put plan open => accepted v1")
		at := readgate.Position(s.shownVersion(0, "plan"))
		s.Run("owner put plan done => accepted v2 \n sleep 1s")
		search, err := grep.Prepare("", grep.Query{Text: "open"})
		s.must(err)
		got, err := s.Nodes[0].Gateway().Partitions.Scan(s.t.Context(), replica.Scan{
			Search: search, Shards: []readgate.ID{readgate.ShardID("plan")}, For: replica.ForMatches, At: at, MaxWork: time.Hour,
		})
		if err != nil || len(got.Found) != 1 || got.Found[0].Version != at {
			s.t.Fatalf("at %d it found %+v, %v", at, got, err)
		}
	})
}
