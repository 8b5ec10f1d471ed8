package rollcall

import (
	"context"
	"slices"

	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
	"readgate/internal/net/rpc"
)

// A mark says only that its node has flagged its doubts. Whether it has flagged one of some request's, the leader knows.

// MaxClaims is how many may fail before a request asks all nodes.
const MaxClaims = 4

// Claim fills in what the leader is to check for a request, in the memory that it has. The shortlist is nil if the request has held
// no roll call. The claim is left without flags if it has asked all.
func (r *Roll) Claim(k *register.Claim, n *Needs, list *Shortlist) {
	*k = register.Claim{Flags: k.Flags[:0], Asked: k.Asked[:0]}
	if !r.hasRegister() || list != nil && list.IsAll() {
		return
	}
	k.Origin, k.Flags, k.Asked = arrival.OriginOf(r.witness), n.appendFlags(k.Flags), append(k.Asked, r.self)
	if list != nil {
		k.Era = list.era
		for _, server := range list.Nodes {
			k.Asked = append(k.Asked, server.Node())
		}
	}
}

// Heed takes the leader's answer to a claim that has failed. It returns the nodes that the request must ask from now on.
func (r *Roll) Heed(k *register.Claim, named []int, holders []event.Server) []event.Server {
	if len(named) == 0 {
		r.EndEra(k.Era)
	}
	for _, node := range named {
		holders = append(holders, event.ServerOf(cluster.NodeID(node)))
	}
	return holders
}

// AskOfFetches is AskFor for a request that commits nothing, so that only take-backs and notices bear on it. It chooses the shortlist.
func (r *Roll) AskOfFetches(ctx context.Context, q *Inquiry, n *Needs) (Findings, error) {
	if n.Notices {
		return r.askByRegister(ctx, q, n)
	}
	self := event.ServerOf(r.self)
	q.Shortlist = Shortlist{need: need{upTo: 1, looked: ofNoMark}}
	q.Shortlist.add(n.Servers...)
	if q.Shortlist.Nodes = slices.DeleteFunc(q.Shortlist.Nodes, func(s event.Server) bool { return s == self }); r.MayTakeBack(n.Session) {
		q.Shortlist.add(self)
	}
	if r.directory.Version() < 9 || slices.ContainsFunc(n.Servers, event.Server.MayBeAny) || len(q.Shortlist.Nodes) >= r.nodes() {
		q.Shortlist = Shortlist{}
	}
	return r.AskFor(ctx, q)
}

// askByRegister holds the roll call of a request that commits nothing, and has the leader check its claim.
func (r *Roll) askByRegister(ctx context.Context, q *Inquiry, n *Needs) (Findings, error) {
	n.Asked = q.FirstByte
	for range MaxClaims {
		leader, alive := r.directory.Leader()
		if q.Shortlist = r.Shortlist(n); q.Shortlist.IsAll() || !alive {
			break
		}
		found, err := r.AskFor(ctx, q)
		if err != nil {
			return found, err
		}
		var claim register.Claim
		var answer register.Finding
		r.Claim(&claim, n, &q.Shortlist)
		if r.endpoint.Call(ctx, timing.AskTimeout, leader.Address, rpc.Claim, &claim, &answer) != nil {
			break
		} else if answer.Holds {
			return found, nil
		}
		n.Holders = r.Heed(&claim, answer.Holders, n.Holders)
	}
	q.Shortlist = Shortlist{}
	return r.AskFor(ctx, q)
}
