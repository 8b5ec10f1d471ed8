package swarm

import (
	"math"
	"net/http"
	"sync"
	"time"
)

// A Tally counts what happened in one second. Tallies add up without loss,
// over time, over agents and over machines.
type Tally struct {
	Reads      int64            `json:"reads"`
	Attempts   int64            `json:"attempts"`
	Accepts    int64            `json:"accepts"`
	Rejections map[string]int64 `json:"rejections,omitempty"` // by code
	Errors     map[string]int64 `json:"errors,omitempty"`     // tries that decided nothing, by cause
	Failed     int64            `json:"failed,omitempty"`     // requests on which the agent gave up
	Bytes      int64            `json:"bytes,omitempty"`      // of bodies, both ways
	// Only a team counts these.
	Tasks      int64 `json:"tasks,omitempty"` // that were finished
	ModelCalls int64 `json:"model_calls,omitempty"`

	ReadWaits   Histogram `json:"read_waits,omitempty"`
	CommitWaits Histogram `json:"commit_waits,omitempty"`
	TaskWaits   Histogram `json:"task_waits,omitempty"`
	// AcceptSlots has a bit for each slot of the second in which an accept arrived.
	AcceptSlots [2]uint64 `json:"accept_slots"`
}

const (
	slot           = 10 * time.Millisecond
	slotsPerSecond = int(time.Second / slot)
)

func (t *Tally) read(r *request, wait time.Duration) {
	t.ReadWaits.add(wait)
	if t.Bytes += r.bytes; answered(&r.op) {
		t.Reads++
	} else {
		t.Failed++
	}
}

func (t *Tally) commit(r *request, at, wait time.Duration) {
	t.CommitWaits.add(wait)
	t.Attempts++
	switch t.Bytes += r.bytes; r.op.Status {
	case http.StatusOK:
		t.Accepts++
		i := at % time.Second / slot
		t.AcceptSlots[i/64] |= 1 << (i % 64)
	case http.StatusConflict:
		increase(&t.Rejections, r.op.Code, 1)
	default:
		t.Failed++
	}
}

func (t *Tally) fail(kind string) { increase(&t.Errors, kind, 1) }

func (t *Tally) acceptedIn(slot int) bool { return t.AcceptSlots[slot/64]&(1<<(slot%64)) != 0 }

func (t *Tally) add(other *Tally) {
	t.addProgress(other)
	t.addTrouble(other)
}

func (t *Tally) addProgress(other *Tally) {
	t.Reads += other.Reads
	t.Bytes += other.Bytes
	t.Attempts += other.Attempts
	t.Accepts += other.Accepts
	t.Tasks += other.Tasks
	t.ModelCalls += other.ModelCalls
	addCounts(&t.Rejections, other.Rejections)
	t.AcceptSlots[0] |= other.AcceptSlots[0]
	t.AcceptSlots[1] |= other.AcceptSlots[1]
}

// addTrouble adds the waits and the errors, but none of the progress.
func (t *Tally) addTrouble(other *Tally) {
	t.Failed += other.Failed
	addCounts(&t.Errors, other.Errors)
	addCounts(&t.ReadWaits, other.ReadWaits)
	addCounts(&t.CommitWaits, other.CommitWaits)
	addCounts(&t.TaskWaits, other.TaskWaits)
}

func increase[M ~map[K]int64, K comparable](m *M, key K, by int64) {
	if *m == nil {
		*m = M{}
	}
	(*m)[key] += by
}

func addCounts[M ~map[K]int64, K comparable](m *M, other M) {
	for key, count := range other {
		increase(m, key, count)
	}
}

func total[K comparable](m map[K]int64) (sum int64) {
	for _, count := range m {
		sum += count
	}
	return sum
}

// A Histogram counts waits. Bucket i holds those up to 1.02^i microseconds, so
// a quantile is never too low, and at most 2% too high.
type Histogram map[int]int64

const bucketGrowth = 1.02

func (h *Histogram) add(wait time.Duration) {
	micros := max(float64(wait)/float64(time.Microsecond), 1)
	increase(h, int(math.Ceil(math.Log(micros)/math.Log(bucketGrowth))), 1)
}

// quantileMillis returns the wait that the share q of all waits stayed within.
func (h Histogram) quantileMillis(q float64) float64 {
	left := int64(math.Ceil(q * float64(total(h))))
	for _, bucket := range sortedKeys(h) {
		if left -= h[bucket]; left <= 0 {
			return math.Round(math.Pow(bucketGrowth, float64(bucket))) / 1000
		}
	}
	return 0
}

// A ledger holds the tallies of some of a group's agents. A group has several,
// so that their locks are rarely contended.
type ledger struct {
	mu sync.Mutex
	// seconds has one more tally than the run has seconds, for the requests
	// that were still in flight at its end.
	seconds []Tally
}

func (l *ledger) note(at time.Duration, change func(*Tally)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.seconds[min(int(at/time.Second), len(l.seconds)-1)])
}
