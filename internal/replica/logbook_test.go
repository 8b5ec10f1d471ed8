package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/net/wire"
)

// recordPeak fills the logbooks with ten minutes of 8,000 commits a second, of which the session "rogue" makes 60.
func recordPeak(b *testing.B) (*loneStore, event.Header) {
	const commits, perSecond = 4_800_000, 8000
	s, random := newStoreOf(b, cluster.MaxPartitions, Budgets{MemoryBytes: 2 << 30, DatabaseBytes: 256 << 20}), rand.New(rand.NewPCG(1, 2))
	b.Cleanup(func() { s.must(s.Close()) })
	names := make([]string, 200_000)
	for i := range names {
		names[i] = fmt.Sprintf("swarm/docs/%06d", i)
	}
	var h event.Header
	for i := 1; i <= commits; i++ {
		h.Position, h.Time, h.WallMillis = h.Position+10, h.Time+time.Second/perSecond, int64(i*1000/perSecond)
		session, shard := fmt.Sprintf("planners/agent-%d-task-%d", i%5000, i/5000), names[random.IntN(len(names))]
		if i%(commits/60) == 0 {
			session, shard = "rogue", fmt.Sprint("budgets/", i)
		}
		body := record.BeginSet(record.BeginBody(nil, record.AppendWrite(record.AppendAuthor(nil, session, false, 0), record.Write{Shard: shard, Before: h.Position / 2}, 0)), h.Position)
		var read [8]int
		for j := range read {
			read[j] = random.IntN(len(names))
		}
		slices.Sort(read[:])
		for _, j := range read {
			body.Add(&readgate.Read{Subject: readgate.Subject{Name: names[j]}, Version: h.Position - min(h.Position, readgate.Position(random.IntN(2e6)))}, "")
		}
		id := readgate.SessionID(session)
		r := s.live.Load()[s.Directory.Map().PartitionOf(id)]
		s.postpone([]routedEvent{{r, event.Event{Kind: event.KindCommit, Position: h.Position, Body: body.End(false)}}}, &h)
		decision := wire.Marshal(&event.Decision{Key: readgate.KeyID(id, shard), Outcome: []byte{0}})
		if r.logbook.note(&h, &event.Event{Kind: event.KindDecision, Position: h.Position, Body: decision}, s.sheetBytes()); i%(10*perSecond) == 0 {
			for _, r := range s.replicas() {
				r.progress.Load().reach(h.Stamp)
				s.checkpoint(r)
			}
			s.flush()
		}
	}
	s.applied.Raise(uint64(h.Position))
	b.Logf("a commit takes %d bytes of the budget, and %d of the disk", s.RecordUsage().Bytes/commits, s.Usage().DatabaseBytes/commits)
	return s, h
}

func BenchmarkSearchOfTenMinutesAtThePeak(b *testing.B) {
	s, end := recordPeak(b)
	for _, c := range []struct {
		name   string
		search record.Search
		limit  int
		want   int
	}{
		{"session", record.Search{Filter: record.Filter{Session: "rogue"}}, 0, 60},
		{"prefix", record.Search{Filter: record.Filter{Prefix: "budgets/"}}, 0, 60},
		{"session prefix", record.Search{Filter: record.Filter{SessionPrefix: "rog"}}, 0, 60},
		{"position", record.Search{Positions: []readgate.Position{end.Position / 2}, ReadSets: true}, 0, 2},
		{"time", record.Search{FromMillis: end.WallMillis}, 0, 1},
		{"a minute in pages of 10000", record.Search{After: end.Position / 10 * 9}, 0, 480_000},
		{"a minute in pages of 1000", record.Search{After: end.Position / 10 * 9}, 1000, 480_000},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				search, hits := c.search, 0
				search.Through, search.Bounds = end.Position, record.Bounds{MaxPositions: record.MaxLimit, MaxBytes: 1 << 20, MaxReadBytes: 32 << 20}
				if c.limit != 0 {
					search.MaxPositions = c.limit
				}
				for search.After < search.Through {
					var found *record.Found
					var err error
					if search.Session != "" {
						found, err = s.SearchLogbook(b.Context(), s.Directory.Map().PartitionOf(readgate.SessionID(search.Session)), &search)
					} else {
						found, err = s.SearchRecord(b.Context(), &search)
					}
					s.must(err)
					search.After, hits = found.Through, hits+len(found.Hits)
				}
				if hits != c.want {
					b.Fatalf("it found %d, and not %d", hits, c.want)
				}
			}
		})
	}
}
