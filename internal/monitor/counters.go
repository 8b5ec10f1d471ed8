package monitor

import (
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"readgate"
	"readgate/internal/api"
	"readgate/internal/httpapi"
)

// OK stands as the code of an answer that is no problem.
const OK readgate.Code = "ok"

// kinds has the most frequent first. The last also stands for any that is missing.
var kinds = [...]httpapi.Kind{
	httpapi.KindRead, httpapi.KindCommit, httpapi.KindList, httpapi.KindDiff, httpapi.KindSession,
	httpapi.KindReset, httpapi.KindMCP, httpapi.KindPublic, httpapi.KindAdmin, httpapi.KindOther,
}

var verdictNames = [...]readgate.Code{
	readgate.Accepted:     "accepted",
	readgate.StaleRead:    api.StaleRead,
	readgate.UnreadTarget: api.UnreadTarget,
	readgate.NotYourTurn:  api.NotYourTurn,
}

// counters are bare atomics, because what a count costs is the cache lines that
// it takes from other cores: a read touches two, and an accept three.
type counters struct {
	byKind   [len(kinds)]kindCounters
	verdicts [len(verdictNames)]atomic.Int64
	replays  atomic.Int64
}

type kindCounters struct {
	ok, waitMicros, receivedBytes, sentBytes atomic.Int64
	waits                                    [waitBuckets]atomic.Int64
	// problems is copied to add a code. Codes are constants, so that soon stops.
	problems atomic.Pointer[map[readgate.Code]*atomic.Int64]
	_        cpu.CacheLinePad
}

func (c *counters) init() {
	for i := range c.byKind {
		// Alerts rest on these, and cannot see the first rise of a counter that was absent.
		c.byKind[i].problems.Store(&map[readgate.Code]*atomic.Int64{
			readgate.Unavailable: {}, readgate.Overloaded: {}, readgate.SessionPruned: {},
		})
	}
}

func (c *counters) count(e *httpapi.Event) {
	k := &c.byKind[len(kinds)-1]
	if i := slices.Index(kinds[:], e.Kind); i >= 0 {
		k = &c.byKind[i]
	}
	if e.Code == "" {
		k.ok.Add(1)
	} else {
		k.problem(e.Code).Add(1)
	}
	k.waitMicros.Add(e.Duration.Microseconds())
	k.sentBytes.Add(int64(e.SentBytes))
	if e.ReceivedBytes > 0 {
		k.receivedBytes.Add(int64(e.ReceivedBytes))
	}
	k.waits[bucketOf(e.Duration)].Add(1)
	if e.Outcome.Replayed {
		c.replays.Add(1)
	} else if e.Outcome.Verdict != 0 {
		c.verdicts[e.Outcome.Verdict].Add(1)
	}
}

func (k *kindCounters) problem(code readgate.Code) *atomic.Int64 {
	for {
		known := k.problems.Load()
		if n := (*known)[code]; n != nil {
			return n
		}
		more := maps.Clone(*known)
		more[code] = new(atomic.Int64)
		k.problems.CompareAndSwap(known, &more)
	}
}

// Totals is what a node has answered since it started.
type Totals struct {
	Kinds    map[httpapi.Kind]*Requests
	Verdicts map[readgate.Code]int64 // "accepted" and the codes of rejections; no replays
	Replays  int64
}

// Requests is the total of one kind of request.
type Requests struct {
	Codes                    map[readgate.Code]int64
	Waits                    Waits
	WaitedSeconds            float64
	ReceivedBytes, SentBytes int64
}

// Totals reads the counters one by one, so they may disagree by the requests
// that end meanwhile.
func (m *Monitor) Totals() Totals {
	c := &m.counters
	t := Totals{Kinds: map[httpapi.Kind]*Requests{}, Verdicts: map[readgate.Code]int64{}, Replays: c.replays.Load()}
	for i, kind := range kinds {
		t.Kinds[kind] = c.byKind[i].load()
	}
	for verdict := readgate.Accepted; int(verdict) < len(verdictNames); verdict++ {
		t.Verdicts[verdictNames[verdict]] = c.verdicts[verdict].Load()
	}
	return t
}

func (k *kindCounters) load() *Requests {
	r := &Requests{
		Codes:         map[readgate.Code]int64{OK: k.ok.Load()},
		WaitedSeconds: float64(k.waitMicros.Load()) / 1e6, ReceivedBytes: k.receivedBytes.Load(), SentBytes: k.sentBytes.Load(),
	}
	for code, n := range *k.problems.Load() {
		r.Codes[code] = n.Load()
	}
	for i := range k.waits {
		r.Waits[i] = k.waits[i].Load()
	}
	return r
}
