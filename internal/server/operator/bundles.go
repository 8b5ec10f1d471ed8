package operator

import (
	"errors"
	"net/http"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// LostBundlesPath takes a DELETE, which gives up the log from a bundle that no holder has.
const LostBundlesPath = "/v1/admin/lost-bundles"

func (o *routes) giveUpBundles(r *http.Request) (any, error) {
	ctx := r.Context()
	// The table of tokens may be in what is lost. So the first admin token is taken on the node's word, as for a vouch.
	if access.GrantOf(ctx).IsFirst() {
		ctx = consensus.WithRight(ctx, new(access.Grant))
	}
	switch err := o.node.GiveUpBundles(ctx); {
	case errors.Is(err, consensus.ErrNoneLost):
		return nil, api.Problemf(readgate.PreconditionFailed, "Nothing was given up, since %v. Start each node that readgate cluster status awaits, on an empty directory if its disk is gone.", err)
	case errors.Is(err, consensus.ErrUneven):
		return nil, api.Problemf(readgate.PreconditionFailed, "Nothing was given up, since %v. Start any node that is down. If that does not help, put back a holder's directory, or restore a backup.", err)
	default:
		return nil, err
	}
}
