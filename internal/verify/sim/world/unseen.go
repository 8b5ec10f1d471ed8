package world

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// An unseeing session commits without having seen the answer to a fetch. It has either no other read of the
// fetched shard (rule 6), or a stale one that the fetch would have replaced (rule 4). So nothing else can stop the commit.
//
// It commits no more afterwards. So where the product promises that the fetch cannot help that one commit, its op is marked Unseen.
type unseeing struct {
	client
	fetched, target string
	stale           bool
}

// runUnseeing plays one unseeing session after another.
func (w *world) runUnseeing() {
	small, large, notes := w.unique("unseen"), w.unique(largePrefix), w.unique("notes")
	for ; !w.stopping; time.Sleep(spread(w.pace/3, 3*w.pace)) {
		u := &unseeing{client: client{world: w, session: w.unique("unseeing")}, fetched: pick(small, large), stale: chance(0.5)}
		teammate := &client{world: w, session: w.unique("teammate")}
		if u.target = u.fetched; u.stale {
			u.target = notes
			u.read(history.Get, notes)
			u.read(history.Get, u.fetched)
		}
		teammate.read(history.Get, u.fetched)
		teammate.put(u.fetched)
		if u.stale && !u.put(u.target) {
			return
		}
		pick(u.putDuringFetch, u.putDuringFetch, u.cancelFetch, u.cancelFetch, u.putBehindFetch, u.putBehindFetch, u.putBehindFetch, u.putBehindFetch,
			u.dropFetch, u.dropFetch, u.putAtPausedNode, u.putInPiecesAtPausedNode, u.putBehindLateVerdict,
			u.putWhileLost, u.cancelAfterFork, u.trustTag, u.resumeFetch, u.getFirstRange, u.retryAfterFetch)()
		if chance(0.15) {
			w.background.Go(w.relyOnSize)
		}
	}
}

// putDuringFetch commits while the answer is on its way, on another connection.
func (u *unseeing) putDuringFetch() {
	var fetching sync.WaitGroup
	u.slow = true
	fetching.Go(func() { u.read(history.Get, u.fetched) })
	time.Sleep(spread(time.Millisecond, 50*time.Millisecond))
	u.put(u.target)
	fetching.Wait()
}

// cancelFetch sends a notice to any node, before or after the answer, and commits if that was confirmed.
func (u *unseeing) cancelFetch() {
	var fetching sync.WaitGroup
	// The checker is told even if the notice may have been lost: the session then does not commit.
	fetching.Go(func() { u.send(readCall("call", u.fetched)).Unseen = true })
	time.Sleep(spread(10*time.Microsecond, 2*time.Second))
	confirmed := u.cancel("call")
	if fetching.Wait(); confirmed {
		u.reach("fetch cancelled")
		u.put(u.target)
	}
}

// cancelAfterFork hands the session's reads to a child, cancels the last of them, and has the child commit.
func (u *unseeing) cancelAfterFork() {
	if u.scope != readgate.ScopeSession {
		return
	}
	fetch := u.send(readCall("call", u.fetched))
	child := &client{world: u.world, session: u.unique("child")}
	child.send(request{
		op:     history.Op{Kind: history.Copy, Handoff: &history.Handoff{From: u.session, All: true}},
		method: http.MethodPost, target: "/v1/session/fork", body: marshal(object{"from": u.session}),
	})
	if fetch.Unseen = true; u.cancel("call") {
		u.reach("fetch cancelled after a fork")
		child.put(u.unique("report"))
	}
}

