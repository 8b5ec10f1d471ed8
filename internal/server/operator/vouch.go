package operator

import (
	"errors"
	"net/http"
	"strconv"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/api"
)

// VouchPath takes a POST, with ?node= and perhaps &give_up=true. Unlike the other routes it works while the cluster has no leader.
// It answers with a consensus.Vouched if the word causes a quarantine, and otherwise with nothing.
const VouchPath = "/v1/admin/vouch"

func vouch(n *node.Node, r *http.Request) (any, error) {
	text := r.URL.Query().Get("node")
	id, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "%.40q is not a node's number: take one from /v1/cluster.", text)
	}
	vouched, err := n.GiveWord(r.Context(), cluster.NodeID(id), r.URL.Query().Get("give_up") == "true")
	switch {
	case errors.Is(err, consensus.ErrAwaitsLongerLog):
		return nil, api.Problemf(api.BadRequest, "Node %d needs no further word for its disk, so nothing was changed: it waits for a longer log, and its status says whose.", id)
	case errors.Is(err, consensus.ErrNoLog):
		return nil, api.Problemf(api.BadRequest, "Node %d has no log to go on from, so nothing was changed. %s", id, consensus.NoLogAdvice)
	case errors.Is(err, consensus.ErrRivalled):
		return nil, api.Problemf(api.BadRequest, "Another host with the number of node %d is running, so nothing was changed: stop one of the two.", id)
	case errors.Is(err, consensus.ErrNotHeard):
		return nil, api.Problemf(api.NotFound, "This node does not hear from a node %d: start it, or send the request to its own URL.", id)
	case errors.Is(err, consensus.ErrNotWaiting):
		return nil, api.Problemf(api.BadRequest, "Node %d is not waiting for proof of its disk, so nothing was changed.", id)
	case err != nil, !vouched.Quarantine:
		return nil, err
	}
	return vouched, nil
}
