package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

// quietMonitor does not run, so that a test decides when it checks.
func quietMonitor(t testing.TB) *Monitor {
	return New(nodetest.Start(t, nodetest.Options{}).Nodes[0], slog.New(slog.DiscardHandler))
}

func read(wait time.Duration) *edge.Event {
	return &edge.Event{Kind: edge.KindRead, Duration: wait, Session: "reader", SentBytes: 15_000}
}

func accept(session string) *edge.Event {
	return &edge.Event{
		Kind: edge.KindCommit, Duration: 5 * time.Millisecond, Session: session, ReceivedBytes: 15_000, SentBytes: 20,
		Outcome: readgate.Outcome{Verdict: readgate.Accepted},
	}
}

func stale(session string, version readgate.Shown, carried bool) *edge.Event {
	r := readgate.ShownRead{Subject: readgate.Subject{Name: "plan"}, Version: version, Current: version + 1, Carried: carried}
	return &edge.Event{
		Kind: edge.KindCommit, Code: api.StaleRead, Began: time.Now(), Session: session,
		Outcome: readgate.Outcome{Verdict: readgate.StaleRead, Stale: []readgate.ShownRead{r}},
	}
}

func (m *Monitor) observeTimes(n int, e *edge.Event) {
	for range n {
		m.Observe(e)
	}
}

func TestReadsAndAcceptsNeitherAllocateNorLock(t *testing.T) {
	synctest.Test(t, neitherAllocateNorLock) // where the node stands still, and so allocates nothing either
}

func neitherAllocateNorLock(t *testing.T) {
	m := quietMonitor(t)
	m.Observe(stale("in a streak", 1, true))
	m.readers.setLimit(1) // so that every read is picked
	for _, mu := range []*sync.Mutex{&m.troubles.mu, &m.rejections.mu, &m.timeline.mu} {
		mu.Lock()
		defer mu.Unlock()
	}
	absent := &edge.Event{Kind: edge.KindRead, Code: api.NotFound}
	for _, e := range []*edge.Event{read(time.Millisecond), absent, accept("in none"), accept("in a streak")} {
		equal(t, "allocations", testing.AllocsPerRun(100, func() { m.Observe(e) }), 0)
	}
}

func TestNoCountIsLostWhileCodesAreAdded(t *testing.T) {
	const observers, codes = 8, 50
	m := quietMonitor(t)
	var observing sync.WaitGroup
	for range observers {
		observing.Go(func() {
			for i := range codes {
				m.Observe(&edge.Event{Kind: "unheard of", Code: readgate.Code(fmt.Sprint(i))})
			}
		})
	}
	observing.Wait()
	other := m.Totals().Kinds[edge.KindOther]
	for i := range codes {
		equal(t, "count", other.Codes[readgate.Code(fmt.Sprint(i))], observers)
	}
}

func TestQuantilesAreWithinABucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var waits Waits
	equal(t, "quantile of nothing", waits.quantileMillis(0.5, 0), 0)
	millis := make([]float64, 10_000)
	for i := range millis {
		millis[i] = 4 * math.Exp(random.NormFloat64())
		waits[bucketOf(time.Duration(millis[i]*1e6))]++
	}
	slices.Sort(millis)
	for _, q := range []float64{0.5, 0.99} {
		if got, want := waits.quantileMillis(q, 0), millis[int(q*float64(len(millis)))]; got > want*1.28 || got < want/1.28 {
			t.Errorf("quantile %v is %v ms, want about %v", q, got, want)
		}
	}
	waits = Waits{}
	waits[0]++
	waits[bucketOf(time.Hour)]++
	equal(t, "quantile past the last bound", waits.quantileMillis(0.99, 0), 1e6)
}

func TestBucketsAreThoseOfABinarySearch(t *testing.T) {
	for _, bound := range append(waitBounds[:], 1, 20, math.MaxInt64/2000) {
		for micros := bound - 1; micros <= bound+1; micros++ {
			want, _ := slices.BinarySearch(waitBounds[:], micros)
			equal(t, fmt.Sprint("the bucket of ", micros), bucketOf(time.Duration(micros)*time.Microsecond), want)
		}
	}
}

