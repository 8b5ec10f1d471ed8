package quota

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate/internal/core/cluster"
)

// A holder's rate is for the whole cluster. Each node lets in a share of it, which is its share of the holder's
// requests in the last interval. Nodes learn that from the leader, to which they report only holders that have a limit.

// ShareInterval lies between two reports of a node.
const ShareInterval = time.Second

// maxCounted bounds the holders without a limit that a node counts by name, since each is a series of metrics.
const maxCounted = 200

// A Demand has the requests of some holders in one interval, the refused ones included.
type Demand map[string]int64

// Rates counts and limits holders' requests on one node. The zero value is ready.
type Rates struct {
	mu      sync.Mutex // held to replace holders
	holders atomic.Pointer[holders]
}

type holders struct {
	of     cluster.Quotas
	byName map[string]*holder
}

type holder struct {
	*counters
	limit  int64
	bucket *rate.Limiter // nil without a limit
}

type counters struct{ asked, refused, reported atomic.Int64 }

// Admit counts a request, and reports whether its holder is within its rate.
func (r *Rates) Admit(quotas cluster.Quotas, name string) bool {
	known := r.holders.Load()
	if known == nil || known.of != quotas || known.byName[name] == nil && len(known.byName) < maxCounted {
		known = r.extend(quotas, name)
	}
	h := known.byName[name]
	if h == nil {
		return true
	}
	if h.asked.Add(1); h.bucket != nil && !h.bucket.Allow() {
		h.refused.Add(1)
		return false
	}
	return true
}

func (r *Rates) extend(quotas cluster.Quotas, name string) *holders {
	r.mu.Lock()
	defer r.mu.Unlock()
	limits := map[string]int64{name: 0}
	for name := range r.byName() {
		limits[name] = 0
	}
	all, _ := quotas.Parse() // the map has only valid ones
	for _, q := range all {
		if q.Measure == cluster.Rate {
			limits[q.Of] = q.Limit
		}
	}
	next := &holders{quotas, map[string]*holder{}}
	for name, limit := range limits {
		next.byName[name] = r.byName()[name].withLimit(limit)
	}
	r.holders.Store(next)
	return next
}

func (h *holder) withLimit(limit int64) *holder {
	if h != nil && h.limit == limit {
		return h
	}
	next := &holder{counters: new(counters), limit: limit}
	if h != nil {
		next.counters = h.counters
	}
	if limit > 0 {
		next.bucket = rate.NewLimiter(rate.Limit(limit), int(limit))
	}
	return next
}

func (r *Rates) byName() map[string]*holder {
	if known := r.holders.Load(); known != nil {
		return known.byName
	}
	return nil
}

// Each visits the holders that the node has counted.
func (r *Rates) Each(visit func(holder string, asked, refused int64)) {
	for name, h := range r.byName() {
		visit(name, h.asked.Load(), h.refused.Load())
	}
}

// Share ends an interval. It gives the node's demand, if there is any, to total, which returns the cluster's.
// If that returns nil, the shares stay as they are.
func (r *Rates) Share(total func(own Demand) Demand) {
	holders, own := r.byName(), Demand{}
	for name, h := range holders {
		asked := h.asked.Load()
		if fresh := asked - h.reported.Swap(asked); h.bucket != nil && fresh > 0 {
			own[name] = fresh
		}
	}
	if len(own) == 0 {
		return
	}
	for name, all := range total(own) {
		if h := holders[name]; own[name] > 0 {
			h.bucket.SetLimit(rate.Limit(float64(h.limit) * float64(own[name]) / float64(max(all, own[name]))))
		}
	}
}

// Totals is the leader's sum of the nodes' demands. The zero value is ready.
type Totals struct {
	mu      sync.Mutex
	reports map[cluster.NodeID]report
}

type report struct {
	Demand
	at time.Time
}

// Add takes a node's latest demand, and returns the cluster's for the same holders.
func (t *Totals) Add(node cluster.NodeID, own Demand) Demand {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reports == nil {
		t.reports = map[cluster.NodeID]report{}
	}
	now, total := time.Now(), Demand{}
	t.reports[node] = report{own, now}
	maps.DeleteFunc(t.reports, func(_ cluster.NodeID, r report) bool { return now.Sub(r.at) > ShareInterval*3/2 })
	for _, r := range t.reports {
		for name := range own {
			total[name] += r.Demand[name]
		}
	}
	return total
}
