package world

// No client can tell the checker of a first copy that its node never read. So the sessions of this file know for themselves what must be rejected.

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// An ender is a session whose read ends by something other than a plain fetch. It has a folder and a teammate of its own.
type ender struct {
	searcher
	teammate *searcher
	// astray is set once a fault has given it an answer that its story does not have.
	astray bool
}

func (w *world) newEnder() *ender {
	e := &ender{searcher: w.newLoner("ender"), teammate: new(w.newLoner("teammate"))}
	e.folder = w.unique("ended") + "/"
	return e
}

func (w *world) newLoner(name string) (s searcher) {
	s.client = client{world: w, session: w.unique(name)}
	return s
}

// runEnders plays their stories, a few at a time.
func (w *world) runEnders() {
	kills := w.faults != nil && (w.mayHave("kill") || chance(0.5)) // most runs with that fault have so many others that few stories end
	restart := func(h *host) (restarted bool) {
		if restarted = kills && h.incarnation != nil && time.Since(w.began) < w.duration; restarted {
			h.logf("%v is killed within a story", h)
			h.kill()
			h.start()
		}
		return restarted
	}
	for w.version >= 10 && w.scope == readgate.ScopeSession && !w.stopping {
		w.background.Go(w.newEnder().writeBesideReserve)
		w.background.Go(w.newEnder().fetchOverReserve)
		if chance(0.5) {
			w.background.Go(func() { w.newEnder().dropBehindRestart(restart) })
		}
		w.retryAfterEndings(restart)
		time.Sleep(spread(500*time.Millisecond, 3*time.Second))
	}
}

func (e *ender) expect(status int, op history.Op) history.Op {
	e.astray = e.astray || op.Status != status
	return op
}

// persist sends a commit a few times, until it has an answer.
func (e *ender) persist(p plan) history.Op {
	op := e.commit(p)
	for try := 0; try < 3 && op.Unknown(); try++ {
		time.Sleep(e.pace)
		op = e.commit(p)
	}
	return op
}

func (e *ender) get(shard string) {
	op, _ := e.read(history.Get, shard)
	e.expect(http.StatusOK, op)
}

// change has the teammate write a shard of the folder.
func (e *ender) change(name, content string) history.Op {
	return e.expect(http.StatusOK, e.persist(e.teammate.planOf(e.write(e.folder+name, content))))
}

// conclude commits something outside the folder.
func (e *ender) conclude(status int, echo echoing) history.Op {
	p := e.planPut(e.unique("concluded"))
	p.echoing = echo
	return e.expect(status, e.persist(p))
}

// A story gives its session a stale read. It returns what ends that, and the receipt for the session's plan, if any.
type story func(*ender) (ending func(), receipt string)

// retryAfterEndings kills a node that may just have been sent some stale plans. Each session then ends its stale read, and sends its plan again.
// No node can tell whether those first copies were sent, so they are not.
func (w *world) retryAfterEndings(restart func(*host) bool) {
	lost, killed := pick(w.hosts...), false
	var planning, killing, all sync.WaitGroup
	killing.Add(1)
	for _, tell := range []story{(*ender).followClaims, (*ender).echoReceipt, (*ender).searchTwice, (*ender).probeTwice} {
		planning.Add(1)
		all.Go(func() {
			e := w.newEnder()
			ending, receipt := tell(e)
			other := client{world: w, session: w.unique("other"), via: lost}
			e.expect(http.StatusOK, other.commit(other.planPut(w.unique("concluded")))) // so the node is one of the cluster's
			planning.Done()
			if killing.Wait(); !e.astray {
				e.retry(ending, receipt, killed)
			}
		})
	}
	planning.Wait()
	killed = restart(lost)
	killing.Done()
	all.Wait()
}

func (e *ender) retry(ending func(), receipt string, copyIsLost bool) {
	time.Sleep(pick(0, spread(100*time.Millisecond, 2*time.Second)))
	for try := 0; try == 0 || e.astray && try < 5; try++ { // the cluster may have no leader yet
		time.Sleep(e.pace)
		e.astray = false
		ending()
	}
	op := e.conclude(http.StatusConflict, echoing{receipt: receipt})
	switch {
	case !copyIsLost:
	case op.Status == http.StatusOK:
		e.failf("a stale plan passed, whose first copy may have been lost with its node: %v", op)
	case op.Status == http.StatusConflict:
		e.reach("retry rejected for a read that had ended")
		ending()
		e.conclude(http.StatusOK, echoing{})
	}
}

