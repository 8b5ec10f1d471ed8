package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/cli/credentials"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

const (
	clusterID = "claims"
	// floor is where positions begin, so that they are as long as after a day of this load.
	floor = 1 << 38
	// These are what a node with the default memory has.
	windowSize, logCacheBytes, logBytes = 3_500_000, 54 << 20, 1 << 30
)

// A node has a part in consensus, and neither a gateway nor replicas.
type node struct {
	peer      *consensus.Peer
	endpoint  *rpc.Endpoint
	directory *cluster.Directory
}

func incarnation(id cluster.NodeID) uint64 { return uint64(id+1) * 0x9e3779b97f4a7c15 }

func (o *options) hostOf(id int) int {
	if id < members {
		return id
	}
	return members + (id-members)%(len(o.hosts)-members)
}

// genesis returns a map with a group for each relay.
func (o *options) genesis() *cluster.Map {
	var nodes []cluster.Node
	for id := range cluster.NodeID(o.nodes) {
		address := net.JoinHostPort(o.hosts[o.hostOf(int(id))], strconv.Itoa(o.port+int(id)))
		nodes = append(nodes, cluster.Node{ID: id, Address: address, Incarnation: incarnation(id), MemberID: cluster.NewMemberID(id, 0), PreferMember: id < members})
	}
	settings := cluster.Settings{Replicas: members, Floor: floor}
	settings.Rules.Layout.Groups = strconv.Itoa(o.relays)
	return placement.Genesis(nodes, cluster.MaxPartitions, settings)
}

// startNodes starts this host's nodes.
func (o *options) startNodes(ctx context.Context) (nodes []*node, relays []*relay, err error) {
	if o.nodes < members+o.relays+2 {
		return nil, nil, fmt.Errorf("%d relays need %d nodes", o.relays, members+o.relays+2)
	}
	key, err := os.ReadFile(o.authority)
	if err != nil {
		return nil, nil, err
	}
	authority, err := credentials.ParseAuthority(key)
	if err != nil {
		return nil, nil, err
	}
	genesis := o.genesis()
	for id, self := range genesis.Nodes {
		if o.hostOf(id) != o.host {
			continue
		}
		n, err := o.openNode(ctx, self, genesis, authority)
		if err != nil {
			return nodes, nil, err
		}
		if nodes = append(nodes, n); id >= members && id < members+o.relays {
			relays = append(relays, newRelay(o, n, id-members))
		}
		n.endpoint.Start()
		n.peer.Start()
	}
	return nodes, relays, nil
}

func (o *options) openNode(ctx context.Context, self cluster.Node, genesis *cluster.Map, authority *credentials.Authority) (*node, error) {
	issued, err := authority.Issue(self.ID)
	if err != nil {
		return nil, err
	}
	identity, err := credentials.ParseIdentity(issued)
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", ":"+strconv.Itoa(o.port+int(self.ID)))
	if err != nil {
		return nil, err
	}
	logger, fatal := slog.New(slog.DiscardHandler), func(err error) { panic(err) }
	env := pebbledb.Env{FS: vfs.Default, Dir: filepath.Join(o.dir, "log"), Logger: logger, Fatal: fatal}
	if self.MemberID == 0 {
		env.FS = vfs.NewMem()
	}
	log, err := raftlog.Open(env, logCacheBytes)
	if err != nil {
		return nil, err
	}
	consensus.Found(log, self.ID, genesis)
	stored := make(chan struct{})
	log.Append(nil, nil, nil, func() { close(stored) })
	<-stored

	network := &meteredNetwork{TCP: transport.NewTCP(listener, transport.Config{ClusterID: clusterID, Address: self.Address, TLS: func() *tls.Config { return identity.TLS }})}
	n := &node{endpoint: rpc.New(self.Address, network), directory: cluster.NewDirectory(time.Now)}
	self.MemberID = 0
	n.peer = consensus.NewPeer(consensus.Config{
		Self: self, Log: log, RPC: n.endpoint, Directory: n.directory, Logger: logger, Fatal: fatal, WindowSize: windowSize, LogBytes: logBytes,
		Answered: func() readgate.Position { return 0 }, Stalled: func() time.Duration { return 0 },
		Holdings: func(r *cluster.Report) { // it has saved nothing since the start, so the log is not cut
			for p := range cluster.MaxPartitions {
				r.Stored.Add(p)
			}
			r.Durable = consensus.GenesisIndex
		},
	})
	rpc.OnCall(n.endpoint, rpc.Survey, func(context.Context, *rpc.None) (*usage, error) { return network.usage() })
	return n, nil
}

func (n *node) awaitLogTime(ctx context.Context, t time.Duration) error {
	for n.directory.Stamp().Time < t && ctx.Err() == nil {
		wait.For(ctx, 5*time.Millisecond)
	}
	return ctx.Err()
}

// A usage is what a node has used since its start. Its bytes leave out those of TLS and TCP.
type usage struct {
	bytesIn, bytesOut, framesIn, writes int64
	cpu                                 time.Duration
}

func (u *usage) Fields(c *wire.Codec) {
	for _, n := range []*int64{&u.bytesIn, &u.bytesOut, &u.framesIn, &u.writes, (*int64)(&u.cpu)} {
		wire.Int(c, n)
	}
}

// A meteredNetwork also counts what it receives.
type meteredNetwork struct {
	*transport.TCP
	transport.Receiver
	bytesIn, framesIn atomic.Int64
}

func (m *meteredNetwork) Listen(r transport.Receiver) {
	m.Receiver = r
	m.TCP.Listen(m)
}

func (m *meteredNetwork) Receive(from string, frame []byte) {
	m.bytesIn.Add(int64(len(frame)))
	m.framesIn.Add(1)
	m.Receiver.Receive(from, frame)
}

func (m *meteredNetwork) usage() (*usage, error) {
	var process syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &process)
	u := &usage{bytesIn: m.bytesIn.Load(), framesIn: m.framesIn.Load(), cpu: time.Duration(process.Utime.Nano() + process.Stime.Nano())}
	for purpose := range len(m.Traffic()) {
		u.bytesOut += m.Traffic()[purpose].Bytes.Load()
		u.writes += m.Traffic()[purpose].Writes.Load()
	}
	return u, err
}
