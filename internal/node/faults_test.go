package node_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// A stage is a cluster, a script that plays on it, and a network that can lose
// one kind of message and pass the rest.
type stage struct {
	*nodetest.Cluster
	*nodetest.Script
	t *testing.T

	mu    sync.Mutex
	drops []drop
	sent  map[rpc.Kind]traffic
}

type traffic struct{ frames, bytes int }

type drop struct {
	from, to int // or anyNode
	kind     rpc.Kind
}

const anyNode = -1

// hop is how long a message takes.
const hop = time.Millisecond

// play runs a test on a new cluster, in simulated time.
func play(t *testing.T, options nodetest.Options, test func(*stage)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, configure := &stage{t: t, sent: map[rpc.Kind]traffic{}}, options.Configure
		options.Configure = func(cfg *node.Config) {
			if cfg.Network = (lossy{cfg.Network, s, int(cfg.ID)}); configure != nil {
				configure(cfg)
			}
		}
		s.Cluster = nodetest.Start(t, options)
		s.Script = s.Cluster.Script()
		s.Net.SetConditions(memnet.Conditions{Delay: hop})
		test(s)
	})
}

// playOn runs a test on clusters of several sizes.
func playOn(t *testing.T, sizes []int, configure func(*node.Config), test func(*stage)) {
	t.Parallel()
	for _, nodes := range sizes {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: nodes, Configure: configure}, test)
		})
	}
}

// replies is the kind under which a stage counts the answers to all calls.
const replies rpc.Kind = 0

type lossy struct {
	transport.Network
	stage *stage
	node  int
}

func (l lossy) Send(to string, lane transport.Lane, frame []byte) bool {
	l.stage.mu.Lock()
	kind := rpc.Kind(frame[0])
	if kind.IsReply() {
		kind = replies
	}
	l.stage.sent[kind] = traffic{l.stage.sent[kind].frames + 1, l.stage.sent[kind].bytes + len(frame)}
	lost := slices.ContainsFunc(l.stage.drops, func(d drop) bool {
		return d.kind == kind && (d.from == anyNode || d.from == l.node) && (d.to == anyNode || nodetest.Address(d.to) == to)
	})
	l.stage.mu.Unlock()
	return lost || l.Network.Send(to, lane, frame)
}

// lose drops messages of one kind until mend is called. It cannot touch what a
// node sends to itself.
func (s *stage) lose(kind rpc.Kind, from, to int) (mend func()) {
	d := drop{from, to, kind}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drops = append(s.drops, d)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drops = slices.DeleteFunc(s.drops, func(other drop) bool { return other == d })
	}
}

// measure returns what nodes send each other while f runs, by kind.
func (s *stage) measure(f func()) map[rpc.Kind]traffic {
	s.mu.Lock()
	clear(s.sent)
	s.mu.Unlock()
	f()
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.sent)
}

// roles returns the leader and two other members of the sequencer.
func (s *stage) roles() (leader, a, b int) {
	leader = s.Leader()
	var others []int
	for _, m := range s.Nodes[leader].Status().Nodes {
		if m.Sequencer && int(m.ID) != leader {
			others = append(others, int(m.ID))
		}
	}
	return leader, others[0], others[1]
}

// on plays lines through one node.
func (s *stage) on(node int, lines ...string) {
	s.t.Helper()
	for _, line := range lines {
		s.Run(fmt.Sprint("node=", node, " ", line))
	}
}

// begin starts a request on one node, and gives it time to get as far as it can.
func (s *stage) begin(node int, request string) (answer func() string) {
	answer = s.Go(fmt.Sprint(request, " node=", node))
	time.Sleep(20 * hop)
	return answer
}

func (s *stage) expect(answer func() string, want string) {
	s.t.Helper()
	if got := answer(); got != want {
		s.t.Fatalf("the request in flight got %q, want %q", got, want)
	}
}

// all returns the index of every node.
func (s *stage) all() (nodes []int) {
	for i := range s.Nodes {
		nodes = append(nodes, i)
	}
	return nodes
}

// restart starts nodes that are down, and waits until all are ready.
func (s *stage) restart(nodes ...int) {
	s.t.Helper()
	for _, i := range nodes {
		s.Restart(i)
	}
	s.AwaitReady()
}

// eventually waits, for two minutes at most, until a condition holds.
func (s *stage) eventually(what string, holds func() bool) {
	s.t.Helper()
	s.succeeds(what, func() error {
		if holds() {
			return nil
		}
		return errors.New("time ran out")
	})
}

// succeeds is eventually for something that says why it failed.
func (s *stage) succeeds(what string, try func() error) {
	s.t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			s.t.Fatalf("it never happened that %s: %v", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *stage) usage(node int) node.Usage { return s.Nodes[node].Status().Usage }

// replaceEveryDisk gives each node in turn an empty one.
func (s *stage) replaceEveryDisk() {
	s.t.Helper()
	for i := range s.Nodes {
		s.Crash(i)
		s.Disks[i] = vfs.NewCrashableMem()
		s.restart(i)
	}
}

func slow(delay time.Duration) memnet.Conditions { return memnet.Conditions{Delay: delay} }
