package monitor

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"readgate"
	"readgate/internal/server/edge"
)

// OK stands as the code of an answer that is no problem.
const OK readgate.Code = "ok"

// kinds has the most frequent first. The last also stands for any that is missing.
var kinds = [...]edge.Kind{
	edge.KindRead, edge.KindCommit, edge.KindList, edge.KindDiff, edge.KindSession,
	edge.KindChanges, edge.KindReset, edge.KindCalls, edge.KindPublic, edge.KindAdmin, edge.KindOther,
}

func indexOf(kind edge.Kind) int {
	// Comparing with a constant takes no call.
	switch kind {
	case edge.KindRead:
		return 0
	case edge.KindCommit:
		return 1
	default:
		if i := slices.Index(kinds[:], kind); i >= 0 {
			return i
		}
		return len(kinds) - 1
	}
}

// counters come in stripes, because most of what a count costs is taking a cache
// line from another core. The pool only steers each core to a stripe of its own:
// the counts are atomic, so they are right even when two cores share one.
type counters struct {
	stripes []stripe
	mine    sync.Pool // of *stripe
	// byCode is not striped, so that only the first answer with a code allocates, on whichever core.
	byCode [len(kinds)]codeCounters
}

type stripe struct {
	byKind   [len(kinds)]kindCounters
	verdicts [readgate.NothingToTake + 1]atomic.Int64
	observed [readgate.ReadsLost + 1]atomic.Int64 // by Outcome.Observed
	replays  atomic.Int64
	_        cpu.CacheLinePad
}

type kindCounters struct {
	waitMicros, receivedBytes, sentBytes, refused atomic.Int64
	// Answers that are no problem have no count of their own, which saves each of them
	// an atomic operation: they are the sum of okWaits.
	okWaits, problemWaits [waitBuckets]atomic.Int64
}

type codeCounters struct {
	// problems is copied to add a code. Codes are constants, so that soon stops.
	problems atomic.Pointer[map[readgate.Code]*atomic.Int64]
}

func (c *counters) init() {
	c.stripes = make([]stripe, runtime.GOMAXPROCS(0))
	var next atomic.Uint64
	c.mine.New = func() any { return &c.stripes[next.Add(1)%uint64(len(c.stripes))] }
	for kind := range kinds {
		c.byCode[kind].problems.Store(&map[readgate.Code]*atomic.Int64{})
	}
}

func (c *counters) count(e *edge.Event) {
	s := c.mine.Get().(*stripe)
	s.count(e)
	c.mine.Put(s)
	if e.Code != "" {
		c.byCode[indexOf(e.Kind)].problem(e.Code).Add(1)
	}
}

func (s *stripe) count(e *edge.Event) {
	k, wait := &s.byKind[indexOf(e.Kind)], e.InSocket+e.Duration
	if e.Code == "" {
		k.okWaits[bucketOf(wait)].Add(1)
	} else {
		k.problemWaits[bucketOf(wait)].Add(1)
		if refused(e) {
			k.refused.Add(1)
		}
	}
	k.waitMicros.Add(wait.Microseconds())
	k.sentBytes.Add(int64(e.SentBytes))
	if e.ReceivedBytes > 0 {
		k.receivedBytes.Add(int64(e.ReceivedBytes))
	}
	if e.Outcome.Replayed {
		s.replays.Add(1)
	} else if e.Outcome.Verdict != 0 {
		s.verdicts[e.Outcome.Verdict].Add(1)
		if e.Outcome.Observed != 0 {
			s.observed[e.Outcome.Observed].Add(1)
		}
	}
}

func (k *codeCounters) problem(code readgate.Code) *atomic.Int64 {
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
	Kinds    map[edge.Kind]*Requests
	Verdicts map[readgate.Code]int64 // "accepted" and the codes of rejections; no replays
	Observed map[readgate.Code]int64 // the accepts in observe mode, by what they would have been
	Replays  int64
}

// Requests is the total of one kind of request.
type Requests struct {
	Codes                    map[readgate.Code]int64
	Waits                    Waits
	WaitedMicros             int64
	Refused                  int64 // for a fault of their own, and with no verdict
	ReceivedBytes, SentBytes int64
}

// Totals reads the counters one by one, so they may disagree by the requests
// that end meanwhile.
func (m *Monitor) Totals() Totals {
	t := Totals{Kinds: map[edge.Kind]*Requests{}, Verdicts: map[readgate.Code]int64{}, Observed: map[readgate.Code]int64{}}
	for i, kind := range kinds {
		// Alerts rest on these, and cannot see the first rise of a counter that was absent.
		t.Kinds[kind] = &Requests{Codes: map[readgate.Code]int64{readgate.Unavailable: 0, readgate.Overloaded: 0, readgate.SessionPruned: 0}}
		for code, n := range *m.counters.byCode[i].problems.Load() {
			t.Kinds[kind].Codes[code] = n.Load()
		}
	}
	for i := range m.counters.stripes {
		m.counters.stripes[i].addTo(&t)
	}
	return t
}

func (s *stripe) addTo(t *Totals) {
	for i, kind := range kinds {
		s.byKind[i].addTo(t.Kinds[kind])
	}
	for _, verdict := range []readgate.Verdict{
		readgate.Accepted, readgate.StaleRead, readgate.UnreadTarget, readgate.NotYourTurn, readgate.OutOfBounds, readgate.NothingToTake,
	} {
		t.Verdicts[verdict.Code()] += s.verdicts[verdict].Load()
	}
	for _, verdict := range []readgate.Verdict{readgate.Accepted, readgate.StaleRead, readgate.UnreadTarget, readgate.ReadsLost} {
		t.Observed[verdict.Code()] += s.observed[verdict].Load()
	}
	t.Replays += s.replays.Load()
}

func (k *kindCounters) addTo(r *Requests) {
	for i := range waitBuckets {
		ok := k.okWaits[i].Load()
		r.Codes[OK] += ok
		r.Waits[i] += ok + k.problemWaits[i].Load()
	}
	r.WaitedMicros += k.waitMicros.Load()
	r.Refused += k.refused.Load()
	r.ReceivedBytes += k.receivedBytes.Load()
	r.SentBytes += k.sentBytes.Load()
}
