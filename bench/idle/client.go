package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/valyala/fasthttp"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"readgate/bench/internal/rig"
)

// inFlight is the number of requests with which sessions are made.
const inFlight = 768

var content = bytes.Repeat([]byte("A line of a plan, about as long as agents write.\n"), 42)

func docName(i int) string { return fmt.Sprint("docs/", i) }

// docOf returns the number of the shard that a session reads in some step.
func (b *bench) docOf(session string, step int) int {
	return int(xxh3.HashStringSeed(session, uint64(step)) % uint64(b.shards))
}

// each calls f with the numbers up to n, many at a time, until one fails.
func each(ctx context.Context, n int, f func(i int) error) error {
	var next atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for range inFlight {
		workers.Go(func() (err error) {
			for i := next.Add(1) - 1; i < int64(n) && err == nil; i = next.Add(1) - 1 {
				if err = ctx.Err(); err == nil {
					err = f(int(i))
				}
			}
			return err
		})
	}
	return workers.Wait()
}

type client struct {
	cluster *rig.Cluster
	refused atomic.Int64 // answers of 429 and 503
}

var connections = fasthttp.Client{MaxConnsPerHost: 2 * inFlight, MaxConnWaitTimeout: time.Minute, MaxIdleConnDuration: time.Hour}

// send makes a request at the session's own node, again if need be, and fails unless it gets a status.
func (c *client) send(method, session, shard string, body []byte, want int) error {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	node := c.cluster.Nodes[xxh3.HashString(session)%uint64(len(c.cluster.Nodes))]
	request.SetRequestURI(node.URL + "/s/" + session + "/v1/shards/" + shard)
	if request.Header.SetMethod(method); body != nil {
		request.SetBodyRaw(body)
		request.Header.Set("Idempotency-Key", shard)
		request.Header.SetContentType("text/plain")
	}
	for {
		if err := connections.Do(request, response); err != nil {
			return err
		}
		switch status := response.StatusCode(); {
		case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
			c.refused.Add(1)
			time.Sleep(time.Second)
		case status != want, method == http.MethodGet && status == http.StatusOK && !bytes.Equal(response.Body(), content):
			return fmt.Errorf("%s %s by %s got %d, want %d: %.300s", method, shard, session, status, want, response.Body())
		default:
			return nil
		}
	}
}

func (c *client) read(session, shard string) error {
	return c.send(http.MethodGet, session, shard, nil, http.StatusOK)
}

// change gives a shard a new version, in a new session.
func (c *client) change(shard string) error {
	session := rand.Text()
	_ = c.read(session, shard) // it may not exist yet
	return c.send(http.MethodPut, session, shard, content, http.StatusOK)
}

// readAll makes a session's reads.
func (b *bench) readAll(session string) (err error) {
	for step := 0; step < b.reads && err == nil; step++ {
		err = b.client.read(session, docName(b.docOf(session, step)))
	}
	return err
}

// A usage is what a node's process has taken.
type usage struct {
	at                   time.Time
	cpu, resident, inUse float64 // in seconds and bytes; the last is Go's live heap and stacks
}

// usageOf has the node collect its garbage first, if exact.
func (b *bench) usageOf(ctx context.Context, node int, exact bool) (usage, error) {
	url := b.cluster.Nodes[node].URL
	if exact {
		if _, err := rig.Get(ctx, url+"/debug/pprof/heap?gc=1"); err != nil {
			return usage{}, err
		}
	}
	text, err := rig.Get(ctx, url+"/metrics")
	if err != nil {
		return usage{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	value := func(name string) (sum float64) {
		for _, m := range families[name].GetMetric() {
			sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
		return sum
	}
	return usage{
		time.Now(), value("process_cpu_seconds_total"), value("process_resident_memory_bytes"),
		value("go_memstats_heap_alloc_bytes") + value("go_memstats_stack_inuse_bytes"),
	}, err
}

func (u usage) coresSince(earlier usage) float64 {
	return (u.cpu - earlier.cpu) / u.at.Sub(earlier.at).Seconds()
}

// waits are the times that requests took. They are safe for concurrent use.
type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) add(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, d)
}

// String gives the median, the p99 and the longest.
func (w *waits) String() string {
	if len(w.all) == 0 {
		return "none"
	}
	slices.Sort(w.all)
	ms := func(q float64) float64 { return w.all[int(math.Ceil(q*float64(len(w.all))))-1].Seconds() * 1000 }
	return fmt.Sprintf("%.1f / %.1f / %.0f ms", ms(0.5), ms(0.99), ms(1))
}