func (e *ender) followClaims() (func(), string) {
	since := e.change("readme", "").Position
	follow := func() {
		if x := e.follow(e.folder, fmt.Sprint(since), 1000); e.expect(http.StatusOK, *x.Op).Status == http.StatusOK {
			since = x.feed.Next
			e.astray = e.astray || x.feed.More
		}
	}
	follow()
	e.change("claim", "")
	return follow, ""
}

func (e *ender) echoReceipt() (func(), string) {
	for _, name := range []string{"notes", "board"} {
		e.change(name, "1")
		e.get(e.folder + name)
	}
	e.change("notes", "2")
	rejection := e.conclude(http.StatusConflict, echoing{asks: true})
	e.astray = e.astray || rejection.Receipt == "" || len(rejection.Stale) != 1
	e.change("board", "2")
	return func() { e.get(e.folder + "board") }, rejection.Receipt
}

func (e *ender) searchTwice() (func(), string) {
	search := func(text string) {
		e.expect(http.StatusOK, *e.send(searchRequest(e.folder, history.Search{Text: text, NamesOnly: true})).Op)
	}
	search("x1")
	search("x2")
	e.change("a", "x1\n")
	e.astray = len(e.conclude(http.StatusConflict, echoing{}).Stale) != 1 || e.astray
	search("x1")
	e.change("b", "x2\n")
	return func() { search("x2") }, ""
}

func (e *ender) probeTwice() (func(), string) {
	probe := func() {
		add := e.add()
		add.Shard, add.record.Shard = e.folder+"counts", e.folder+"counts"
		e.expect(http.StatusUnprocessableEntity, e.commit(e.planOf(add)))
	}
	e.change("counts", `{"a": 1}`)
	probe()
	e.change("counts", `{"a": 2}`)
	return probe, ""
}

// fork returns a child that has all of the session's reads.
func (e *ender) fork() *ender {
	child := e.newEnder()
	child.expect(http.StatusOK, *child.send(request{
		op:     history.Op{Kind: history.Copy, Handoff: &history.Handoff{From: e.session, All: true}},
		method: http.MethodPost, target: "/v1/session/fork", body: marshal(object{"from": e.session}),
	}).Op)
	child.astray = child.astray || e.astray
	return child
}

// writeBesideReserve has a child append to a shard or create it, and its parent then cancel the call that had replaced a stale read of that.
func (e *ender) writeBesideReserve() {
	shard := e.folder + "budget"
	e.change("budget", "900\n")
	e.get(shard)
	e.conclude(http.StatusOK, echoing{})
	note := e.appendTo(shard, "a note\n")
	if chance(0.5) {
		e.change("budget", "100\n")
	} else {
		note = e.write(shard, "a note\n")
		e.expect(http.StatusOK, e.persist(e.teammate.planOf(step{readgate.Write{Shard: shard, Kind: readgate.Delete}, history.Write{Shard: shard, Delete: true}})))
	}
	fetch := e.send(readCall("call", shard))
	child := e.fork()
	child.expect(http.StatusOK, child.commit(child.planOf(note)))
	if fetch.mayBeTakenBack = true; child.astray || !e.cancel("call") {
		return
	}
	if op := child.conclude(http.StatusConflict, echoing{}); op.Status == http.StatusOK {
		e.failf("a child's plan passed on a read that its parent's cancellation had brought back: %v", op)
	}
	e.reach("fetch cancelled after a child's write")
}

// fetchOverReserve has a child fetch a shard that its parent knows by a call and a 304. Nothing is stale, as the checker knows.
func (e *ender) fetchOverReserve() {
	shard := e.folder + "spec"
	version := e.change("spec", "1").Position
	e.send(readCall("call", shard))
	again := readRequest(history.Get, shard)
	again.headers = fmt.Sprintf("If-None-Match: \"%d\"\r\n", version)
	e.send(again)
	child := e.fork()
	child.conclude(http.StatusOK, echoing{})
	child.get(shard)
	child.conclude(http.StatusOK, echoing{})
}

// dropBehindRestart has a fetch taken back once only an ended read rests on it, which a node that has restarted no longer has.
func (e *ender) dropBehindRestart(restart func(*host) bool) {
	shard := e.unique(largePrefix)
	e.teammate.client.put(shard)
	conn := e.connect()
	if conn == nil {
		return
	}
	x := e.client.write(conn, readRequest(history.Get, shard))
	conn.AwaitInput()
	time.Sleep(50 * time.Millisecond)
	e.commit(e.planOf(e.appendTo(shard, "a note\n")))
	e.get(shard)
	time.Sleep(spread(200*time.Millisecond, 2*time.Second))
	if h := pick(e.hosts...); h != conn.host {
		restart(h)
	}
	conn.Close()
	e.giveUp(conn, x)
	e.compared = append(e.compared, e.session)
}
