package turns

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Steps may be lost, repeated or reordered, so any sequence of them must leave the lines
// and the counts right, every request answered once and in time, and nothing behind.
func FuzzQueues(f *testing.F) {
	for seed := range byte(24) {
		steps := make([]byte, 4000)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(steps)
		f.Add(seed, steps)
	}
	f.Fuzz(func(t *testing.T, kind byte, steps []byte) {
		a := &audit{script: newScript(t), sessions: []byte{3, 12, 32}[kind%3], patient: kind&4 != 0, vast: kind&8 != 0}
		for step := range slices.Chunk(steps[:len(steps)/4*4], 4) {
			a.step([4]byte(step))
		}
		for _, after := range []time.Duration{2 * time.Minute, time.Hour, time.Hour, time.Hour, 100 * time.Hour} {
			a.review(after)
		}
		if len(a.hot) > 0 || !a.Idle() || len(a.present)+len(a.absent)+len(a.live)+len(a.pressing) > 0 {
			t.Errorf("left over: %+v", a.Queues)
		}
	})
}

// An audit is a script that checks the queues after each step.
type audit struct {
	*script
	sessions byte
	patient  bool // some of its clients are
	vast     bool // censuses are as far apart as among many thousands of waiters
	ids      uint64
	open     []*call // the requests that the queues have not answered
}

type call struct {
	Request
	began  time.Time
	answer *Answer
}

func someShards(bits byte) (names []string) {
	for i, name := range []string{"a", "b", "c"} {
		if bits>>i&1 != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (a *audit) step(b [4]byte) {
	a.ids++
	r := Request{
		Step:    []Step{Reading, Reading, Reading, Reading, Reading, Reading, Lost, Lost, Lost, Lost, Lost, Committing, Committing, Won, Failed, Left}[b[0]%16],
		Session: fmt.Sprint(b[1] % a.sessions), Writes: someShards(b[2]), Reads: someShards(b[2] >> 3), ID: a.ids,
		Timeout: []time.Duration{0, time.Second, time.Second, time.Minute}[b[2]>>6], Light: b[3]&1 != 0,
	}
	if a.patient && b[3]&2 != 0 {
		r.Extra, r.Token, r.Thought = 30*time.Second, []string{"", "token"}[b[3]&1], time.Duration(b[3]>>6)*time.Second
	}
	switch {
	case r.Step == Left && len(a.open) > 0:
		c := a.open[int(b[1])%len(a.open)]
		r = Request{Step: Left, Session: c.Session, ID: c.ID}
	case r.Extra > 0 && b[3]&12 == 0: // an earlier keeper was holding it
		r.Resumed, r.Waited = true, time.Duration(b[3]>>4)*time.Second
		r.Ticket = Ticket{Place: uint64(b[1] >> 3), Writes: r.Writes, Pace: r.Thought, Passed: int(b[3] >> 4)}
	}
	if c := a.handle(r); c.answer != nil && c.answer.Pending && b[3]>>4 != 0 {
		r.Resumed, r.Ticket = true, c.answer.Ticket
		a.handle(r)
	}
	if b[0] >= 224 {
		a.review([]time.Duration{reviewEvery, reviewEvery, reviewEvery, reviewEvery, reviewEvery, reviewEvery, time.Second, 20 * time.Second}[b[1]>>5])
	}
}

func (a *audit) handle(r Request) *call {
	c := &call{Request: r, began: a.now.Add(-r.Waited)}
	a.open = append(a.open, c)
	a.Handle(a.now, r, func(answer Answer) {
		a.must(c.answer == nil, "answered twice", c)
		c.answer = &answer
	})
	a.check()
	for _, held := range a.open {
		a.must(r.Step != Left || held.ID != r.ID, "held after its client has left", held)
	}
	return c
}

func (a *audit) review(after time.Duration) {
	a.now = a.now.Add(after)
	census := !a.now.Before(a.nextCensus)
	if a.hot = a.Review(a.now); a.vast && census {
		a.nextCensus = a.now.Add(maxWaiters * censusGap)
		a.wakeAll()
		a.dispatch(a.now)
	}
	a.check()
	for _, c := range a.open {
		a.must(a.now.Before(c.began.Add(c.Timeout+c.Extra)), "held for too long", c)
	}
	a.Describe(a.now, a.hot)
}

func (a *audit) must(ok bool, fault string, of any) {
	if !ok {
		a.Fatalf("after %d steps, %s: %+v", a.ids, fault, of)
	}
}

// check works out from the waiters and the holds what each shard should have.
func (a *audit) check() {
	want := map[*shard]*shard{}
	for _, s := range a.shards {
		want[s] = new(shard)
	}
	at := func(s *shard) *shard {
		a.must(want[s] != nil, "a forgotten shard is in use", s)
		return want[s]
	}
	holds := slices.Clone(a.commits)
	for _, w := range a.waiters {
		holds = append(holds, w.holds...)
		a.must(!w.gone && w.listed == slices.Contains(a.present, w), "wrongly listed", w)
		a.must(w.listed || w.phase != holding && len(w.holds) == 0, "absent with a turn or a hold", w)
		a.must(w.listed || slices.Contains(a.absent, absence{w, w.seen}), "never to be forgotten", w)
		for _, s := range w.claims() {
			at(s).claims++
		}
		for _, s := range w.guards {
			at(s).guards++
		}
		for _, s := range w.writes {
			if w.phase == holding {
				at(s).writers = append(at(s).writers, w)
			}
		}
	}
	slices.SortFunc(holds, (*hold).compare)
	for _, h := range holds {
		a.must(h.answer != nil && h.pressing == slices.Contains(a.pressing, h), "answered, or wrongly pressing", h)
		a.must(h.Extra == 0 || h.Resumed, "held without a Pending answer", h)
		a.must(h.waiter == nil || h.waiter.phase == rejected && slices.Equal(h.writes, h.waiter.writes), "held during its attempt, or in the wrong lines", h)
		for _, s := range h.writes {
			if h.lineAt(at(s)).add(h); h.waiter == nil {
				at(s).claims++
			}
		}
		for _, s := range h.wants {
			at(s).wanting.add(h)
		}
	}
	for s, w := range want {
		a.must(slices.Equal(s.commits, w.commits) && slices.Equal(s.held, w.held) && slices.Equal(s.wanting, w.wanting), "wrong lines", s)
		a.must(s.claims == w.claims && s.guards == w.guards && len(s.writers) == len(w.writers), "wrong counts", s)
		a.must(s.live == slices.Contains(a.live, s) && (s.live || s.claims > 0), "wrongly live", s)
		alone := slices.ContainsFunc(s.writers, func(w *waiter) bool { return !w.shared })
		a.must((!alone || len(s.writers) == 1) && (len(s.writers) == 0 || s.guards == 0), "turns that exclude each other", s)
		a.must(!s.filling && (s.awaited == nil || !s.awaited.gone) && (s.nextGuarded == nil || !s.nextGuarded.gone), "kept for nobody", s)
	}
	a.open = slices.DeleteFunc(a.open, func(c *call) bool { return c.answer != nil })
	a.must(a.held == len(holds) && a.held == len(a.open) && len(a.woken)+len(a.released) == 0, "wrong count of holds", a.Queues)
	a.must(slices.IsSortedFunc(a.present, func(v, w *waiter) int { return int(v.place) - int(w.place) }), "out of order", a.present)
}
