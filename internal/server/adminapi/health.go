package adminapi

import (
	"net/http"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// Alive answers a probe of liveness.
func (s *Router) Alive(x *edge.Exchange) *api.Problem {
	x.Begin(http.StatusOK)
	x.Send(edge.TextType, []byte("ok\n"))
	return nil
}

// Ready answers 200 if the node can serve, and has caught up.
func (s *Router) Ready(x *edge.Exchange) *api.Problem { return s.freeOf(x, node.Unready) }

// Stoppable answers 200 if the cluster can do without the node. Ready cannot say that: scripts wait for it after a start, also in an outage.
func (s *Router) Stoppable(x *edge.Exchange) *api.Problem {
	if s.Needed != nil && s.Needed() {
		return api.Problemf(readgate.Unavailable, "Without this node the sequencer or some partitions might have no majority: first start the nodes that are down, mend any cut links, and let all catch up.")
	}
	return s.Alive(x)
}

// Serving answers a pod's readiness probe, which both paces a rollout and fills the Service. So it waits for the node
// to catch up once. After that only one of the unwell nodes that serve fails it, or full disks would take all pods out at once.
func (s *Router) Serving(x *edge.Exchange) *api.Problem {
	if !s.caughtUp.Load() && !s.cfg.Check(node.Unready).LeftToOperator() {
		return s.Ready(x)
	}
	s.caughtUp.Store(true)
	return s.freeOf(x, node.Withdrawn)
}

// freeOf answers 200 unless the node is stopping, or has a reason with an effect.
func (s *Router) freeOf(x *edge.Exchange, effect node.Effect) *api.Problem {
	if x.Server().Running().Err() != nil {
		return api.Problemf(readgate.Unavailable, "This node is stopping: use another node.")
	}
	reasons := s.cfg.Check(effect)
	if effect == node.Unserving {
		if len(reasons) > 0 && reasons.AreShared() && s.mostAreTroubled() {
			reasons = nil
		}
		s.noteRoute(x, reasons.String())
	}
	if len(reasons) == 0 {
		return s.Alive(x)
	}
	p := api.Problemf(readgate.Unavailable, "%s Use another node, or try again in a second.", reasons)
	x.BeginProblem(p)
	x.SendJSON(edge.ProblemType, struct {
		*api.Problem
		Reasons node.Reasons `json:"reasons"`
	}{p, reasons})
	return nil
}

// Routable answers a load balancer's health check.
func (s *Router) Routable(x *edge.Exchange) *api.Problem {
	if spared := s.cfg.Spared; spared != nil && spared() {
		return s.unroutable(x, "This node is drained, slow, or best left to its work for the cluster")
	}
	if (x.Req.Conn().Surplus() || s.server.Full()) && !s.mostAreTroubled() {
		return s.unroutable(x, "This node has all the connections that it may have")
	}
	if s.KeepsAgentsOff != nil && s.KeepsAgentsOff() {
		return s.unroutable(x, "This node has started without its partitions, and is copying them")
	}
	return s.freeOf(x, node.Unserving)
}

func (s *Router) mostAreTroubled() bool { return s.MostAreTroubled != nil && s.MostAreTroubled() }

func (s *Router) unroutable(x *edge.Exchange, why string) *api.Problem {
	s.noteRoute(x, why)
	return api.Problemf(readgate.Unavailable, "%s: send agents to the other nodes.", why)
}

// noteRoute logs a change in the answer to balancers, once a second at most. why is empty if the node passes.
func (s *Router) noteRoute(x *edge.Exchange, why string) {
	if fails := why != ""; fails != s.unrouted.Load() {
		s.routeChanges.Do(func() {
			s.unrouted.Store(fails)
			x.Server().Config().Logger.Info("the answer of /routez has changed", "passes", !fails, "why", why)
		})
	}
}
