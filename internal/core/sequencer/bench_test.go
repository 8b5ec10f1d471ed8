package sequencer

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/memory"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// BenchmarkAttempts times all that the ordering goroutine does with an attempt, from its decoded claims to its results and
// its entry. An attempt is 7.5 reads, 1.2 deliveries and a commit that checks as many reads, made long before.
// There are ten million shards and a million sessions, and the windows are full and of the default size.
// Making the operations takes several times as long, so give it a number: -benchtime 1000000x.
func BenchmarkAttempts(b *testing.B) {
	const windowSize, submissions, attemptsEach = 3_500_000, 64, 10
	memory.Enforce(8 << 30) // for the huge pages that a node has
	m := threeNodes()
	m.Partitions = slices.Repeat(m.Partitions, cluster.MaxPartitions)
	s, w := New(0, NewWindows(windowSize, 0), event.SentSets{}), &benchSwarm{rand.New(rand.NewPCG(1, 2))}
	for gateway := range benchGateways {
		s.Hear(benchSentSet(gateway))
	}
	for range 2 * windowSize {
		s.position++
		s.writes.write(bundle.TagOf(w.id(benchShards)), s.position, struct{}{})
		s.keys.write(shared(bundle.TagOf(w.id(1<<40))), s.position, struct{}{})
		s.setPast(bundle.TagOf(w.id(benchSessions)), new(past), s.position)
	}
	withGroup(m)
	for _, stored := range []bool{true, false} {
		b.Run(fmt.Sprint("stored=", stored), func(b *testing.B) {
			splits, decoded, results := make([]Split, submissions), make([]Decoded, submissions), make([][]byte, submissions)
			var ordering, decoding time.Duration
			var each []time.Duration // for each batch
			var attempts, claims, answers, logged, sentBack int
			for ; attempts < b.N; attempts += submissions * attemptsEach {
				for i := range splits {
					splits[i].Reset()
					w.addAttempts(splits[i].Add, attemptsEach, s.position)
				}
				began := time.Now()
				for i := range splits {
					decoded[i].Decode(&splits[i])
				}
				decoding, began = decoding+time.Since(began), time.Now()
				s.Open(event.Header{Barrier: s.position}, m)
				for i := range splits {
					if stored && s.Name(&bundle.Name{Group: 1}, []uint64{10, 11}) {
						results[i] = s.OrderStored(&decoded[i], false)
					} else {
						results[i] = s.Order(&decoded[i], false)
					}
				}
				logged += len(s.Close())
				ordering += time.Since(began)
				each = append(each, time.Since(began)/(submissions*attemptsEach))
				for i := range splits {
					claims, answers = claims+len(splits[i].Claims), answers+len(results[i])
					sentBack += len(slices.DeleteFunc(resultsOf(b, &splits[i], results[i]), func(r Result) bool { return r.Status == Placed }))
				}
			}
			if sentBack > attempts/100 {
				b.Fatalf("%d of %d attempts were sent back", sentBack, attempts)
			}
			slices.Sort(each)
			b.ReportMetric(float64(each[len(each)/10]), "p10-ns/op") // which other work on the machine disturbs less
			for unit, total := range map[string]int{"ns/op": int(ordering), "decoding-ns/op": int(decoding), "claims-B/op": claims, "results-B/op": answers, "log-B/op": logged} {
				b.ReportMetric(float64(total)/float64(attempts), unit)
			}
		})
	}
}

const benchShards, benchSessions, benchGateways = 10_000_000, 1_000_000, 224

type benchSwarm struct{ *rand.Rand }

func benchSentSet(gateway int) event.SentSet {
	l := event.SentSet{First: event.RequestID(1 + uint64(gateway)*0x9e3779b97f4a7c15/2)}
	l.Add(l.First)
	return l
}

func (w *benchSwarm) id(among uint64) (id readgate.ID) {
	hash := rand.NewPCG(w.Uint64N(among), among)
	binary.BigEndian.PutUint64(id[:], hash.Uint64())
	binary.BigEndian.PutUint64(id[8:], hash.Uint64())
	return id
}

// addAttempts adds attempts of which three in four write, and some thousandths are rejected by the leader.
func (w *benchSwarm) addAttempts(add func(*Op), attempts int, now readgate.Position) {
	body, outcome := make([]byte, 518), wire.Marshal(new(event.Outcome))
	for i := range attempts {
		session := w.id(benchSessions)
		commit := &Commit{
			Session: Check{session, now + 1<<14}, Key: Check{w.id(1 << 40), now},
			Fetches: []Fetch{{[]event.RequestID{benchSentSet(w.IntN(benchGateways)).First}}},
		}
		for range 7 + i%2 {
			asOf := now - readgate.Position(w.IntN(5000))
			commit.Checks, commit.Seen = append(commit.Checks, Check{w.id(benchShards), asOf}), append(commit.Seen, Seen{Version: asOf / 2})
			add(&Op{Read: &Read{Check{w.id(benchShards), asOf}, 1}, Events: []event.Event{{Kind: event.KindRead, Owner: w.id(benchSessions), Body: body[:32]}}})
		}
		for range 1 + i%5/4 {
			add(&Op{Events: []event.Event{{Kind: event.KindDelivered, Owner: w.id(benchSessions), Body: body[:32]}}})
		}
		events := []event.Event{
			event.New(event.KindRevision, commit.Checks[0].Subject, &event.Revision{Shard: "swarm/docs/0001234", Session: "swarm-agent-00001234", Form: event.Delta, Data: body}),
			event.New(event.KindDecision, session, &event.Decision{Outcome: outcome}),
		}
		add(&Op{Commit: commit, Events: events[w.IntN(4)/3:]})
	}
}
