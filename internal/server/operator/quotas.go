package operator

import (
	"net/http"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway/quota"
)

// QuotasPath takes a GET, and answers with a list of QuotaUse.
const QuotasPath = "/v1/admin/quotas"

// A QuotaUse is a limit, and for a folder how much of it is taken.
type QuotaUse struct {
	cluster.Quota
	Used int64 `json:"used"`
	// Partial is set while some shards are yet to be counted.
	Partial bool `json:"partial,omitempty"`
}

func (o *routes) quotas(r *http.Request) (any, error) {
	settings, err := o.Settings(r.Context())
	if err != nil {
		return nil, err
	}
	all, _ := settings.Rules.Quotas.Parse() // the map has only valid ones
	uses := make([]QuotaUse, len(all))
	for i, q := range all {
		if uses[i].Quota = q; q.Measure == cluster.Rate {
			continue
		}
		usage, err := o.FolderSize(r.Context(), q.Of)
		if err != nil {
			return nil, err
		}
		uses[i].Used, uses[i].Partial = quota.Used(usage, q.Measure), usage.Partial
	}
	return uses, nil
}
