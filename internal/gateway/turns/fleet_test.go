package turns

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// A fleet is writers who drive queues in fake time, as gateways would for them.
type fleet struct {
	*Queues
	*rand.Rand
	now               time.Time
	millis            int
	later             map[int][]func()
	versions          map[string]int
	hot               map[string]bool
	think             time.Duration
	attempts, accepts int
}

func (f *fleet) after(d time.Duration, do func()) {
	at := f.millis + 1 + int(d.Milliseconds())
	f.later[at] = append(f.later[at], do)
}

func (f *fleet) run(d time.Duration) {
	for range d.Milliseconds() {
		f.millis, f.now = f.millis+1, f.now.Add(time.Millisecond)
		for _, do := range f.later[f.millis] {
			do()
		}
		if delete(f.later, f.millis); f.millis%int(reviewEvery.Milliseconds()) == 0 {
			clear(f.hot)
			for _, name := range f.Review(f.now) {
				f.hot[name] = true
			}
		}
	}
}

func (f *fleet) ask(r Request, shard string, then func(Answer)) {
	if !f.hot[shard] && r.Step != Lost {
		then(Answer{})
		return
	}
	f.Handle(f.now, r, func(a Answer) { f.after(0, func() { then(a) }) })
}

func (f *fleet) attempt(session string, writes []string) {
	f.ask(Request{Step: Reading, Session: session, Reads: writes[:1], Timeout: 2700 * time.Millisecond}, writes[0], func(Answer) {
		sum := func() (n int) {
			for _, name := range writes {
				n += f.versions[name]
			}
			return n
		}
		read, thought := sum(), f.think/2+time.Duration(f.Int64N(int64(f.think)))
		decide := func(a Answer) {
			again := func(Answer) { f.attempt(session, writes) }
			if f.attempts++; sum() != read || a.Reserved != nil {
				f.ask(Request{Step: Lost, Session: session, Writes: writes, Timeout: 3700 * time.Millisecond, Thought: thought}, writes[0], again)
				return
			}
			f.accepts++
			for _, name := range writes {
				f.versions[name]++
			}
			f.ask(Request{Step: Won, Session: session, Writes: writes}, writes[0], again)
		}
		f.after(thought, func() {
			if sum() != read {
				decide(Answer{})
			} else {
				f.ask(Request{Step: Committing, Session: session, Writes: writes, Timeout: 2 * time.Second}, writes[0], decide)
			}
		})
	})
}

// BenchmarkFleet reports the share of a core that the queues and their writers take.
func BenchmarkFleet(b *testing.B) {
	for _, c := range []struct {
		shards, writers, writes int
		think                   time.Duration
	}{
		{1, 300, 1, think}, {1, 10_000, 1, time.Second}, {500, 10_000, 1, time.Second},
		{1000, 20_000, 1, time.Second}, {1000, 20_000, 1, 30 * time.Second}, {1000, 20_000, 2, time.Second},
	} {
		b.Run(fmt.Sprintf("%d_shards/%d_writers/%d_each/%v", c.shards, c.writers, c.writes, c.think), func(b *testing.B) {
			f := &fleet{
				Queues: NewQueues(), Rand: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1e9, 0), think: c.think,
				later: map[int][]func(){}, versions: map[string]int{}, hot: map[string]bool{},
			}
			for i := range c.writers {
				writes := []string{fmt.Sprint("plans/", i%c.shards), fmt.Sprint("plans/", f.IntN(c.shards))}[:c.writes]
				f.after(time.Duration(f.Int64N(int64(5*c.think))), func() { f.attempt(fmt.Sprint("writer", i), writes) })
			}
			f.run(10*time.Second + 4*c.think)
			f.attempts, f.accepts = 0, 0
			for b.Loop() {
				f.run(time.Second)
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N), "cores")
			b.ReportMetric(float64(f.accepts)/float64(b.N), "accepts/s")
			b.ReportMetric(float64(f.attempts)/float64(f.accepts), "attempts/accept")
		})
	}
}
