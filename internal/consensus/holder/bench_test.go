package holder

import (
	"context"
	"crypto/rand"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"readgate/internal/consensus/feed"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/net/wire"
)

// attemptPayloads returns those of some attempts of the closed workload: 7.5 reads, 1.2 receipts and a commit each. Three commits in four have a delta.
func attemptPayloads(attempts int) (payloads []bundle.Payload, writes map[int]bundle.Tag) {
	writes = map[int]bundle.Tag{}
	of := func(kind event.Kind, bodyBytes int) event.Event {
		e := event.Event{Kind: kind, Body: make([]byte, bodyBytes)}
		rand.Read(e.Owner[:])
		rand.Read(e.Body)
		return e
	}
	add := func(events ...event.Event) {
		payloads = append(payloads, bundle.Payload{Guess: 1 << 34, Events: bundle.AppendEvents(nil, events)})
	}
	for i := range attempts {
		for range 7 + i%2 {
			add(of(event.KindRead, 30))
		}
		for range 1 + i%5/4 {
			add(of(event.KindDelivered, 30))
		}
		if revision, decision := of(event.KindRevision, 610), of(event.KindDecision, 66); i%4 > 0 {
			writes[len(payloads)] = bundle.TagOf(revision.Owner)
			add(revision, decision)
		} else {
			add(decision)
		}
	}
	return payloads, writes
}

func cpuTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	check(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHolder times all that a holder does but use the network. It takes bundles of a 5 ms tick at 25,000 attempts a second,
// syncs each alone, joins it, and codes its parts for 32 nodes that have eight partitions each. The cut moves every 10 s of log time.
func BenchmarkHolder(b *testing.B) {
	const attempts, tick, nodes, bundlesPerCut = 125, 5 * time.Millisecond, 32, 2000
	r, net := newRig(b, cluster.MaxPartitions, group(1, 1)), memnet.New(1)
	defer net.Close()
	n := r.open(cluster.Node{ID: 1, Address: address(1)}, net.Attach(address(1)),
		Config{Env: envOf(b, vfs.Default, b.TempDir()), LogBytes: 1 << 30, CacheBytes: 10 << 20, SegmentBytes: 32 << 20})
	defer r.close(n)
	h, l := n.holder, newLedger([]cluster.GroupID{1}, 0, 10<<20)
	h.Stop()
	h.ledger.Store(l)
	n.directory.Learn(cluster.Stamp{}, r.cluster)

	payloads, writes := attemptPayloads(attempts)
	var data, frame []byte
	var w bundle.Writer
	w.Open(cluster.MaxPartitions, nil)
	r.header.Position = 1 << 35
	w.Begin(new(bundle.Name), r.header.Position)
	for i := range payloads {
		data, r.header.Position = wire.Append(data, &payloads[i]), r.header.Position+1
		if w.Rule(&bundle.Ruling{Placed: true}); writes[i] != (bundle.Tag{}) {
			w.Wrote(writes[i], r.header.Position)
		}
	}
	entry, err := bundle.Open(w.Close(r.header))
	check(b, err)

	checksum, began, index, fed := xxh3.Hash(data), cpuTime(b), uint64(1), 0
	b.SetBytes(int64(len(data)))
	b.ReportAllocs()
	for b.Loop() {
		c := &protocol.Copy{Name: bundle.Name{Group: 1, Number: index, Born: r.header.Time, Bytes: len(data), Checksum: checksum}, Bundle: append([]byte(nil), data...)}
		h.onCopy(address(1), c)
		<-r.stored
		if index, r.header.Time = index+1, r.header.Time+tick; index%bundlesPerCut == 0 {
			r.header.Cut = index - 1
		}
		entry.Bundles[0].Name = new(c.Name)
		h.extend(l, []feed.Entry{{Index: index, Batch: wire.Marshal(&r.header), Parts: []feed.Part{{Bundle: entry.Bundles[0]}}}})
		for node := range nodes {
			request := feed.Request{After: index - 1, Group: 1}
			for p := node; p < cluster.MaxPartitions; p += nodes {
				request.Partitions.Add(p)
			}
			stretch, err := h.serve(context.Background(), &request)
			check(b, err)
			frame = wire.Append(frame[:0], stretch)
			fed += len(frame)
		}
	}
	b.ReportMetric(float64(b.N*attempts)/b.Elapsed().Seconds(), "attempts/s")
	b.ReportMetric(float64((cpuTime(b)-began).Microseconds())/float64(b.N*attempts), "cpu-µs/attempt")
	b.ReportMetric(float64(fed)/float64(b.N*attempts), "fed-B/attempt")
}
