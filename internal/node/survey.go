package node

import (
	"context"
	"sync/atomic"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A survey is a question that one node's monitor puts to another's. The node
// carries it without knowing what it says.

const (
	surveyTimeout = time.Second

	errNoMonitor rpc.Error = "the node has no monitor yet"
)

type surveys struct {
	handler atomic.Pointer[func(question []byte) ([]byte, error)]
}

type opaque []byte

func (o *opaque) Fields(c *wire.Codec) { c.Bytes((*[]byte)(o)) }

func (s *surveys) answer(_ context.Context, question *opaque) (*opaque, error) {
	handler := s.handler.Load()
	if handler == nil {
		return nil, errNoMonitor
	}
	answer, err := (*handler)(*question)
	return (*opaque)(&answer), err
}

// OnSurvey has the handler answer surveys from now on.
func (n *Node) OnSurvey(handler func(question []byte) ([]byte, error)) {
	n.surveys.handler.Store(&handler)
}

// Survey puts a question to the node at an address, which may be this one's.
func (n *Node) Survey(ctx context.Context, address string, question []byte) ([]byte, error) {
	var answer opaque
	err := n.endpoint.Call(ctx, surveyTimeout, address, rpc.Survey, (*opaque)(&question), &answer)
	return answer, err
}

// Map returns the latest map that the node knows, or nil.
func (n *Node) Map() *cluster.Map { return n.directory.Map() }
