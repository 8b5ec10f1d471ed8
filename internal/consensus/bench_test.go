package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/base/memory"
	"readgate/internal/cli/credentials"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/placement"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// BenchmarkAttempts has three members order what 24 gateways submit, over TLS and with their logs
// on disk. The gateways do nothing else. An attempt is 7.5 reads and a commit that checks as many.
// Give it some seconds: -benchtime 1500000x.
func BenchmarkAttempts(b *testing.B) {
	const members, gateways, submitters, attemptsPerBatch = 3, 24, 6, 8
	memory.Enforce(8 << 30) // for the huge pages that a node has
	clients := startNodes(b, members+gateways)[members:]
	batches := make([][]*submit.Ops, gateways*submitters)
	for i := range batches {
		for range 128 {
			batches[i] = append(batches[i], someAttempts(attemptsPerBatch))
		}
	}
	before, _ := clients[0].peer.Directory.Leader()
	var attempts, waited atomic.Int64
	var running sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	for i, own := range batches {
		running.Go(func() {
			for n := 0; attempts.Add(attemptsPerBatch) <= int64(b.N); n++ {
				ops, began := own[n%len(own)], time.Now()
				if err := clients[i%gateways].SubmitAll(b.Context(), ops, true); err != nil {
					b.Error(err)
					return
				}
				waited.Add(int64(time.Since(began)))
				for op := range attemptsPerBatch * 17 / 2 {
					if r := ops.Answer(op); r.Status != sequencer.Placed {
						b.Errorf("an operation has status %d", r.Status)
						return
					}
				}
			}
		})
	}
	running.Wait()
	b.StopTimer()
	if after, _ := clients[0].peer.Directory.Leader(); after != before {
		b.Error("the load caused an election")
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "attempts/s")
	b.ReportMetric(float64(waited.Load())/1e6/float64(b.N)*attemptsPerBatch, "ms/wait")
}

// someAttempts returns the operations of attempts by 50,000 sessions on 2 million shards.
// They are submitted over and over, so their claims are dated far ahead.
func someAttempts(attempts int) *submit.Ops {
	const current = 1 << 34
	someID := func(kind string, among int) readgate.ID {
		return readgate.SessionID(fmt.Sprint(kind, rand.IntN(among)))
	}
	someShard := func() sequencer.Check { return sequencer.Check{Subject: someID("shard", 2_000_000), AsOf: current} }
	ops, bodies := new(submit.Ops), make([]byte, 380)
	for i := range attempts {
		session := someID("session", 50_000)
		commit := &sequencer.Commit{
			Began:   time.Hour,
			Session: sequencer.Check{Subject: session, AsOf: current}, Key: sequencer.Check{Subject: someID("key", 1<<30), AsOf: current},
		}
		for range 7 + i%2 {
			// A real commit comes long after its reads, so it must not find their lookups in the processor's cache.
			commit.Checks = append(commit.Checks, someShard())
			ops.Add(&sequencer.Op{Read: &sequencer.Read{Check: someShard()}, Events: []event.Event{{Kind: event.KindRead, Owner: session, Body: bodies[:32]}}})
		}
		ops.Add(&sequencer.Op{Commit: commit, Events: []event.Event{
			{Kind: event.KindRevision, Owner: commit.Checks[0].Subject, Body: bodies},
			{Kind: event.KindDecision, Owner: session, Body: bodies[:80]},
		}})
	}
	return ops
}

type benchNode struct {
	*submit.Client
	peer *Peer
}

// startNodes starts a cluster whose nodes have only a peer and a client, and returns the clients once it has a leader.
func startNodes(b *testing.B, count int) (clients []benchNode) {
	security := newSecurity(b)
	var nodes []cluster.Node
	var listeners []net.Listener
	for id := range cluster.NodeID(count) {
		listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		listeners = append(listeners, listener)
		nodes = append(nodes, cluster.Node{ID: id, Address: listener.Addr().String(), MemberID: cluster.NewMemberID(id, 0)})
	}
	genesis := placement.Genesis(nodes, cluster.MaxPartitions, cluster.Settings{Replicas: 3})
	for i, self := range nodes {
		self.MemberID, self.Incarnation = 0, 1
		network := transport.NewTCP(listeners[i], transport.Config{ClusterID: "bench", Address: self.Address, TLS: func() *tls.Config { return security }})
		clients = append(clients, startNode(b, vfs.Default, self, genesis, rpc.New(self.Address, network)))
	}
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	for _, c := range clients {
		if _, err := c.Barrier(ctx); err != nil {
			b.Fatal(err)
		}
	}
	return clients
}

func startNode(b testing.TB, disk vfs.FS, self cluster.Node, genesis *cluster.Map, endpoint *rpc.Endpoint) benchNode {
	logger, fatal := slog.New(slog.DiscardHandler), func(err error) { b.Error(err) }
	log, err := raftlog.Open(pebbledb.Env{FS: disk, Dir: b.TempDir(), Logger: logger, Fatal: fatal}, 128<<20)
	if err != nil {
		b.Fatal(err)
	}
	Found(log, self.ID, genesis)
	stored := make(chan struct{})
	log.Append(nil, nil, nil, func() { close(stored) })
	<-stored

	directory := cluster.NewDirectory(time.Now)
	var peer *Peer
	peer = NewPeer(Config{
		Self: self, Log: log, RPC: endpoint, Directory: directory, Logger: logger, Fatal: fatal,
		WindowSize: 2 << 20, LogBytes: 1 << 30,
		Answered: func() readgate.Position { return 0 }, Stalled: func() time.Duration { return 0 },
		Holdings: func(r *cluster.Report) { // it claims to have saved everything, so that the log is cut
			for p := range cluster.MaxPartitions {
				r.Stored.Add(p)
			}
			r.Durable = peer.landmark().Index
		},
	})
	client := submit.NewClient(self.ID, endpoint, directory)
	endpoint.Start()
	peer.Start()
	b.Cleanup(func() {
		client.Stop()
		peer.Stop()
		if err := errors.Join(endpoint.Close(), log.Close()); err != nil {
			b.Error(err)
		}
	})
	return benchNode{client, peer}
}

func newSecurity(b *testing.B) *tls.Config {
	authorityPEM, err1 := credentials.NewAuthority("bench", 0)
	authority, err2 := credentials.ParseAuthority(authorityPEM)
	identityPEM, err3 := authority.Issue(0)
	identity, err4 := credentials.ParseIdentity(identityPEM)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		b.Fatal(err)
	}
	return identity.TLS
}
