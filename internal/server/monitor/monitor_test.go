package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func quietMonitor() *Monitor { return newMonitor(slog.New(slog.DiscardHandler)) }

func read(wait time.Duration) *httpapi.Event {
	return &httpapi.Event{Kind: httpapi.KindRead, Duration: wait, Session: "reader", SentBytes: 15_000}
}

func accept(session string) *httpapi.Event {
	return &httpapi.Event{
		Kind: httpapi.KindCommit, Duration: 5 * time.Millisecond, Session: session, ReceivedBytes: 15_000, SentBytes: 20,
		Outcome: readgate.Outcome{Verdict: readgate.Accepted},
	}
}

func stale(session string, version readgate.Position, carried bool) *httpapi.Event {
	r := readgate.Read{Subject: readgate.Subject{Name: "plan"}, Version: version, Carried: carried}
	return &httpapi.Event{
		Kind: httpapi.KindCommit, Code: api.StaleRead, Began: time.Now(), Session: session,
		Outcome: readgate.Outcome{Verdict: readgate.StaleRead, Stale: []readgate.Stale{{Read: r, Current: version + 1}}},
	}
}

func (m *Monitor) observeTimes(n int, e *httpapi.Event) {
	for range n {
		m.Observe(e)
	}
}

func TestReadsAndAcceptsNeitherAllocateNorLock(t *testing.T) {
	m := quietMonitor()
	m.Observe(stale("in a streak", 1, true))
	for _, mu := range []*sync.Mutex{&m.streaks.mu, &m.rejections.mu, &m.timeline.mu} {
		mu.Lock()
		defer mu.Unlock()
	}
	absent := &httpapi.Event{Kind: httpapi.KindRead, Code: api.NotFound}
	for _, e := range []*httpapi.Event{read(time.Millisecond), absent, accept("in none"), accept("in a streak")} {
		equal(t, "allocations", testing.AllocsPerRun(100, func() { m.Observe(e) }), 0)
	}
}

func TestNoCountIsLostWhileCodesAreAdded(t *testing.T) {
	const observers, codes = 8, 50
	m := quietMonitor()
	var observing sync.WaitGroup
	for range observers {
		observing.Go(func() {
			for i := range codes {
				m.Observe(&httpapi.Event{Kind: "unheard of", Code: readgate.Code(fmt.Sprint(i))})
			}
		})
	}
	observing.Wait()
	other := m.Totals().Kinds[httpapi.KindOther]
	for i := range codes {
		equal(t, "count", other.Codes[readgate.Code(fmt.Sprint(i))], observers)
	}
}

func TestQuantilesAreWithinABucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var waits Waits
	equal(t, "quantile of nothing", waits.quantileMillis(0.5), 0)
	millis := make([]float64, 10_000)
	for i := range millis {
		millis[i] = 4 * math.Exp(random.NormFloat64())
		waits[bucketOf(time.Duration(millis[i]*1e6))]++
	}
	slices.Sort(millis)
	for _, q := range []float64{0.5, 0.99} {
		if got, want := waits.quantileMillis(q), millis[int(q*float64(len(millis)))]; got > want*1.28 || got < want/1.28 {
			t.Errorf("quantile %v is %v ms, want about %v", q, got, want)
		}
	}
	waits = Waits{}
	waits[bucketOf(time.Hour)]++
	equal(t, "quantile past the last bound", waits.quantileMillis(0.5), 5000)
}

func TestWhichSessionsAreBlocked(t *testing.T) {
	// Each letter is an answer to the session: s rejects it for the same carried
	// read as before, n for a new carried read and f for a fresh read; p replays
	// a rejection, a accepts and r resets.
	for script, want := range map[string]int{
		"ss": 0, "sss": 1, "spp": 0, "ssass": 0, "ssfss": 0, "ffffffffffff": 0,
		"sssa": 0, "sssr": 0, "sssf": 0, "sssn": 1, "sssasss": 1,
		"nnnnnnnnn": 0, "nnnnnnnnnn": 1, "nnnnnannnnn": 0,
	} {
		m, version := quietMonitor(), readgate.Position(1)
		for _, letter := range script {
			if letter == 'n' {
				version++
			}
			e := stale("agent", version, letter != 'f')
			switch letter {
			case 'p':
				e.Outcome.Replayed = true
			case 'a':
				e = accept("agent")
			case 'r':
				e = &httpapi.Event{Kind: httpapi.KindReset, Session: "agent"}
			}
			m.Observe(e)
			m.Observe(accept("another"))
		}
		blocked, _ := m.BlockedSessions()
		equal(t, "blocked after "+script, blocked, want)
	}
}

func TestOperatorIsToldTheRemediesButNotOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		m := newMonitor(slog.New(slog.NewTextHandler(&log, nil)))
		m.observeTimes(100, stale("ann", 1, true))
		m.observeTimes(100, stale("bob", 1, true))
		equal(t, "lines", strings.Count(log.String(), "\n"), 1)
		time.Sleep(warnEvery)
		m.observeTimes(100, stale("bob", 1, true))
		equal(t, "lines", strings.Count(log.String(), "\n"), 2)
		for _, part := range []string{"session=ann", "session=bob", "read=plan", "blocked_sessions=2", "name of its own", "--read-scope commit"} {
			equal(t, "whether the log has "+part, strings.Contains(log.String(), part), true)
		}
	})
}

func TestMemoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := quietMonitor()
		go m.Run(t.Context())
		for i := range maxStreaks + 100 {
			m.observeTimes(blockedBySameRead, stale(fmt.Sprint(i), 1, true))
		}
		blocked, _ := m.BlockedSessions()
		equal(t, "blocked", blocked, maxStreaks)

		wide := stale("wide", 1, false)
		wide.Outcome.Stale = slices.Repeat(wide.Outcome.Stale, 1000)
		m.Observe(wide)
		kept := m.rejections.latest()
		equal(t, "rejections, causes and the rest", [3]int{len(kept), len(kept[0].Causes), kept[0].More}, [3]int{maxRows, maxCauses, 1000 - maxCauses})

		time.Sleep(forgetAfter + time.Minute)
		equal(t, "seconds", len(m.timeline.latest(math.MaxInt)), TimelineSeconds)
		m.observeTimes(blockedBySameRead, stale("late", 1, true))
		blocked, ever := m.BlockedSessions()
		equal(t, "blocked once the others went quiet", blocked, 1)
		equal(t, "ever blocked", ever, maxStreaks+1)
	})
}

func TestAPauseLeavesEmptySeconds(t *testing.T) {
	var line timeline
	line.advance(sample{Rates: Rates{Reads: 5}}, 1)
	line.advance(sample{Rates: Rates{Reads: 7}}, 3)
	var reads []int64
	for _, s := range line.latest(10) {
		reads = append(reads, s.Reads)
	}
	equal(t, "reads", fmt.Sprint(reads), "[2 0 0 5]")
}

func TestSurveyCoversTheNodesThatAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var monitors []*Monitor
		for i, n := range c.Nodes {
			m := New(n, slog.New(slog.DiscardHandler))
			monitors = append(monitors, m)
			m.observeTimes(100, read(time.Duration(math.Pow10(i))*time.Millisecond))
			m.observeTimes(i, accept("writer"))
			m.observeTimes(3, stale("roamer", 1, true))
			m.Observe(&httpapi.Event{Kind: httpapi.KindList, Code: readgate.Unavailable})
			m.Observe(&httpapi.Event{Kind: httpapi.KindPublic, Code: readgate.Unavailable})
			go m.Run(ctx)
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()

		o := monitors[0].Survey(ctx, 10)
		equal(t, "the last second", o.Seconds[0].Rates, Rates{})
		busy := o.Seconds[1]
		equal(t, "the one before", busy.Rates, Rates{Reads: 300, Accepted: 3, Rejected: 9, Failed: 3})
		equal(t, "its median and p99", [2]float64{math.Round(busy.ReadP50Millis), math.Round(busy.ReadP99Millis)}, [2]float64{9, 99})
		equal(t, "rejections", len(o.Rejections), 9)
		equal(t, "blocked", fmt.Sprintln(o.BlockedCount, len(o.Blocked), o.Blocked[0].Rejections), "1 1 9\n")
		equal(t, "health", o.Partitions[0].Health, Whole)

		for _, step := range []struct {
			crash  int
			health Health
		}{{2, Degraded}, {1, NoMajority}} {
			c.Crash(step.crash)
			o = monitors[0].Survey(ctx, 10)
			equal(t, "health", o.Partitions[0].Health, step.health)
			equal(t, "who is up", [2]bool{o.Nodes[0].Up, o.Nodes[step.crash].Up}, [2]bool{true, false})
			equal(t, "rejections", len(o.Rejections), 3*step.crash)
		}
	})
}

// peakMix returns events in the proportions of the peak, with waits of a few milliseconds.
func peakMix() []*httpapi.Event {
	events := make([]*httpapi.Event, 1024)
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
	m, events := quietMonitor(), peakMix()
	for i := range 500 {
		m.Observe(stale(fmt.Sprint("agent-", i), 1, true))
	}
	b.RunParallel(func(pb *testing.PB) {
		for i := rand.N(len(events)); pb.Next(); i++ {
			m.Observe(events[i%len(events)])
		}
	})
}
