package replica

import (
	"fmt"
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
// In each round a thousand agents read, think through a checkpoint, and commit. Run it with -benchtime 100x.
func BenchmarkFleet(b *testing.B) {
	const agents, briefing, tasksInSession = 1000, 900, 60
	f, rng := newFollower(b, 2<<30, 10_000), rand.New(rand.NewPCG(1, 2))
	defer func() { f.must(f.Close()) }()
	f.header.Position = 1 << 28
	place := func(kind event.Kind, id readgate.ID, body wire.Message) {
		f.header.Barrier, f.header.Position = f.header.Position, f.header.Position+30
		e := event.New(kind, id, body)
		e.Version = readgate.Position(rng.IntN(1 << 20))
		f.happen(&f.header, e)
	}
	decide := func(id readgate.ID, d event.Decision) {
		d.View, d.Key, d.Outcome, d.Remembered, d.Version = f.header.Position, readgate.KeyID(id, fmt.Sprint(f.header.Position)), wire.Marshal(new(event.Outcome)), true, 9
		place(event.KindDecision, id, &d)
	}
	name := func(number int) string { return fmt.Sprintf("swarm/library/%d/%d.md", number/1000, number) }
	copies := make([]event.Copy, briefing)
	for i := range copies {
		copies[i] = event.Copy{Subject: readgate.Subject{Name: name(i * i / 9)}, Version: readgate.Position(rng.IntN(1 << 20)), AsOf: 1<<20 + readgate.Position(rng.IntN(1<<20))}
	}
	slices.SortFunc(copies, func(a, b event.Copy) int { return a.Subject.Compare(b.Subject) })
	plain, _ := event.SplitCopies(slices.CompactFunc(copies, func(a, b event.Copy) bool { return a.Subject == b.Subject }))
	ids := make([]readgate.ID, agents)
	begin := func(agent int) {
		ids[agent] = readgate.SessionID(fmt.Sprint(f.header.Position))
		decide(ids[agent], event.Decision{Effect: event.Copied, Handoff: &event.Handoff{Plain: plain, IsBaseline: true}})
	}
	think := func() {
		f.header.Time += 15 * time.Second
		place(event.KindRead, readgate.ID{1}, readOf("clock", f.header.Position))
		f.save()
		f.flush()
	}
	cpu := func() float64 {
		var usage syscall.Rusage
		f.must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
	}
	start, sessions := cpu(), agents
	for agent := range ids {
		begin(agent)
	}
	think()
	forked := cpu()
	for b.Loop() {
		for _, id := range ids {
			for i := range 7 {
				read := readOf(name(rng.IntN([]int{20, 100_000}[i%2])), f.header.Position)
				read.Fetch = true
				if place(event.KindRead, id, read); i%2 == 0 {
					place(event.KindDelivered, id, &read.Receipt)
				}
			}
		}
		think()
		for agent, id := range ids {
			if decide(id, event.Decision{Effect: event.Accepted, Written: []string{fmt.Sprint("swarm/notes/", agent)}}); rng.IntN(tasksInSession) == 0 {
				begin(agent)
				sessions++
			}
		}
		think()
	}
	ran, attempts, total := cpu(), float64(b.N*agents), f.db.Metrics().Total()
	for _, id := range ids {
		f.replica().past(PastRequest{Session: id})
	}
	b.ReportMetric((forked-start)/agents, "µs/fork")
	b.ReportMetric((ran-forked)/attempts, "µs/attempt")
	b.ReportMetric((cpu()-ran)/agents, "µs/past")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted+total.BlobBytesFlushed+total.BlobBytesCompacted)/attempts, "B-written/attempt")
	b.ReportMetric(float64(f.Usage().SessionBytes)/float64(sessions), "B/session")
	f.must(f.db.Compact(b.Context(), nil, []byte{0xff, 0xff}, false))
	b.ReportMetric(float64(f.db.Metrics().Total().TablesSize+int64(f.db.Metrics().BlobFiles.ReferencedValueSize*f.db.Metrics().BlobFiles.LiveSize/f.db.Metrics().BlobFiles.ValueSize))/float64(sessions), "B-live/session")
	b.ReportMetric(float64(f.Usage().DatabaseBytes)/float64(sessions), "B-on-disk/session")
}
