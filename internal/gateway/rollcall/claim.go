package rollcall

import (
	"context"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
	"readgate/internal/net/rpc"
)

// A mark says only that its node has flagged its doubts. Whether it has flagged one of some request's, the leader knows.

// MaxClaims is how many may fail before a request asks all nodes.
const MaxClaims = 4

// Claim fills in what the leader is to check for a request, in the memory that it has. The shortlist is nil if the request has held no roll call.
func (r *Roll) Claim(k *register.Claim, n *Needs, list *Shortlist) {
	*k = register.Claim{Origin: arrival.OriginOf(r.witness), Flags: k.Flags[:0], Asked: k.Asked[:0], Unasked: k.Unasked[:0]}
	hasAskedAll := list != nil && list.IsAll() && list.unheard == nil
	if !r.hasRegister() || hasAskedAll && n.Upload == (arrival.Tag{}) {
		return
	}
	//sim:plant short-body-claims-nothing false
	if k.Asked = append(k.Asked, r.self); n.Upload != (arrival.Tag{}) {
		k.Unasked = append(k.Unasked, n.Upload.SightingFlag())
	}
	if !hasAskedAll {
		k.Flags = n.appendFlags(k.Flags)
	}
	if list != nil {
		asked := list.Nodes
		if k.Era = list.era; list.IsAll() && !hasAskedAll {
			asked = r.peersAt(prompt)
		}
		for _, server := range asked {
			//sim:plant silence-counts-as-answer true
			if !slices.Contains(list.unheard, server) {
				k.Asked = append(k.Asked, server.Node())
			}
		}
	}
}

// Heed takes the leader's answer to a claim that has failed. It returns the nodes that the request must ask from now on.
func (r *Roll) Heed(k *register.Claim, named []int, holders []event.Server) []event.Server {
	if len(named) == 0 {
		r.reporter.endEra(k.Era)
	}
	for _, node := range named {
		if node != register.UnaskedIsHeld {
			holders = append(holders, event.ServerOf(cluster.NodeID(node)))
		}
	}
	return holders
}

// AskOfFetches is AskFor for a request that commits nothing, so that only take-backs and notices bear on it. It chooses the shortlist.
func (r *Roll) AskOfFetches(ctx context.Context, q *Inquiry, n *Needs) (Findings, error) {
	if n.Notices || slices.ContainsFunc(n.Servers, event.Server.MayBeAny) {
		return r.askByRegister(ctx, q, n)
	}
	self := event.ServerOf(r.self)
	q.Shortlist = Shortlist{need: need{upTo: 1, looked: ofNoMark}}
	q.Shortlist.add(n.Servers...)
	if q.Shortlist.Nodes = slices.DeleteFunc(q.Shortlist.Nodes, func(s event.Server) bool { return s == self }); r.MayTakeBack(n.Session) {
		q.Shortlist.add(self)
	}
	if len(q.Shortlist.Nodes) >= r.nodes() {
		q.Shortlist = Shortlist{}
	}
	return r.AskFor(ctx, q)
}

// Sightings returns those with some tags that any node had when it was called. It leaves out a node that takes over
// timing.RollCallWait, or if it is patient one that is silent. It fails only if ctx ends.
func (r *Roll) Sightings(ctx context.Context, tags []arrival.Tag, isPatient bool) ([]arrival.Doubt, error) {
	q := Inquiry{FirstByte: time.Now(), Tags: tags}
	q.Insists = slices.ContainsFunc(arrival.Latest(r.table.Heard(q.FirstByte, tags)), isToldToAll)
	found, err := r.askByRegister(ctx, &q, &Needs{Tags: tags, Sightings: true})
	if err != nil || !isPatient || !found.Slow {
		return found.Doubts, err
	}
	slow := []event.Server{everyNode}
	if !q.Shortlist.IsAll() {
		slow = slices.DeleteFunc(q.Shortlist.Nodes, func(server event.Server) bool { return slices.Contains(found.Servers, server) })
	}
	err = r.askPatiently(ctx, q, slow, &found)
	return found.Doubts, err
}

// isToldToAll reports whether every node is to flag a sighting, so that the leader could only name them all.
func isToldToAll(d arrival.Doubt) bool { return d.Sighting.Stage == arrival.Stopped }

// askByRegister holds the roll call of a request that commits nothing, and has the leader check its claim.
// If no leader answers, or it insists on sightings from the start, it asks all nodes.
// Sightings are then asked for until most members have answered, since a commit may follow once this node is back.
func (r *Roll) askByRegister(ctx context.Context, q *Inquiry, n *Needs) (Findings, error) {
	n.Asked, q.needsNoLeader = q.FirstByte, true
	claims := 0
	if q.Insists && n.Sightings {
		claims = MaxClaims
	}
	for ; ; claims++ {
		leader, alive := r.directory.Leader()
		if q.Shortlist = (Shortlist{}); alive && claims < MaxClaims {
			q.Shortlist = r.Shortlist(n)
		}
		found, err := r.AskFor(ctx, q)
		//sim:plant unheard-members-have-no-upload insert q.Shortlist.unheard = nil
		if err != nil || q.Shortlist.IsAll() && (q.Shortlist.unheard == nil || !n.Sightings) {
			return found, err
		}
		var claim register.Claim
		var answer register.Finding
		r.Claim(&claim, n, &q.Shortlist)
		switch {
		case !alive || r.endpoint.Call(ctx, time.Duration(insistent), leader.Address, rpc.Claim, &claim, &answer) != nil:
			claims = MaxClaims
		case answer.Holds:
			return found, nil
		default:
			n.Holders = r.Heed(&claim, answer.Holders, n.Holders)
			q.Insists = n.Holders != nil
		}
		if q.Shortlist.IsAll() && !wait.For(ctx, timing.RetellEvery) {
			return Findings{}, ctx.Err()
		}
	}
}
