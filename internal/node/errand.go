package node

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// An errand is a question that a node carries to another without knowing what it says:
// a survey by its monitor, or a step in the rotation of the cluster's secret.

const (
	surveyTimeout   = time.Second
	rotationTimeout = 3 * time.Second

	errStarting rpc.Error = "the node is still starting"
)

type errands struct {
	handler atomic.Pointer[func(question []byte) ([]byte, error)]
}

type opaque []byte

func (o *opaque) Fields(c *wire.Codec) { c.Bytes((*[]byte)(o)) }

func (s *errands) answer(_ context.Context, question *opaque) (*opaque, error) {
	handler := s.handler.Load()
	if handler == nil {
		return nil, errStarting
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

// Hears returns a node and those that it has just heard, in time for a survey. Nodes report to members, which reply.
func Hears(n *Node) []cluster.NodeID {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout/2)
	defer cancel()
	return slices.AppendSeq([]cluster.NodeID{n.self.ID}, maps.Keys(n.peer.Heard(ctx)))
}

// OnRotation has the handler take the steps of rotations from now on.
func (n *Node) OnRotation(handler func(step []byte) ([]byte, error)) {
	n.rotations.handler.Store(&handler)
}

// Rotate gives a step to the node at an address, which may be this one's.
func (n *Node) Rotate(ctx context.Context, address string, step []byte) ([]byte, error) {
	var answer opaque
	err := n.endpoint.CallIfWanted(ctx, rotationTimeout, address, rpc.Rotation, (*opaque)(&step), &answer)
	return answer, err
}

// Map returns the latest map that the node knows, or nil.
func (n *Node) Map() *cluster.Map { return n.directory.Map() }
