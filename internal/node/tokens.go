package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Each node's server goes by a copy of the table of tokens. After a revocation all are asked to fetch it again.

const (
	refreshTimeout = time.Second
	// mostConsulted bounds the nodes that one call of ConsultInTurn asks.
	mostConsulted = 16

	errNewerMap rpc.Error = "the node has a newer map, which may list nodes that were not asked"
)

type tokenCopies struct {
	refresh       atomic.Pointer[func(context.Context) error]
	consultations errands
	lacks         atomic.Pointer[func() bool]
}

// A refreshCall has the epoch of the map whose nodes are being asked.
type refreshCall struct{ epoch uint64 }

func (r *refreshCall) Fields(c *wire.Codec) { wire.Int(c, &r.epoch) }

// answerRefresh fetches the table. The leader is among those asked, and so tells a caller whose map is out of date.
func (n *Node) answerRefresh(ctx context.Context, call *refreshCall) (*rpc.None, error) {
	m := n.directory.Map()
	var err error
	if refresh := n.tokens.refresh.Load(); refresh != nil { // a node that has no server yet has no copy
		err = (*refresh)(ctx)
	}
	if err == nil && m != nil && m.Epoch > call.epoch {
		err = errNewerMap
	}
	return &rpc.None{}, err
}

// InMap reports whether the node's map lists it, at its present address.
func (n *Node) InMap() bool { return listsAddress(n.directory.Map(), n.cfg.Address) }

func listsAddress(m *cluster.Map, address string) bool {
	return slices.ContainsFunc(m.AllNodes(), func(n cluster.Node) bool { return n.Address == address })
}

// OnRefreshTokens sets the function that fetches this node's copy of the table.
func (n *Node) OnRefreshTokens(refresh func(context.Context) error) { n.tokens.refresh.Store(&refresh) }

// RefreshTokens has every node fetch the table. It fails unless all have.
func (n *Node) RefreshTokens(ctx context.Context) error {
	m := n.directory.Map()
	if leader, _ := n.directory.Leader(); !listsAddress(m, leader.Address) {
		return errNewerMap
	}
	var calls errgroup.Group
	for _, peer := range m.Nodes {
		calls.Go(func() error {
			return n.endpoint.Call(ctx, refreshTimeout, peer.Address, rpc.Tokens, &refreshCall{m.Epoch}, &rpc.None{})
		})
	}
	return calls.Wait()
}

// OnConsult has the handler answer the questions of Consult from now on.
func (n *Node) OnConsult(handler func(question []byte) ([]byte, error)) {
	n.tokens.consultations.handler.Store(&handler)
}

// Consult puts a question to the other members that this node hears from, or to all that it hears from if
// it has no leader. It returns their answers, and whether every other member has given one.
func (n *Node) Consult(ctx context.Context, question []byte) (answers [][]byte, complete bool) {
	m := n.directory.Map()
	_, led := n.directory.Leader()
	isMember := func(id cluster.NodeID) bool { return m != nil && m.Node(id) != nil && m.Node(id).MemberID != 0 }
	answered := map[cluster.NodeID]bool{n.cfg.ID: true}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for id, address := range n.peer.Heard(ctx) {
		if led && m != nil && !isMember(id) {
			continue
		}
		calls.Go(func() {
			var answer opaque
			if n.endpoint.Call(ctx, refreshTimeout, address, rpc.Consult, new(opaque(question)), &answer) == nil {
				mu.Lock()
				defer mu.Unlock()
				answers, answered[id] = append(answers, answer), true
			}
		})
	}
	calls.Wait()
	return answers, m != nil && !slices.ContainsFunc(m.Nodes, func(peer cluster.Node) bool { return peer.MemberID != 0 && !answered[peer.ID] })
}

// TokenPeers is a node as its store of tokens needs it.
type TokenPeers struct{ *Node }

// ConsultInTurn puts a question to some of the nodes that are not silent, until an answer is enough.
func (n TokenPeers) ConsultInTurn(ctx context.Context, question func() []byte, enough func(answer []byte) bool) {
	m, silent := n.directory.Map(), n.peer.Silent()
	if m == nil {
		return
	}
	others := slices.DeleteFunc(slices.Clone(m.Nodes), func(o cluster.Node) bool { return o.ID == n.cfg.ID || slices.Contains(silent, o.ID) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, other := range others[:min(len(others), mostConsulted)] {
		var answer opaque
		if n.endpoint.Call(ctx, refreshTimeout, other.Address, rpc.Consult, new(opaque(question())), &answer) == nil && enough(answer) {
			return
		}
	}
}

// Confirm is gateway.Confirm.
func (n TokenPeers) Confirm(ctx context.Context, shard string, version, asOf readgate.Position) (readgate.Position, bool, error) {
	return gateway.Confirm(ctx, n.Gateway(), shard, version, asOf)
}

// OnLacksTokens sets what gives the node the reason NoTokens.
func (n TokenPeers) OnLacksTokens(lacks func() bool) { n.tokens.lacks.Store(&lacks) }