func TestWhenASessionKeepsFailing(t *testing.T) {
	// Each letter is an answer to the session: s rejects it for the same read as
	// before and n for a new one; u is a 503, a accepts and r resets.
	for script, want := range map[string]int{
		"ss": 0, "sss": 1, "ssass": 0, "uuuuuuuuuuuu": 0, "susus": 1,
		"sssa": 0, "sssr": 0, "sssn": 1, "sssasss": 1,
		"nnnnnnnnn": 0, "nnnnnnnnnn": 1, "nnnnnannnnn": 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			m, version := quietMonitor(t), readgate.Position(1)
			for _, letter := range script {
				if letter == 'n' {
					version++
				}
				e := stale("agent", version.Made(), true)
				switch letter {
				case 'u':
					e = &edge.Event{Kind: edge.KindCommit, Session: "agent", Code: readgate.Unavailable}
				case 'a':
					e = accept("agent")
				case 'r':
					e = &edge.Event{Kind: edge.KindReset, Session: "agent"}
				}
				m.Observe(e)
				m.Observe(accept("another"))
				m.check(t.Context())
			}
			equal(t, "listed after "+script, len(m.troubles.list(Filter{})), want)
		})
	}
}

func TestARejectionIsFoundAMinuteLaterUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := quietMonitor(t), time.Now()
		wide := stale("the-one", 1, false)
		wide.Outcome.Stale = slices.Repeat(wide.Outcome.Stale, 1000)
		m.Observe(wide)
		load := func(seconds int) {
			for range seconds {
				other := stale("agents.4152.ggtoeyhjkf.72", 1e9, false)
				other.Outcome.Stale[0].Name, other.Outcome.Stale[0].By = "swarm/docs/5/5670.md", "agents.3000.ggtoeyhjkf.76"
				m.observeTimes(2000, other)
				time.Sleep(time.Second)
			}
		}
		load(60)
		for _, filter := range []Filter{{Session: "the-one"}, {Text: "e-o"}, {Text: "plan"}} {
			found := Survey(t.Context(), m.node, 0, filter).Findings
			if len(found.Rejections) != 1 {
				t.Fatalf("%+v finds %+v", filter, found)
			}
			r := found.Rejections[0]
			equal(t, "causes and the rest", [2]int{len(r.Causes), r.More}, [2]int{maxCauses, 1000 - maxCauses})
			equal(t, "whether all since the start are kept", found.Since.Equal(began), true)
		}
		equal(t, "rows for part of a name", len(Survey(t.Context(), m.node, 0, Filter{Session: "the"}).Rejections), 0)

		load(30)
		found := Survey(t.Context(), m.node, 0, Filter{Session: "the-one"})
		equal(t, "chunks, and rows once they are full", [2]int{len(m.rejections.chunks), len(found.Rejections)}, [2]int{maxChunks, 0})
		equal(t, "whether it says that older ones are gone", found.Since.After(began), true)
	})
}

func TestTheConditionFollowsWhatAgentsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{Nodes: 3})
		after := func(d time.Duration) Condition {
			time.Sleep(d)
			return Survey(t.Context(), w.Nodes[0], 0, Filter{}).Condition
		}
		equal(t, "at first", after(time.Second), Condition{Fine, "Healthy"})
		w.monitors[1].observeTimes(5, &edge.Event{Kind: edge.KindRead, Code: readgate.Overloaded})
		equal(t, "while all fail", after(10*time.Second), Condition{Down, "5 of 5 requests got 429 or 503 in the last 30 s"})
		w.monitors[2].observeTimes(95, read(time.Millisecond))
		equal(t, "once they succeed", after(2*time.Second), Condition{Impaired, "5 of 100 requests got 429 or 503 in the last 30 s"})
		equal(t, "later", after(healthSeconds*time.Second), Condition{Fine, "Healthy"})
	})
}

func TestALongWaitIsShownAsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{})
		p99 := func(events ...*edge.Event) float64 {
			for _, e := range events {
				w.monitors[0].Observe(e)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			return Survey(t.Context(), w.Nodes[0], 1, Filter{}).Seconds[0].ReadP99Millis
		}
		equal(t, "a lone wait", p99(read(10_050*time.Millisecond)), 10_050)
		equal(t, "the longer of two, to a second", math.Round(p99(read(time.Millisecond), read(10*time.Second))/1000), 10)
	})
}

