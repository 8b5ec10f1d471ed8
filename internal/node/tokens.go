package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/net/rpc"
)

// Each node's server goes by a copy of the table of tokens. After a revocation all are asked to fetch it again.

const (
	refreshTimeout = time.Second

	errNoServer rpc.Error = "the node has no server yet"
)

type tokenCopies struct {
	refresh atomic.Pointer[func(context.Context) error]
}

func (t *tokenCopies) answer(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	refresh := t.refresh.Load()
	if refresh == nil {
		return nil, errNoServer
	}
	return &rpc.None{}, (*refresh)(ctx)
}

// OnRefreshTokens sets the function that fetches this node's copy of the table.
func (n *Node) OnRefreshTokens(refresh func(context.Context) error) { n.tokens.refresh.Store(&refresh) }

// RefreshTokens has every node fetch the table. It fails unless all have.
func (n *Node) RefreshTokens(ctx context.Context) error {
	var calls errgroup.Group
	for _, peer := range n.directory.Map().AllNodes() {
		calls.Go(func() error {
			return n.endpoint.Call(ctx, refreshTimeout, peer.Address, rpc.Tokens, &rpc.None{}, &rpc.None{})
		})
	}
	return calls.Wait()
}
