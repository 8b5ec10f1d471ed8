package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/delivery"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// A watched cluster has a running monitor on each node, which observes the requests
// that are made through it.
type watched struct {
	*nodetest.Cluster
	t        *testing.T
	monitors []*Monitor
	grant    access.Grant
}

func watch(t *testing.T, options nodetest.Options) *watched {
	w := &watched{Cluster: nodetest.Start(t, options), t: t, grant: access.Grant{Admin: true}}
	for _, n := range w.Nodes {
		m := New(n, slog.New(slog.DiscardHandler))
		w.monitors = append(w.monitors, m)
		go m.Run(t.Context())
	}
	return w
}

func (w *watched) serve(node int, session string, e edge.Event, call func(context.Context, *api.Caller) *api.Problem) readgate.Code {
	c := &api.Caller{Gateway: w.Nodes[node].Gateway(), Grant: &w.grant, Session: session}
	e.Began = time.Now()
	if p := call(w.t.Context(), c); p != nil {
		e.Code = p.Code
	}
	if err := c.Delivery.Complete(context.Background(), c.Gateway, delivery.Whole, delivery.Taken); err != nil {
		panic(err)
	}
	e.Session, e.Outcome, e.Duration = session, c.Outcome, time.Since(e.Began)
	w.monitors[node].Observe(&e)
	return e.Code
}

func (w *watched) get(node int, session, shard string) (content string) {
	w.serve(node, session, edge.Event{Kind: edge.KindRead, Shard: shard}, func(ctx context.Context, c *api.Caller) *api.Problem {
		var round gateway.Round
		var reading gateway.Reading
		if p := c.BeginRead(ctx, &round, &reading, gateway.ReadRequest{Shard: shard}); p != nil {
			return p
		}
		round.Submit(ctx, false)
		doc, p := c.FinishRead(ctx, &reading)
		content = string(doc.Content)
		return p
	})
	return content
}

func (w *watched) commit(node int, session, key string, write readgate.Write) readgate.Code {
	return w.serve(node, session, edge.Event{Kind: edge.KindCommit, Shard: write.Shard}, func(ctx context.Context, c *api.Caller) *api.Problem {
		var round gateway.Round
		committing, p := c.BeginCommit(ctx, &round, key, []readgate.Write{write})
		if p == nil {
			round.Submit(ctx, false)
			_, p = c.FinishCommit(ctx, committing)
		}
		return p
	})
}

func (w *watched) put(node int, session, shard, content string) readgate.Code {
	return w.commit(node, session, "", readgate.Write{Shard: shard, Content: []byte(content)})
}

// troubles returns what is listed once the monitors have had time to check.
func (w *watched) troubles() string {
	time.Sleep(2 * time.Second)
	var listed []string
	for _, t := range Survey(w.t.Context(), w.Nodes[0], 0, Filter{}).Troubles {
		equal(w.t, "whether there is a remedy for "+string(t.Reason), t.Remedy != "", true)
		listed = append(listed, fmt.Sprint(t.Session, " ", t.Reason, " ", t.Count))
	}
	return strings.Join(listed, ", ")
}

func TestEverySessionThatKeepsFailingIsListed(t *testing.T) {
	for want, attempt := range map[string]func(w *watched){
		"bob blind_retry 15":  func(w *watched) { w.put(1, "bob", "plan", "fly") },
		"bob replayed_key 15": func(w *watched) { w.commit(1, "bob", "k", readgate.Write{Shard: "plan"}) },
		"bob blind_retry 30": func(w *watched) {
			key := fmt.Sprint(time.Now().UnixNano())
			w.commit(1, "bob", key, readgate.Write{Shard: "plan"})
			w.commit(1, "bob", key, readgate.Write{Shard: "plan"})
			time.Sleep(time.Millisecond)
		},
		"bob contention 15": func(w *watched) {
			w.put(1, "bob", "plan", "fly")
			w.get(1, "bob", "budget")
			w.put(0, "ann", "budget", "less")
		},
		"cat carried_read 15":  func(w *watched) { w.put(1, "cat", "plan", "fly") },
		"dan unread_target 15": func(w *watched) { w.put(1, "dan", "budget", "mine") },
		"eve pruned 15":        func(w *watched) { w.put(1, "eve", "plan", "fly") },
		"ann refused 15": func(w *watched) {
			w.commit(1, "ann", "", readgate.Write{Shard: "budget", Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "absent"}}})
		},
	} {
		t.Run(want, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := watch(t, nodetest.Options{Nodes: 3, MaxReads: 8})
				w.put(0, "ann", "budget", "900")
				w.get(1, "bob", "budget")
				w.get(1, "cat", "budget")
				w.put(1, "cat", "first task", "")
				for i := range 9 {
					w.get(1, "eve", fmt.Sprint(i))
				}
				w.put(0, "ann", "budget", "300")
				for range 15 {
					attempt(w)
				}
				equal(t, "troubles", w.troubles(), want)
				w.monitors[1].troubles.sweep(time.Now().Add(forgetAfter), 0)
				equal(t, "troubles once it has gone quiet", w.troubles(), "")
			})
		})
	}
}

