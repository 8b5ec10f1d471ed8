package main

import (
	"maps"
	"math"
	"slices"
	"strconv"

	"readgate/internal/base/trail"
)

// A class is the sampled requests that ended within some time, and not within 1/√2 of it.
type class struct {
	name           string
	seconds        float64
	share, quicker float64 // of all requests
	rate           float64
}

func (p *period) classes(kind string) (classes []class) {
	all := p.rates.sum("sampled_requests_total", "kind="+kind)
	for name, rate := range p.rates.by("within", "sampled_requests_total", "kind="+kind) {
		if seconds, _ := strconv.ParseFloat(name, 64); rate > 0 {
			classes = append(classes, class{name: name, seconds: seconds, share: rate / all, rate: rate})
		}
	}
	slices.SortFunc(classes, func(a, b class) int { return int(math.Copysign(1, a.seconds-b.seconds)) })
	for i := 1; i < len(classes); i++ {
		classes[i].quicker = classes[i-1].quicker + classes[i-1].share
	}
	return classes
}

// quantile returns milliseconds, or NaN if there were no requests.
func (p *period) quantile(kind string, q float64) float64 {
	for _, c := range p.classes(kind) {
		if above := (c.quicker + c.share - q) / c.share; above >= 0 {
			return 1e3 * c.seconds / math.Pow(math.Sqrt2, above)
		}
	}
	return math.NaN()
}

// steps returns the mean milliseconds in each but the wait for a turn, of the requests between two quantiles. A class that lies partly there counts in part.
func (p *period) steps(kind string, from, to float64) values {
	means := values{}
	for _, c := range p.classes(kind) {
		weight := max(0, min(to, c.quicker+c.share)-max(from, c.quicker)) / (to - from)
		for step, seconds := range p.rates.by("step", "sampled_step_seconds_total", "kind="+kind, "within="+c.name) {
			means[step] += 1e3 * weight * seconds / c.rate
		}
	}
	delete(means, trail.Turn.String()) // which the classes leave out
	return means
}

// natures says what each step mostly is.
var natures = [trail.Steps]string{
	trail.Poll: "waiting for the tick, or a core", trail.Admission: "waiting for room", trail.Prepare: "computing",
	trail.Session: "computing, or waiting for a replica", trail.RollCall: "waiting for other nodes", trail.Heads: "computing, or waiting for a replica",
	trail.Content: "computing, or waiting for a replica", trail.Stage: "disk", trail.Tick: "waiting for the node's other batches", trail.Link: "sending",
	trail.Gather: "waiting at the leader", trail.Order: "disk, and the quorum", trail.OwnRound: "a round outside a batch", trail.Fetch: "waiting for a replica",
	trail.Finish: "computing", trail.Write: "sending",
}

// largest returns the key with the highest value, and that.
func largest(v values) (key string, most float64) {
	for _, k := range slices.Sorted(maps.Keys(v)) {
		if v[k] > most {
			key, most = k, v[k]
		}
	}
	return key, most
}

// A figure is one number about a machine.
type figure struct {
	name string
	of   func(*period) float64
}

func wait50(kind string) figure {
	return figure{kind + " p50 ms", func(p *period) float64 { return p.quantile(kind, 0.5) }}
}

func wait99(kind string) figure {
	return figure{kind + " p99 ms", func(p *period) float64 { return p.quantile(kind, 0.99) }}
}

func cpu(name, mode string) figure {
	return ratio(name+" %", 100, "cpu_seconds", "cpu_seconds", "mode="+mode)
}

// ratio's labels are those of its first series.
func ratio(name string, scale float64, series, per string, labels ...string) figure {
	return figure{name, func(p *period) float64 { return scale * p.rates.sum(series, labels...) / p.rates.sum(per) }}
}

func rate(name string, scale float64, series string, labels ...string) figure {
	return figure{name, func(p *period) float64 { return scale * p.rates.sum(series, labels...) }}
}

func level(name string, scale float64, series string) figure {
	return figure{name, func(p *period) float64 { return scale * p.levels.sum(series) }}
}

// busiest is for the link or the device that does most, since one may lie on another.
func busiest(name string, scale float64, series, label string) figure {
	return figure{name, func(p *period) float64 {
		_, most := largest(p.rates.by(label, series))
		return scale * most
	}}
}

var (
	attempts = rate("attempts/s", 1, "verdicts_total")
	accepts  = rate("accepts/s", 1, "verdicts_total", "verdict=accepted")
	term     = level("term", 1, "term")
	refused  = figure{"429 and 503/s", func(p *period) float64 {
		codes := p.rates.by("code", "requests_total")
		return codes["overloaded"] + codes["unavailable"] - p.rates.sum("requests_total", "code=unavailable", "kind=public") // a balancer's checks
	}}
	cores  = rate("node's cores", 1, "process_cpu_seconds_total")
	sent   = busiest("MB/s sent", 1e-6, "link_sent_bytes", "link")
	resent = ratio("resent %", 100, "tcp_resent", "tcp_sent")
	lag    = figure{"positions behind", func(p *period) float64 {
		if p.levels["held_partitions"] == 0 {
			return 0
		}
		return p.levels["position"] - p.levels["applied_position"]
	}}

	machineFigures = []figure{
		rate("cores", 1, "cpu_seconds"), cpu("computing", "user"), cpu("kernel", "kernel"), cpu("on disk", "disk"), cpu("stolen", "stolen"), cpu("idle", "idle"),
		sent, busiest("MB/s received", 1e-6, "link_received_bytes", "link"), resent,
		busiest("disk busy %", 100, "device_busy_seconds", "device"), busiest("MB/s written", 1e-6, "device_written_bytes", "device"), busiest("MB/s read", 1e-6, "device_read_bytes", "device"),
	}
	nodeFigures = slices.Concat([]figure{
		wait50("read"), wait99("read"), wait50("commit"), wait99("commit"), attempts, refused, cores, level("cores that it allows itself", 1, "go_sched_gomaxprocs_threads"),
		level("waiting for admission", 1, "admission_waiting_new"), level("GB of memory", 1e-9, "process_resident_memory_bytes"),
		level("leading %", 100, "is_leader"), level("unanswered %", 100, "unanswered"), lag, level("mark's lag ms", 1e3, "mark_lag_seconds"),
		ratio("sync ms", 1e3, "disk_sync_seconds_sum", "disk_sync_seconds_count"), ratio("ping ms", 1e3, "peer_round_trip_seconds_sum", "peer_round_trip_seconds_count"),
	}, machineFigures)
)
