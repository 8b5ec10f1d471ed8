package metrics

import (
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/base/trail"
	"readgate/internal/server/edge"
)

// One request in sampleEvery is counted. Requests are classed by how long they took, since slow ones spend their time otherwise than typical ones.
const (
	sampleEvery = 8
	classes     = 32
)

// classBounds rise by the root of two, from 0.5 ms to 16 s. The last class has no bound.
var classBounds = func() (bounds [classes - 1]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(500*math.Pow(2, float64(i)/2)) * time.Microsecond
	}
	return bounds
}()

var sampledKinds = [...]edge.Kind{edge.KindRead, edge.KindCommit, edge.KindSession}

// Steps says where requests spend their time. The zero value is ready.
type Steps [len(sampledKinds)][classes]struct {
	requests atomic.Int64
	spent    [trail.Steps]atomic.Int64
}

// Observe is told of every request.
func (s *Steps) Observe(e *edge.Event) {
	if e.ID%sampleEvery != 0 {
		return
	}
	kind := slices.Index(sampledKinds[:], e.Kind)
	if kind < 0 {
		return
	}
	i, _ := slices.BinarySearch(classBounds[:], e.Duration-e.Trail.Spent[trail.Turn]) // or hot shards would hide all other causes
	class := &s[kind][i]
	class.requests.Add(1)
	for step, spent := range e.Trail.Spent {
		if spent > 0 {
			class.spent[step].Add(int64(spent))
		}
	}
}

// steps leaves out what is 0.
func (s scrape) steps(steps *Steps) {
	if steps == nil {
		return
	}
	for k, kind := range sampledKinds {
		for i := range steps[k] {
			class, within := &steps[k][i], "+Inf"
			if i < len(classBounds) {
				within = strconv.FormatFloat(classBounds[i].Seconds(), 'f', -1, 64)
			}
			if n := class.requests.Load(); n > 0 {
				s.counter("sampled_requests_total", "One request in eight, by the least of some seconds that it ended `within`, apart from turns.", n, "kind", string(kind), "within", within)
			}
			for step := range trail.Steps {
				if spent := time.Duration(class.spent[step].Load()); spent > 0 {
					about := describe("sampled_step_seconds_total", "Their time in each step.", "kind", string(kind), "within", within, "step", step.String())
					s <- prometheus.MustNewConstMetric(about, prometheus.CounterValue, spent.Seconds())
				}
			}
		}
	}
}
