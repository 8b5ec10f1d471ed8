// Package metrics serves one node's figures to Prometheus. It owns their names.
//
// A scrape reads the monitor, the node and two histograms, and
// asks no other node, so it costs requests nothing and works without a quorum.
package metrics

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/server/monitor"
)

// Config says where the figures come from.
type Config struct {
	Node      *node.Node
	Monitor   *monitor.Monitor
	Traffic   *transport.Traffic
	Admission *admission.Controller
	Version   string
	// The node's directory, for the free space around it.
	FS  vfs.FS
	Dir string
	// CertificateExpiry is nil unless agents are served over TLS.
	CertificateExpiry func() time.Time
	// Timings are from Time.
	Timings []prometheus.Collector
	Steps   *Steps
}

// Handler serves the node's metrics, and those of its process and the Go runtime.
func Handler(cfg Config) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
			s, status := scrape(out), cfg.Node.Status()
			s.gauge("build_info", "Always 1.", 1, "version", cfg.Version)
			s.requests(cfg.Monitor)
			s.steps(cfg.Steps)
			s.admission(cfg.Admission)
			s.waste(cfg.Monitor.Waste(maxWasteful))
			s.cluster(&status, cfg.Node.Map(), cfg.Node.Lacking())
			if status.Leader == status.Node {
				s.hotShards(cfg.Node.Gateway())
			}
			s.quotas(cfg.Node.Gateway())
			s.rollCalls(gateway.RollCallsOf(cfg.Node.Gateway()))
			s.versions(&status)
			s.holdings(&status)
			s.peers(cfg.Traffic)
			s.disk(cfg.FS, cfg.Dir)
			s.tombstones(&cfg)
			cfg.Node.Written().Each(s.written)
			s.backups(cfg.Node.Gateway())
			s.certificate(cfg.CertificateExpiry)
		}),
	)
	registry.MustRegister(cfg.Timings...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// waitBounds are some of the monitor's.
var waitBounds = [...]time.Duration{
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2500 * time.Millisecond, 5 * time.Second,
	10 * time.Second, 25 * time.Second, 50 * time.Second, 100 * time.Second,
}

func (s scrape) requests(m *monitor.Monitor) {
	totals := m.Totals()
	for k, r := range totals.Kinds {
		kind := string(k)
		for code, n := range r.Codes {
			s.counter("requests_total", "Requests answered, by the code of the problem or ok.", n, "kind", kind, "code", string(code))
		}
		s.counter("received_bytes_total", "Bytes in the bodies of requests.", r.ReceivedBytes, "kind", kind)
		s.counter("sent_bytes_total", "Bytes in the bodies of answers.", r.SentBytes, "kind", kind)
		buckets := map[float64]uint64{}
		for _, bound := range waitBounds {
			buckets[bound.Seconds()] = uint64(r.Waits.Within(bound))
		}
		waits := describe("request_duration_seconds", "Time from a request's first byte to its answer's last.", "kind", kind)
		s <- prometheus.MustNewConstHistogram(waits, uint64(r.Waits.Count()), float64(r.WaitedMicros)/1e6, buckets)
	}
	for verdict, n := range totals.Verdicts {
		s.counter("verdicts_total", "Commits decided and answered, without replays.", n, "verdict", string(verdict))
	}
	for verdict, n := range totals.Observed {
		s.counter("observed_commits_total", "Commits accepted in observe mode, by how they would otherwise have ended.", n, "would_be", string(verdict))
	}
	s.counter("replays_total", "Commits answered with their key's earlier outcome.", totals.Replays)
	now, ever := m.Troubled()
	for _, reason := range monitor.Reasons {
		s.gauge("troubled_sessions", "Sessions that keep failing, whose name looks shared, or that near their limit on reads.", now[reason], "reason", string(reason))
		s.counter("session_troubles_total", "Times that a session came to be listed as troubled.", ever[reason], "reason", string(reason))
	}
	s.gauge("blocked_sessions", "The troubled sessions whose reason is carried_read.", now[monitor.CarriedRead])
	s.counter("session_blocks_total", "Times that a session came to be one of them.", ever[monitor.CarriedRead])
}

func (s scrape) cluster(status *node.Status, m *cluster.Map, lacking []int) {
	for _, code := range node.ReasonCodes() {
		s.gauge("unwell", "Whether this node has that reason not to be well.", oneIf(status.Reasons.Has(code)), "reason", string(code))
	}
	var command string
	if status.Waiting != nil {
		command = cmp.Or(status.Waiting.Command, status.Waiting.GiveUp)
	}
	s.gauge("awaits_command", "Whether this node is in a wait that this command of an operator's would end.", oneIf(command != ""), "command", command)
	s.gauge("has_leader", "Whether this node has lately heard from a leader.", oneIf(status.Leader != cluster.NoNode))
	s.gauge("is_leader", "Whether this node orders commits.", oneIf(status.Leader == status.Node))
	if status.Leader != cluster.NoNode {
		s.gauge("term", "The leader's Raft term.", int64(status.Term))
	}
	s.gauge("observing", "Whether the whole cluster is in observe mode.", oneIf(m != nil && m.Settings.Rules.Observe))
	s.gauge("position", "The latest position known to be committed.", int64(status.Position))

	if status.Leader == cluster.NoNode {
		return // only a leader says which nodes are up
	}
	var up int64
	for _, n := range status.Nodes {
		up += oneIf(n.Up)
	}
	for state, n := range map[string]int64{"up": up, "down": int64(len(status.Nodes)) - up} {
		s.gauge("nodes", "The cluster's nodes, by whether the leader hears from them.", n, "state", state)
	}
	partitions := map[monitor.Health]int64{monitor.Whole: 0, monitor.Moving: 0, monitor.Degraded: 0, monitor.NoMajority: 0}
	for _, p := range monitor.Partitions(m, status.Nodes, map[cluster.NodeID][]int{status.Node: lacking}) {
		partitions[p.Health]++
	}
	for health, n := range partitions {
		s.gauge("partitions", "The cluster's partitions, by the state of their replicas.", n, "state", string(health))
	}
}

// hotShardsTimeout matters only if the node has just lost the lead.
const hotShardsTimeout = 100 * time.Millisecond

func (s scrape) hotShards(g *gateway.Gateway) {
	ctx, cancel := context.WithTimeout(context.Background(), hotShardsTimeout)
	defer cancel()
	hot, err := g.HotShards(ctx)
	if err != nil {
		return
	}
	var waiting int64
	for _, h := range hot {
		waiting += int64(h.Waiting)
	}
	s.gauge("hot_shards", "Shards whose writers take turns. Only the leader reports it.", int64(len(hot)))
	s.gauge("hot_shard_waiters", "Sessions in their queues. Only the leader reports it.", waiting)
}

func (s scrape) holdings(status *node.Status) {
	u := status.Usage
	s.gauge("held_partitions", "Partitions that this node holds.", int64(u.Partitions))
	s.gauge("applied_position", "The position up to which they have applied the log.", int64(u.Applied))
	s.gauge("missing_bodies", "Bodies that they should have and are still fetching.", int64(u.MissingBlobs))
	s.gauge("cached_bytes", "Memory that shards' content takes.", u.CachedBytes)
	s.gauge("cache_limit_bytes", "The most that it may take now, within --memory.", u.CacheLimitBytes)
	s.gauge("log_bytes", "Size of the log that this node keeps.", u.LogBytes)
	s.gauge("database_bytes", "Size of the partitions' database.", u.DatabaseBytes)
	s.gauge("blob_bytes", "Size of the files of bodies.", u.BlobBytes)
	s.gauge("bundle_bytes", "Size of the files of its groups' bundles.", u.BundleBytes)
	s.gauge("missing_bundles", "Bundles that it should have and is still looking for.", int64(u.MissingBundles))
	for _, id := range status.AwaitedHolders {
		s.gauge("awaits_holder", "Set for each node that may have a bundle without which this node cannot apply the log.", 1, "holder", strconv.Itoa(int(id)))
	}
	s.gauge("session_bytes", "What counts against --session-budget.", u.SessionBytes)
	s.gauge("history_bytes", "What counts against --history-budget.", u.HistoryBytes)
	s.gauge("history_seconds", "How far back every change to this node's partitions can be undone.", u.History.Seconds)
	s.gauge("record_bytes", "What counts against --record-budget.", u.Record.Bytes)
	s.gauge("record_seconds", "How far back this node's part of the record of commits goes.", u.Record.Seconds)
	if limit := u.History.LimitedBy; limit != "" {
		s.gauge("history_limited", "Set while old versions are kept for less than --history-retention.", 1, "by", string(limit))
	}
}

// peers leaves out the purposes for which nothing has been sent.
func (s scrape) peers(traffic *transport.Traffic) {
	for i := range traffic {
		counts := &traffic[i]
		if counts.Frames.Load() == 0 {
			continue
		}
		purpose := rpc.Purpose(byte(i))
		s.counter("peer_messages_total", "Messages sent to other nodes.", counts.Frames.Load(), "purpose", purpose)
		s.counter("peer_bytes_total", "Their bytes, without those of TLS and TCP.", counts.Bytes.Load(), "purpose", purpose)
		s.counter("peer_writes_total", "Socket writes to other nodes, by their first message.", counts.Writes.Load(), "purpose", purpose)
	}
}

func (s scrape) disk(fs vfs.FS, dir string) {
	if usage, err := fs.GetDiskUsage(dir); err == nil {
		s.gauge("disk_size_bytes", "Size of the file system that holds the node's directory.", int64(usage.TotalBytes))
		s.gauge("disk_free_bytes", "Space on it that the node may use.", int64(usage.AvailBytes))
	}
}

func (s scrape) written(purpose string, bytes, syncs int64) {
	s.counter("disk_written_bytes_total", "Bytes written to the node's files.", bytes, "purpose", purpose)
	s.counter("disk_syncs_total", "Syncs of those files.", syncs, "purpose", purpose)
}

// A scrape is where one collection's metrics go. Labels are given as pairs of
// name and value.
type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value int64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels...), prometheus.GaugeValue, float64(value))
}

func (s scrape) counter(name, help string, value int64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels...), prometheus.CounterValue, float64(value))
}

func describe(name, help string, pairs ...string) *prometheus.Desc {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return prometheus.NewDesc("readgate_"+name, help, nil, labels)
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
