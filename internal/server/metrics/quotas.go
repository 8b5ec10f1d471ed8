package metrics

import (
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
)

func (s scrape) quotas(g *gateway.Gateway) {
	g.Rates.Each(func(holder string, asked, refused int64) {
		s.counter("holder_requests_total", "Agents' requests with a holder's tokens.", asked, "holder", holder)
		s.counter("holder_over_rate_total", "Those of them that were over the holder's rate.", refused, "holder", holder)
	})
	g.Space.EachCounted(g.Quotas(), func(q cluster.Quota, used int64) {
		s.gauge("quota_limit", "A folder's limit.", q.Limit, "folder", q.Of, "measure", string(q.Measure))
		s.gauge("quota_used", "What it held when this node last counted it for a commit.", used, "folder", q.Of, "measure", string(q.Measure))
	})
}