func TestRecoveryThroughAnotherNodeEndsTheListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{Nodes: 3})
		w.put(0, "ann", "budget", "900")
		fail := func(times int) {
			w.get(1, "bob", "budget")
			w.put(0, "ann", "budget", "less")
			for range times {
				equal(t, "answer", w.put(1, "bob", "plan", "fly"), api.StaleRead)
			}
		}
		mend := func() {
			w.get(2, "bob", "budget")
			equal(t, "answer", w.put(2, "bob", "plan", "walk"), "")
		}
		fail(3)
		equal(t, "troubles", w.troubles(), "bob blind_retry 3")
		mend()
		equal(t, "troubles after an accept", w.troubles(), "")

		for range 2 * failingByAnyCause {
			fail(1)
			mend()
		}
		equal(t, "troubles when one node sees only the rejections", w.troubles(), "")
		_, ever := w.monitors[1].Troubled()
		equal(t, "times listed", fmt.Sprint(ever), "map[blind_retry:1]")

		fail(4)
		equal(t, "troubles", w.troubles(), "bob blind_retry 4")
		if _, err := w.Nodes[2].Gateway().Reset(t.Context(), gateway.ResetRequest{Session: "bob"}); err != nil {
			t.Fatal(err)
		}
		equal(t, "troubles after a reset", w.troubles(), "")
	})
}

func TestParallelCommitsThatFailTogetherAreNoRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watchThree(t)
		w.get(0, "bob", "counter")
		w.put(0, "owner", "counter", "1")
		var calls sync.WaitGroup
		for i := range 2 * failingByAnyCause {
			calls.Go(func() { equal(t, "answer", w.put(0, "bob", fmt.Sprint(i), ""), api.StaleRead) })
		}
		calls.Wait()
		equal(t, "troubles", w.troubles(), "")
	})
}

func TestASessionThatOnlyReadsIsListedBeforeItIsPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{Nodes: 3, MaxReads: 20})
		for i := range 14 {
			w.get(i%3, "reader", fmt.Sprint(i))
			w.get(i%3, "poller", "feed")
		}
		equal(t, "troubles", w.troubles(), "")
		w.get(0, "reader", "one more")
		equal(t, "troubles", w.troubles(), "reader near_read_limit 15")
		equal(t, "answer", w.put(0, "reader", "0", ""), "")
	})
}

func TestReadsArePickedAtTheIntendedRate(t *testing.T) {
	var r readers
	r.setLimit(10_000)
	// Some clocks count in steps of 10 or 100 ns.
	for _, step := range []time.Duration{1, 10, 100} {
		picked := 0
		for i := range time.Duration(10_000) {
			if r.picks(3*time.Millisecond + i*step) {
				picked++
			}
		}
		equal(t, fmt.Sprint("whether ", picked, " picks are about right"), picked > picksPerLimit/2 && picked < 2*picksPerLimit, true)
	}
}

func TestOperatorIsToldTheRemediesButNotOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		m := New(nodetest.Start(t, nodetest.Options{}).Nodes[0], slog.New(slog.NewTextHandler(&log, nil)))
		for _, session := range []string{"ann", "bob"} {
			m.observeTimes(100, stale(session, 1, true))
			m.check(t.Context())
		}
		equal(t, "lines", strings.Count(log.String(), "\n"), 1)
		time.Sleep(warnEvery)
		m.observeTimes(100, stale("cat", 1, true))
		m.check(t.Context())
		equal(t, "lines", strings.Count(log.String(), "\n"), 2)
		for _, part := range []string{"session=ann", "session=cat", "shard=plan", "name of its own", "--read-scope commit"} {
			equal(t, "whether the log has "+part, strings.Contains(log.String(), part), true)
		}
	})
}

func TestAStuckSessionIsFoundAmongThousandsThatFailOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{})
		m := w.monitors[0]
		for second := range 30 {
			for i := range maxFollowed / 10 {
				m.Observe(stale(fmt.Sprint(second, ".", i), 1, false))
			}
			if second >= 20 && second%3 == 0 {
				m.Observe(stale("stuck", 1, false))
			}
			time.Sleep(time.Second)
		}
		equal(t, "troubles", w.troubles(), "stuck blind_retry 3")
		for i := range 2 * maxFollowed {
			m.Observe(stale(fmt.Sprint(i), 1, false))
		}
		equal(t, "sessions followed", m.troubles.size, maxFollowed)
	})
}

func TestACommonReasonHidesNoRareOne(t *testing.T) {
	list := make([]Trouble, 3*maxRows)
	list = append(list, Trouble{Session: "late", Reason: SharedName, Since: time.Now()})
	shown := mostPressing(list)
	equal(t, "rows, and the second of them", fmt.Sprintln(len(shown), shown[1].Session), fmt.Sprintln(maxRows, "late"))
}
