package node

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// abilityTimeout is how long a node has to answer before it counts as down.
	abilityTimeout = 3 * time.Second
	finalizeEvery  = 100 * time.Millisecond
	// maxNamed bounds the nodes that a refusal names for one cause.
	maxNamed = 10
)

// An ability is a process's word on the latest version that it can speak.
type ability struct {
	node        cluster.NodeID
	incarnation uint64
	version     cluster.Version
}

func (a *ability) Fields(c *wire.Codec) {
	wire.Int(c, &a.node)
	wire.Int(c, &a.incarnation)
	wire.Int(c, &a.version)
}

func (n *Node) answerAbility(context.Context, *rpc.None) (*ability, error) {
	return &ability{n.self.ID, n.self.Incarnation, n.self.Version}, nil
}

// Finalize has the cluster speak the latest version that any of its nodes can, for good, and returns that version.
// By then every node that answers has labelled its directory.
//
// Each node has to say that it can. The map's word would not do for one that is down, which may be on its way back to an earlier build.
func (n *Node) Finalize(ctx context.Context) (cluster.Version, error) {
	for proposed := false; ; wait.For(ctx, finalizeEvery) {
		// What the leader has been sent cannot be called back, so first see that it can be reached.
		if _, err := n.sequencer.Barrier(ctx); err != nil {
			return 0, err
		}
		m, err := n.directory.Serving(ctx)
		if err != nil {
			return 0, err
		}
		spoken := n.directory.Version() // which the poll's frames pass on
		poll := n.poll(ctx, m)
		switch obstacles := poll.obstacles(); {
		case poll.latest <= spoken:
			return spoken, nil
		case poll.latest <= max(n.directory.Version(), n.directory.Map().Version): // it has just happened
		case obstacles != "" && proposed:
			return 0, &readgate.Refusal{Code: readgate.Unavailable, Detail: obstacles + "The upgrade may or may not be finalized: see readgate cluster status."}
		case obstacles != "":
			return 0, &readgate.Refusal{Code: readgate.PreconditionFailed, Detail: obstacles + "Nothing has changed."}
		default:
			if err := n.peer.ProposeFinalization(ctx, poll.finalization()); err != nil {
				return 0, err
			}
			proposed = true
		}
	}
}

// A poll has the ability of every node in a map. One that has not answered has version 0.
type poll struct {
	abilities []ability
	latest    cluster.Version // that any can speak, or could when it was last up
}

func (n *Node) poll(ctx context.Context, m *cluster.Map) poll {
	p := poll{abilities: make([]ability, len(m.Nodes))}
	var asking sync.WaitGroup
	for i, peer := range m.Nodes {
		asking.Go(func() {
			a := &p.abilities[i]
			if n.endpoint.Call(ctx, abilityTimeout, peer.Address, rpc.Ability, &rpc.None{}, a) != nil || a.node != peer.ID {
				*a = ability{node: peer.ID}
				//sim:plant absent-node-passes-for-able insert *a = ability{peer.ID, peer.Incarnation, n.self.Version}
			}
		})
	}
	asking.Wait()
	for i, a := range p.abilities {
		p.latest = max(p.latest, cmp.Or(a.version, m.Nodes[i].Version))
	}
	return p
}

// obstacles returns sentences, each with a space after it, about the nodes that keep the cluster from the latest version.
func (p poll) obstacles() (text string) {
	var silent, earlier []string
	for _, a := range p.abilities {
		if a.version == 0 {
			silent = append(silent, fmt.Sprint(a.node))
		} else if a.version < p.latest {
			earlier = append(earlier, fmt.Sprint(a.node))
		}
	}
	if len(earlier) > 0 {
		text += fmt.Sprintf("A build that cannot speak version %d runs on %s: upgrade that first. ", p.latest, nodesNamed(earlier))
	}
	if len(silent) > 0 {
		text += fmt.Sprintf("There is no answer from %s, which may not be able to speak version %d: start that with the later build, or run readgate cluster remove. ", nodesNamed(silent), p.latest)
	}
	return text
}

func nodesNamed(numbers []string) string {
	switch {
	case len(numbers) == 1:
		return "node " + numbers[0]
	case len(numbers) > maxNamed:
		return fmt.Sprintf("%s and %d more", nodesNamed(numbers[:maxNamed]), len(numbers)-maxNamed)
	}
	return "nodes " + strings.Join(numbers, ", ")
}

func (p poll) finalization() consensus.Finalization {
	f := consensus.Finalization{Version: p.latest}
	for _, a := range p.abilities {
		f.Able = append(f.Able, a.incarnation)
	}
	return f
}
