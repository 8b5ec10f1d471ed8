package operator

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
)

// The routes that move work between nodes.
const (
	DrainPath = "/v1/admin/drain" // PUT and DELETE ?node=
	LeadPath  = "/v1/admin/lead"  // PUT ?node=
	// VersionsPath is the old versions that only one node has.
	VersionsPath = "/v1/admin/old-versions" // DELETE ?node=
)

// leadTimeout is how long a member has to become able to take the lead.
const leadTimeout = 5 * time.Second

func (o *routes) drain(r *http.Request) (any, error) {
	return nil, aboutNode(r, func(ctx context.Context, id cluster.NodeID) error {
		return o.node.SetDrained(ctx, id, r.Method == http.MethodPut)
	})
}

func (o *routes) lead(r *http.Request) (any, error) {
	return nil, aboutNode(r, func(ctx context.Context, id cluster.NodeID) error {
		moving, cancel := context.WithTimeout(ctx, leadTimeout)
		defer cancel()
		if err := o.node.MoveLead(moving, id); err == nil || moving.Err() == nil {
			return err
		}
		return &readgate.Refusal{
			Code: readgate.PreconditionFailed,
			Detail: "That node has not taken the lead: it is down, stopping or behind, hears fewer nodes than the leader, " +
				"or has had to give the lead up in the last five minutes; see readgate cluster status.",
		}
	})
}

func (o *routes) giveUpVersions(r *http.Request) (any, error) {
	return nil, aboutNode(r, o.node.GiveUpVersions)
}

// aboutNode runs a command about the node that a request names.
func aboutNode(r *http.Request, command func(context.Context, cluster.NodeID) error) error {
	text := r.URL.Query().Get("node")
	id, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return api.Problemf(api.BadRequest, "%.40q is not a node's number: take one from /v1/cluster.", text)
	}
	switch err = command(r.Context(), cluster.NodeID(id)); {
	case errors.Is(err, consensus.ErrNoSuchNode):
		return api.Problemf(api.NotFound, "There is no node %d: take a number from /v1/cluster.", id)
	case errors.Is(err, consensus.ErrNoMember), errors.Is(err, consensus.ErrNotPreferred):
		return api.Problemf(api.BadRequest, "Node %d cannot have the lead: %v.", id, err)
	case errors.Is(err, consensus.ErrNodeIsUp):
		return api.Problemf(api.BadRequest, "The versions of node %d were not given up: %v.", id, err)
	}
	return err
}
