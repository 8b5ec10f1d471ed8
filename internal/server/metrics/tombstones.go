package metrics

import "github.com/prometheus/client_golang/prometheus"

func (s scrape) tombstones(cfg *Config) {
	u := cfg.Node.Tombstones()
	s.gauge("tombstones", "Used keys and pruned names that this node remembers.", u.Marks)
	s.gauge("tombstone_bytes", "Size of their files.", u.DiskBytes)
	s.gauge("tombstone_memory_bytes", "Their share of --memory.", u.MemoryBytes)
	s.gauge("tombstone_holes", "Ranges of them that are damaged here, and still to be fetched.", int64(u.Holes))
	s.counter("tombstone_reads_total", "Pages of their files that lookups have read.", u.Reads)
	if disk, err := cfg.FS.GetDiskUsage(cfg.Dir); err == nil && u.BytesPerDay > 0 {
		about := describe("days_until_disk_full", "When tombstones will have taken the free space, at the last day's rate, if no epoch is retired.")
		s <- prometheus.MustNewConstMetric(about, prometheus.GaugeValue, float64(disk.AvailBytes)/u.BytesPerDay)
	}
}
