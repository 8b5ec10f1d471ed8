package monitor

import (
	"sync"
	"time"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// TimelineSeconds is how far back a node remembers.
const TimelineSeconds = 300

// Rates counts requests over some time, usually a second.
type Rates struct {
	Reads    int64 `json:"reads"` // that were served
	Accepted int64 `json:"accepted"`
	Rejected int64 `json:"rejected"`
	// Unjudged counts the commits that were refused or replayed.
	Unjudged int64 `json:"unjudged"`
	// Refused counts agents' requests of any kind that were turned away for a fault of their own.
	Refused int64 `json:"refused"`
	// Failed counts agents' requests of any kind that got a 429 or a 503.
	Failed int64 `json:"failed"`
	// Answered counts all agents' requests, those that failed included.
	Answered int64 `json:"answered"`
	// StillMillis is how long the node's process is known to have stood still, as when it is paused or swapped out.
	StillMillis int64 `json:"still_ms,omitzero"`
}

// A sample is what the dashboard plots. Samples add up without loss over nodes,
// which quantiles would not.
type sample struct {
	Rates
	ReadWaits   Waits `json:"read_waits"`
	CommitWaits Waits `json:"commit_waits"`
	// These are the sums of those waits.
	ReadMicros   int64 `json:"read_micros"`
	CommitMicros int64 `json:"commit_micros"`
}

func (t Totals) sample() sample {
	s := sample{ReadWaits: t.Kinds[edge.KindRead].Waits, CommitWaits: t.Kinds[edge.KindCommit].Waits}
	s.ReadMicros, s.CommitMicros = t.Kinds[edge.KindRead].WaitedMicros, t.Kinds[edge.KindCommit].WaitedMicros
	s.Reads = t.Kinds[edge.KindRead].Codes[OK] + t.Kinds[edge.KindRead].Codes[api.NotFound]
	s.Unjudged = t.Kinds[edge.KindCommit].Refused + t.Replays
	for verdict, n := range t.Verdicts {
		if verdict == readgate.Accepted.Code() {
			s.Accepted = n
		} else if wasted(verdict) {
			s.Rejected += n
		}
	}
	for kind, r := range t.Kinds {
		if fromAgents(kind) {
			s.Refused += r.Refused
			s.Failed += r.Codes[readgate.Unavailable] + r.Codes[readgate.Overloaded]
			s.Answered += r.Waits.Count()
		}
	}
	return s
}

// add adds a multiple of another sample.
func (s *sample) add(times int64, o *sample) {
	s.Reads += times * o.Reads
	s.Accepted += times * o.Accepted
	s.Rejected += times * o.Rejected
	s.Unjudged += times * o.Unjudged
	s.Refused += times * o.Refused
	s.Failed += times * o.Failed
	s.Answered += times * o.Answered
	s.StillMillis += times * o.StillMillis
	s.ReadMicros += times * o.ReadMicros
	s.CommitMicros += times * o.CommitMicros
	for i := range waitBuckets {
		s.ReadWaits[i] += times * o.ReadWaits[i]
		s.CommitWaits[i] += times * o.CommitWaits[i]
	}
}

// A timeline is a sample for each of the latest seconds.
type timeline struct {
	mu      sync.Mutex
	total   sample    // at the last advance
	ended   time.Time // of the latest second
	seconds ring[sample]
}

// advance ends the seconds up to a time. There are several only if the process stood still,
// so all but the first are empty.
func (t *timeline) advance(total sample, end time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	second := total
	second.add(-1, &t.total)
	t.seconds.push(second, TimelineSeconds)
	if !t.ended.IsZero() {
		for range min(int(end.Sub(t.ended).Round(time.Second)/time.Second)-1, TimelineSeconds) {
			t.seconds.push(sample{}, TimelineSeconds)
		}
	}
	t.total, t.ended = total, end
}

// latest returns up to n seconds, newest first, and how long ago the newest ended.
func (t *timeline) latest(n int) ([]sample, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seconds.latest(n), time.Since(t.ended)
}