func TestAPauseLeavesEmptySeconds(t *testing.T) {
	var line timeline
	line.advance(sample{Rates: Rates{Reads: 5}}, time.Unix(1, 0))
	line.advance(sample{Rates: Rates{Reads: 7}}, time.Unix(4, 0))
	var reads []int64
	seconds, _ := line.latest(10)
	for _, s := range seconds {
		reads = append(reads, s.Reads)
	}
	equal(t, "reads", fmt.Sprint(reads), "[0 0 2 5]")
	line.advance(sample{}, time.Unix(1004, 0))
	seconds, _ = line.latest(math.MaxInt)
	equal(t, "seconds kept", len(seconds), TimelineSeconds)
}

// A report has no time of day, so a node's clock shows only in where its seconds end.
func TestABurstStaysInItsSecondWhateverTheNodesClocks(t *testing.T) {
	burst, now := sample{Rates: Rates{Reads: 100}}, time.Unix(1000, 100e6)
	var got []string
	for _, s := range mergeSeconds([]*report{
		{received: now, AgeMillis: 100, Seconds: []sample{{}, {}, burst, {}}},
		{received: now, AgeMillis: 1100, Seconds: []sample{{}, burst, {}}},                               // is late with a second
		{received: now, AgeMillis: 700, Seconds: []sample{{}, burst, {}}},                                // has another clock
		{received: now.Add(950 * time.Millisecond), AgeMillis: 50, Seconds: []sample{{}, {}, {}, burst}}, // is new, and slow to answer
	}, 4) {
		got = append(got, fmt.Sprint(s.Unix, s.Reads, s.Partial))
	}
	equal(t, "seconds", fmt.Sprintf("%q", got), `["998 0 false" "997 400 false" "996 0 true"]`)
}

func TestSurveyCoversTheNodesThatAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for i, n := range c.Nodes {
			m := New(n, slog.New(slog.DiscardHandler))
			m.observeTimes(100, read(time.Duration(math.Pow10(i))*time.Millisecond))
			m.observeTimes(i, accept("writer"))
			m.observeTimes(3, stale("roamer", 1, true))
			m.Observe(&edge.Event{Kind: edge.KindList, Code: readgate.Unavailable})
			m.Observe(&edge.Event{Kind: edge.KindPublic, Code: readgate.Unavailable})
			go m.Run(ctx)
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()

		o := Survey(ctx, c.Nodes[0], 10, Filter{})
		equal(t, "the last second", o.Seconds[0].Rates, Rates{})
		busy := o.Seconds[1]
		equal(t, "the one before", busy.Rates, Rates{Reads: 300, Accepted: 3, Rejected: 9, Failed: 3, Answered: 315})
		equal(t, "its median and p99", [2]float64{math.Round(busy.ReadP50Millis), math.Round(busy.ReadP99Millis)}, [2]float64{9, 99})
		equal(t, "rejections", len(o.Rejections), 9)
		equal(t, "troubles", fmt.Sprintln(o.TroubleCount, len(o.Troubles), o.Troubles[0].Count), "1 1 9\n")
		equal(t, "health", o.Partitions[0].Health, Whole)

		for _, step := range []struct {
			crash  int
			health Health
		}{{2, Degraded}, {1, NoMajority}} {
			c.Crash(step.crash)
			o = Survey(ctx, c.Nodes[0], 10, Filter{})
			equal(t, "health", o.Partitions[0].Health, step.health)
			equal(t, "who is up", [2]bool{o.Nodes[0].Up, o.Nodes[step.crash].Up}, [2]bool{true, false})
			equal(t, "rejections", len(o.Rejections), 3*step.crash)
			equal(t, "nodes said to be missing", len(o.Silent), 3-step.crash)
		}
	})
}

// peakMix returns events in the proportions of the peak, with waits of a few milliseconds.
func peakMix() []*edge.Event {
	events := make([]*edge.Event, 1024)
	for i := range events {
		events[i] = read(0)
		if i%8 == 0 {
			events[i] = accept(fmt.Sprint("agent-", i))
		}
		events[i].Duration = time.Duration(4e6 * math.Exp(rand.NormFloat64()/2))
	}
	return events
}

func BenchmarkObserve(b *testing.B) {
	m, events := quietMonitor(b), peakMix()
	for i := range 500 {
		m.Observe(stale(fmt.Sprint("agent-", i), 1, true))
	}
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for i := rand.N(len(events)); pb.Next(); i++ {
			m.Observe(events[i%len(events)])
		}
	})
}
