package world

import (
	"net/http"
	"sync"
	"time"

	"readgate/internal/verify/history"
)

// An outrunning session thinks until the nodes' marks have passed its last fetch. It then gives one node a doubt, or lets that
// see one which it has had, and commits before the news can spread. The audit of skips shows whether the commit asked enough.
type outrunning struct {
	client // at its home, with one connection
	other  client
	// It has no other read of the fetched shard, or a stale one that the fetch replaces.
	fetched, target string
}

// runOutrunning plays one such session after another.
func (w *world) runOutrunning() {
	shard, notes := w.unique("outrun"), w.unique("notes")
	for ; !w.stopping; time.Sleep(spread(w.pace/3, w.pace)) {
		home := client{world: w, session: w.unique("outrunning"), via: pick(w.hosts...), pool: &pool{delay: w.sharedPool.delay, keepAlive: 1}}
		o := &outrunning{client: home, other: home, fetched: shard, target: shard}
		o.other.via, o.other.pool = pick(w.hosts...), &pool{delay: w.sharedPool.delay}
		teammate, stale := &client{world: w, session: w.unique("teammate")}, chance(0.5)
		if stale {
			o.target = notes
			o.read(history.Get, notes)
			o.read(history.Get, shard)
		}
		forgiven := stale && chance(0.5) // no rejection then names the stale read
		if forgiven && !o.put(o.target) {
			return
		}
		teammate.read(history.Get, shard)
		if teammate.put(shard); stale && !forgiven && !o.put(o.target) {
			return
		}
		later := func() { w.background.Go(o.retryMuchLater) }
		pick(o.revealCopy, o.revealCopy, o.revealCopy, o.changeUnseen, o.commitBesideCopy, o.commitBesideCopy, o.dropLate, o.cancelLate, later, later)()
	}
}

func (o *outrunning) awaitMarks() { time.Sleep(spread(100*time.Millisecond, 600*time.Millisecond)) }

// besideCopy leaves the start of a commit at the other node while hidden runs, and all but its last byte while shown runs.
func (o *outrunning) besideCopy(p plan, hidden, shown func()) {
	conn := o.other.connect()
	if conn == nil {
		return
	}
	r := p.request()
	r.breaksOff, r.headFirst = true, chance(0.3)
	r.meanwhile = func(rest []byte) {
		time.Sleep(30 * time.Millisecond)
		hidden()
		conn.Send(rest[:len(rest)-1])
		time.Sleep(2*o.other.pool.delay + spread(time.Millisecond, 20*time.Millisecond))
		shown()
	}
	x := o.other.write(conn, r)
	conn.Close()
	o.other.giveUp(conn, x)
}

// revealCopy fetches after a first copy has begun, and lets its node see the key just before the retry.
func (o *outrunning) revealCopy() {
	p := o.planPut(o.target)
	o.besideCopy(p, func() { o.read(history.Get, o.fetched); o.awaitMarks() }, func() { o.commit(p) })
}

// changeUnseen is revealCopy with a fetch of which the home's copy of the session knows nothing.
func (o *outrunning) changeUnseen() {
	o.read(history.Get, o.target)
	o.awaitMarks()
	p := o.planPut(o.target)
	o.besideCopy(p, func() { o.other.read(history.Get, o.fetched) }, func() { o.commit(p) })
}

// commitBesideCopy has another commit accepted while a first copy is undecided.
func (o *outrunning) commitBesideCopy() {
	o.besideCopy(o.planPut(o.target), func() { o.read(history.Get, o.fetched) }, func() { time.Sleep(spread(300*time.Millisecond, time.Second)); o.put(o.target) })
}

// retryMuchLater gives the nodes that know of a first copy time to restart. Only a third node may then remember it.
func (o *outrunning) retryMuchLater() {
	p := o.planPut(o.target)
	o.other.breakOff(p)
	if time.Sleep(100 * time.Millisecond); chance(0.7) && o.other.via != o.via && len(o.hosts) > 2 {
		o.other.via.restartIfAllowed()
		time.Sleep(time.Second)
		o.via.restartIfAllowed()
	}
	time.Sleep(spread(time.Second, 4*time.Second))
	for try := 0; try < 3 && !o.stopping; try++ { // its node may still be starting
		o.read(history.Get, o.fetched)
		o.awaitMarks()
		if op := o.commit(p); !op.Unknown() {
			return
		}
	}
}

// restartIfAllowed kills a host's process and starts another, if that is among the run's faults.
func (h *host) restartIfAllowed() {
	if h.incarnation != nil && h.mayHave("kill") {
		h.logf("%v is killed before a retry", h)
		h.kill()
		h.start()
	}
}

// dropLate leaves an answer unread, and commits as soon as its reset has reached the host, or just before it sends that.
func (o *outrunning) dropLate() {
	o.other.via = pick(o.via, o.other.via)
	conn := o.other.connect()
	if conn == nil {
		return
	}
	x := o.other.write(conn, readRequest(history.Get, o.fetched))
	conn.AwaitInput()
	if o.awaitMarks(); chance(0.4) {
		time.Sleep(pick(0, spread(400*time.Millisecond, time.Second))) // about when the fetch becomes final
		var committing sync.WaitGroup
		committing.Go(func() { o.put(o.target) })
		time.Sleep(spread(time.Microsecond, 300*time.Microsecond))
		conn.Close()
		o.giveUp(conn, x)
		committing.Wait()
		return
	}
	conn.Close()
	o.giveUp(conn, x)
	x.Unseen = o.faults == nil // a fault may lose the news
	for i := 0; i < 200 && conn.Trace().HungUp.IsZero(); i++ {
		time.Sleep(time.Millisecond / 4)
	}
	o.put(o.target)
}

// cancelLate cancels a fetch at the other node, and commits without waiting for the answer to that.
func (o *outrunning) cancelLate() {
	fetch := o.send(readCall("call", o.fetched))
	o.awaitMarks()
	conn := o.other.connect()
	if conn == nil {
		return
	}
	x := o.other.write(conn, noticeRequest("call"))
	time.Sleep(o.other.pool.delay)
	o.put(o.target)
	o.other.take(conn, x)
	conn.Close()
	if fetch.Unseen = o.faults == nil && x.Status == http.StatusAccepted; !fetch.Unseen {
		fetch.mayBeTakenBack = true
	}
}
