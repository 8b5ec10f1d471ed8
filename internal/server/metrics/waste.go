package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/server/waste"
)

// maxWasteful bounds the shards and the holders that one scrape names.
const maxWasteful = 10

func (s scrape) waste(recent waste.Report) {
	s.gauge("recent_wasted_attempts", "Commits that lost to other sessions in the last 4 to 5 minutes, or would have in observe mode.", int64(recent.Wasted))
	for _, h := range recent.Holders {
		s.gauge("holder_wasted_attempts", "Those of this holder's sessions, for the ten that have most. The name is empty for agents with no token.", int64(h.Wasted), "holder", h.Name)
		s.gauge("holder_useful_attempts", "That holder's other accepts in that time.", int64(h.Accepted), "holder", h.Name)
	}
	for _, shard := range recent.Shards {
		kind := "shard"
		if shard.Listing {
			kind = "listing"
		}
		s.gauge("shard_wasted_attempts", "Those that name this shard or listing, for the ten that have most.", int64(shard.Wasted), "name", shard.Name, "kind", kind)
		shares := map[waste.Remedy]float64{} // a remedy may be advised twice, and a series that came twice would fail the whole scrape
		for _, a := range shard.Advice {
			shares[a.Remedy] = max(shares[a.Remedy], a.Share)
		}
		for remedy, share := range shares {
			advice := describe("shard_waste_advice", "The share of those that speak for this remedy.", "name", shard.Name, "kind", kind, "remedy", string(remedy))
			s <- prometheus.MustNewConstMetric(advice, prometheus.GaugeValue, share)
		}
	}
}
