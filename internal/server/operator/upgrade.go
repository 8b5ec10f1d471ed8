package operator

import (
	"net/http"

	"readgate/internal/core/cluster"
)

// FinalizePath is the route that ends an upgrade: POST.
const FinalizePath = "/v1/admin/upgrade/finalize"

// Finalized is its answer.
type Finalized struct {
	Version cluster.Version `json:"version"`
}

func (o *routes) finalize(r *http.Request) (any, error) {
	version, err := o.node.Finalize(r.Context())
	return Finalized{version}, err
}