// putWhileLost commits while the network is losing the answer, before its node has given it up.
func (u *unseeing) putWhileLost() {
	if strings.HasPrefix(u.fetched, largePrefix) { // whose last write may come at any time
		return
	}
	conn := u.connect()
	if conn == nil {
		return
	}
	before := len(conn.Trace().Output)
	conn.LoseInput(clientTimeout)
	x := u.write(conn, readRequest(history.Get, u.fetched))
	for i := 0; i < 1000 && len(conn.Trace().Output) == before; i++ {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(spread(time.Millisecond, 450*time.Millisecond))
	u.put(u.target)
	conn.Close()
	u.giveUp(conn, x)
	x.Unseen = u.faults == nil // a fault may lose the news
}

// putBehindFetch pipelines the commit. Rule 11 then has no window.
func (u *unseeing) putBehindFetch() {
	u.slow = chance(0.5)
	fetch, p := readRequest(history.Get, u.fetched), u.planPut(u.target)
	fetch.body, fetch.blankLine = pick(nil, nil, []byte("{}")), chance(0.3)
	inRound := spread(50*time.Microsecond, 2*time.Millisecond)
	conn, sent := u.pipeline(pick(0, inRound, inRound, inRound, spread(time.Millisecond, 100*time.Millisecond)), fetch, p.request())
	if conn == nil || !sent[1].taken {
		return
	}
	u.witness(conn)
	sent[0].Unseen = !sent[0].seemsTaken
}

// dropFetch never reads the answer, or loses it, and commits once the node has had time to learn of that.
func (u *unseeing) dropFetch() {
	u.slow, u.pool = chance(0.3), pick(nil, &pool{delay: u.sharedPool.delay, saysClose: chance(0.7)})
	conn := u.connect()
	if u.slow = false; conn == nil {
		return
	}
	fetch, lost := readRequest(history.Get, u.fetched), chance(0.3)
	fetch.followed = chance(0.3)
	sent := []*exchange{u.write(conn, fetch)}
	if fetch.followed {
		sent = append(sent, u.write(conn, readRequest(history.Get, "nothing")))
	}
	if lost {
		conn.LoseInput(clientTimeout)
		time.Sleep(spread(10*time.Millisecond, time.Second))
	} else {
		conn.AwaitInput()
		time.Sleep(spread(10*time.Microsecond, 50*time.Millisecond))
	}
	open := u.stale && chance(0.3)
	if open { // the answer still lies in the socket
		u.put(u.target)
	}
	// Once both sides have ended their streams, no kernel sends a reset. A node that has been told to close waits with its end only if it needs proof.
	shutsDown := chance(0.4) && (!u.connections().saysClose || u.stale && !fetch.followed)
	if shutsDown {
		conn.CloseWrite()
		time.Sleep(spread(time.Microsecond, time.Millisecond))
	}
	conn.Close()
	for _, x := range sent {
		u.giveUp(conn, x)
	}
	if !open {
		sent[0].Unseen = u.faults == nil // a fault may lose the news
		// A roll call finds a reset as soon as it has reached the host, unless the connection is serving another request.
		atOnce := !lost && !shutsDown && !fetch.followed
		for i := 0; i < 200 && (!atOnce || conn.Trace().HungUp.IsZero()); i++ {
			time.Sleep(time.Millisecond)
		}
		u.put(u.target)
	}
}

// putAtPausedNode leaves the commit in the socket of a node that is not running, and fetches from another.
func (u *unseeing) putAtPausedNode() {
	paused, p := u.client, u.planPut(u.target)
	paused.via, p.upload = pick(u.hosts...), pick(0, spread(10*time.Millisecond, 300*time.Millisecond))
	paused.via.pauseIfAllowed()
	var committing sync.WaitGroup
	defer committing.Wait()
	committing.Go(func() { paused.commit(p) })
	time.Sleep(spread(20*time.Millisecond, 200*time.Millisecond))
	u.read(history.Get, u.fetched)
}

// putInPiecesAtPausedNode fetches between two packets of a commit, of which the kernel remembers only the second.
func (u *unseeing) putInPiecesAtPausedNode() {
	paused, p := u.client, u.planPut(u.target)
	paused.via, p.upload = pick(u.hosts...), spread(180*time.Millisecond, 300*time.Millisecond)
	paused.via.pauseIfAllowed()
	var committing sync.WaitGroup
	defer committing.Wait()
	committing.Go(func() { paused.commit(p) })
	time.Sleep(130 * time.Millisecond)
	u.read(history.Get, u.fetched)
}

// putBehindLateVerdict pauses a node that has just submitted a fetch, and begins a commit that outlasts the pause.
func (u *unseeing) putBehindLateVerdict() {
	paused, p := u.client, u.planPut(u.target)
	paused.via, p.upload = pick(u.hosts...), 1100*time.Millisecond
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(func() { paused.read(history.Get, u.fetched) })
	time.Sleep(spread(500*time.Microsecond, 10*time.Millisecond))
	paused.via.pauseIfAllowed()
	time.Sleep(30 * time.Millisecond)
	u.commit(p)
}

// mayHave reports whether a fault is among the run's, and those have yet to stop.
func (w *world) mayHave(name string) bool {
	return time.Since(w.began) < w.duration && slices.ContainsFunc(w.faults, func(f fault) bool { return f.name == name })
}

// pauseIfAllowed pauses a host's process, if that is among the run's faults.
func (h *host) pauseIfAllowed() {
	if l := h.incarnation; l != nil && h.mayHave("pause") {
		h.logf("%v pauses before a commit", h)
		h.reach("commit left at a paused node")
		h.pauseProcess(l, spread(150*time.Millisecond, time.Second))
	}
}

// retryAfterFetch breaks off the commit's upload, fetches, and sends the commit to the same node again.
// That node has to date it by the first copy.
func (u *unseeing) retryAfterFetch() {
	home, p := u.client, u.planPut(u.target)
	home.via = pick(u.hosts...)
	l := home.via.incarnation
	if chance(0.5) {
		home.via.pauseIfAllowed()
	}
	newcomer := home
	newcomer.pool = pick(nil, u.newPool()) // whose connection may wait in the listener's queue
	first := newcomer.breakOff(p)
	time.Sleep(spread(25*time.Millisecond, 200*time.Millisecond))
	fetch := u.send(readRequest(history.Get, u.fetched))
	if retry := home.send(p.request()); first.conn != nil && retry.conn != nil && retry.conn.process == l {
		u.witness(first.conn)
		fetch.Unseen = first.PendingNanos != 0 && first.PendingNanos < fetch.StartNanos
	}
}

// breakOff sends the head of a commit and part of its body, and hangs up.
func (c *client) breakOff(p plan) *exchange {
	r := p.request()
	r.upload, r.breaksOff, r.headFirst = spread(100*time.Microsecond, 100*time.Millisecond), true, true
	return c.send(r)
}
