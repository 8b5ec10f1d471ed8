package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// BenchmarkFleet gives one replica the sessions of workloads/fleet.toml, which their gateways cache, so that it is asked nothing.
// It has a thirty-second of the agents and the budgets of a node that holds half of all partitions. In each round, which
// stands for half a minute, they read, think through checkpoints, and commit. An hour is -benchtime 120x.
func BenchmarkFleet(b *testing.B) {
	const share, briefing, tasksInSession = 32, 900, 60
	const agents = 125_000 / share
	s := newStoreOf(b, 1, Budgets{MemoryBytes: 5 << 30 / share, DatabaseBytes: 720 << 20 / share, SessionBytes: 3 << 30 / share})
	defer func() { s.must(s.Close()) }()
	s.Directory.Speak(9)
	header, rng := event.Header{MaxReads: 10_000}, rand.New(rand.NewPCG(1, 2))
	header.Position = 1 << 22
	place := func(kind event.Kind, id readgate.ID, body wire.Message) {
		header.Barrier, header.Position = header.Position, header.Position+2*share
		e := event.New(kind, id, body)
		e.Version = readgate.Position(rng.IntN(1 << 18))
		s.happen(&header, e)
	}
	outcome := wire.Marshal(&event.Outcome{Internal: true}) // so that no key is kept
	decide := func(id readgate.ID, d event.Decision) {
		d.View, d.Key, d.Outcome, d.Remembered, d.Version = header.Position, readgate.KeyID(id, fmt.Sprint(header.Position)), outcome, true, 9
		place(event.KindDecision, id, &d)
	}
	document := func() string {
		number := int(math.Pow(100_000, rng.Float64()))
		return fmt.Sprintf("swarm/library/%d/%d.md", number/1000, number)
	}
	leads := make([]event.PlainCopies, 100)
	for i := range leads {
		var copies []event.Copy
		for read := map[string]bool{}; len(read) < briefing; {
			if name := document(); !read[name] {
				read[name], copies = true, append(copies, event.Copy{Subject: readgate.Subject{Name: name}, Version: readgate.Position(rng.IntN(1 << 18)), AsOf: readgate.Position(1<<20 + rng.IntN(1<<19))})
			}
		}
		slices.SortFunc(copies, func(a, b event.Copy) int { return a.Subject.Compare(b.Subject) })
		leads[i], _ = event.SplitCopies(copies)
	}
	ids := make([]readgate.ID, agents)
	begin := func(agent int) {
		ids[agent] = readgate.SessionID(fmt.Sprint(header.Position))
		decide(ids[agent], event.Decision{Effect: event.Copied, Handoff: &event.Handoff{Plain: leads[agent%len(leads)]}})
	}
	var mostBytes int64
	think := func() {
		header.Time += 15 * time.Second
		place(event.KindRead, readgate.ID{1}, readOf("clock", header.Position))
		s.checkpoint(s.replica())
		s.flush()
		s.must(s.planPruning())
		if r := s.replica(); r.wantedCutoff > r.cutoff.Position {
			place(event.KindPrune, ownerOf(0), &event.Prune{Idle: r.wantedCutoff})
		}
		s.collect(s.replica())
		s.replica().dropOutcomes(header.Time)
		mostBytes = max(mostBytes, s.Usage().DatabaseBytes)
	}
	cpu := func() float64 {
		var usage syscall.Rusage
		s.must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
	}
	start := cpu()
	for agent := range ids {
		begin(agent)
	}
	think()
	forked := cpu()
	for b.Loop() {
		for agent, id := range ids {
			for range 7 {
				read := readOf(document(), 1<<62+header.Position/8)
				read.Fetch, read.Server = true, event.Server(1+agent%8)
				if place(event.KindRead, id, read); rng.IntN(5) < 3 { // it replaces another
					place(event.KindDelivered, id, &read.Receipt)
				}
			}
		}
		think()
		for agent, id := range ids {
			if decide(id, event.Decision{Effect: event.Accepted, Written: []string{fmt.Sprint("swarm/notes/", agent)}}); rng.IntN(tasksInSession) == 0 {
				begin(agent)
			}
		}
		think()
	}
	ran, attempts, total := cpu(), float64(b.N*agents), s.db.Metrics().Total()
	var liveBytes, pastBytes int64
	for _, id := range ids {
		s.must(s.replica().with(func() { liveBytes += s.replica().findSession(id, false, nil).storedBytes }))
		if past := s.replica().past(PastRequest{Session: id}); past != nil && len(past.State) > briefing {
			pastBytes += int64(len(past.State))
		} else {
			b.Fatal("a session was pruned while its agent was at work")
		}
	}
	b.ReportMetric((forked-start)/agents, "µs/fork")
	b.ReportMetric((ran-forked)/attempts, "µs/attempt")
	b.ReportMetric((cpu()-ran)/agents, "µs/past")
	b.ReportMetric(float64(pastBytes)/agents, "B/past")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted+total.BlobBytesFlushed+total.BlobBytesCompacted)/attempts, "B-written/attempt")
	b.ReportMetric(float64(liveBytes)/agents, "B/session")
	b.ReportMetric(float64(s.Usage().SessionBytes*share>>20), "MiB-of-sessions")
	b.ReportMetric(float64(mostBytes*share>>20), "MiB-of-disk")
}
