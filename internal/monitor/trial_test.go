package monitor

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/httpapi"
)

// BenchmarkCounting compares ways to keep the same counts.
func BenchmarkCounting(b *testing.B) {
	events := peakMix()
	run := func(name string, count func(*httpapi.Event)) {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for i := rand.N(len(events)); pb.Next(); i++ {
					count(events[i%len(events)])
				}
			})
		})
	}

	requests := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "a"}, []string{"kind", "code"})
	sent := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "b"}, []string{"kind"})
	waits := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "c", Buckets: prometheus.ExponentialBuckets(1e-4, 1.26, 48)}, []string{"kind"})
	run("labels", func(e *httpapi.Event) {
		requests.WithLabelValues(string(e.Kind), string(e.Code)).Inc()
		sent.WithLabelValues(string(e.Kind)).Add(float64(e.SentBytes))
		waits.WithLabelValues(string(e.Kind)).Observe(e.Duration.Seconds())
	})

	type children struct {
		ok, sent prometheus.Counter
		waits    prometheus.Observer
	}
	resolve := func(kind string) children {
		return children{requests.WithLabelValues(kind, ""), sent.WithLabelValues(kind), waits.WithLabelValues(kind)}
	}
	reads, commits := resolve("read"), resolve("commit")
	run("children", func(e *httpapi.Event) {
		c := &reads
		if e.Kind != httpapi.KindRead {
			c = &commits
		}
		c.ok.Inc()
		c.sent.Add(float64(e.SentBytes))
		c.waits.Observe(e.Duration.Seconds())
	})

	var shared counters
	shared.init()
	run("atomics", shared.count)

	var stripes [16]counters
	var next atomic.Uint32
	pool := sync.Pool{New: func() any { return &stripes[int(next.Add(1))%len(stripes)] }}
	run("stripes", func(e *httpapi.Event) {
		c := pool.Get().(*counters)
		c.count(e)
		pool.Put(c)
	})
}
