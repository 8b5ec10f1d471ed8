package world

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/verify/history"
)

// runLaunchers has one new session after another watched with GET /v1/session?wait, and then doomed.
// Nothing else touches those sessions or their shards, so a wake-up that is missed is not made up for.
func (w *world) runLaunchers() {
	for ; !w.stopping; time.Sleep(spread(w.pace, 10*w.pace)) {
		w.background.Go(w.launch)
	}
}

func (w *world) launch() {
	p := &planner{agent: agent{client: client{world: w}}}
	p.forget()
	teammate := &client{world: w, session: w.unique("teammate")}
	folder := partsPrefix + w.unique("watched") + "/"
	shard := folder + "plan"
	read := pick(
		func() { p.read(history.Get, shard) },
		func() { p.read(history.Head, shard) },
		func() { p.list(folder, 100) },
		func() { p.send(searchRequest(folder, history.Search{Text: "key"})) },
		func() { p.ask(shard, history.Question{Kind: history.Lines, Text: "key"}) },
	)
	steps := []func(){read, pick(func() { teammate.put(shard) }, func() { teammate.put(shard) }, func() { p.readTooMuch(folder) }, func() {})}
	if chance(0.2) {
		steps = slices.Insert(steps, 0, read, func() { p.reset("") })
	}
	var l *launcher
	for i, start := 0, pick(0, len(steps)-1, len(steps)-1); i < len(steps); i++ {
		if i == start {
			l = p.watch()
			time.Sleep(pick(0, spread(100*time.Microsecond, 3*time.Second)))
		}
		steps[i]()
	}
	if l != nil {
		l.awaitAnswer()
	}
}

// readTooMuch gets the session pruned, if the limit on its reads is low.
func (c *client) readTooMuch(folder string) {
	for range min(c.settings.MaxReads+1, 10) {
		c.read(history.Head, c.unique(folder+"shard"))
	}
}

// A launcher has a request that waits for its session to go stale. That is no part of the history.
type launcher struct {
	client
	request
	conn *connection
}

// watch returns nil if the connection is refused.
func (c *client) watch() *launcher {
	l := &launcher{client: client{world: c.world, session: c.session, pool: c.newPool()}}
	if l.conn = l.connect(); l.conn == nil {
		return nil
	}
	c.dialed = c.dialed[:len(c.dialed)-1]
	l.request = request{method: http.MethodGet, target: "/v1/session?wait=300"}
	l.conn.Send(l.encode(l.session, true))
	return l
}

// awaitAnswer fails the run if the session is doomed and the launcher is not told: at once in
// a calm run, and otherwise once the cluster has healed.
func (l *launcher) awaitAnswer() {
	defer l.conn.Close()
	for l.faults != nil && !l.stopping && !l.conn.Readable() {
		time.Sleep(100 * time.Millisecond)
	}
	if !l.conn.Readable() && !l.isDoomed() {
		return
	}
	patience := time.Second
	if l.faults != nil {
		patience = serverDeadline + time.Second
	}
	l.conn.Deadline = time.Now().Add(patience)
	response, body, ok := l.receive(l.conn.in)
	h := l.conn.host
	switch {
	case ok && response.StatusCode == http.StatusOK && (bytes.Contains(body, []byte(`"stale":true`)) || bytes.Contains(body, []byte(`"pruned":true`))):
		l.reach("launcher told")
	case l.faults == nil, !l.conn.Readable() && !ok && h.incarnation == l.conn.process && slices.Contains(l.hosts, h) && !l.endsInDisaster:
		l.failf("%v did not tell the launcher of %s that it is doomed: %s", h, l.session, body)
	}
}

func (l *launcher) isDoomed() (doomed bool) {
	pick(l.hosts...).call(serverDeadline, func(ctx context.Context, n *node.Node) {
		standing, _ := n.Gateway().Standing(ctx, l.session)
		doomed = standing.Pruned || slices.ContainsFunc(standing.Reads, func(r readgate.ShownRead) bool { return r.Current > r.Version })
	})
	return doomed
}
