package world

import (
	"context"
	"errors"
	"slices"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/gateway"
	"readgate/internal/node"
)

// A vouch that may lose entries causes a quarantine, and raises the floor below which no version is shown.
//
// While the agents run, the operator's vouches are right and lose nothing. So the operator lifts each quarantine, and
// the build hides the floor, which lets the checker see that nothing was lost. Only loseSite loses entries.

// liftQuarantines is that operator, until a site is lost.
func (w *world) liftQuarantines() {
	for ; !*showsFloor; time.Sleep(500 * time.Millisecond) {
		pick(w.hosts...).call(time.Second, func(ctx context.Context, n *node.Node) {
			if m := n.Gateway().Directory.Map(); m != nil && m.Settings.Restored {
				_ = n.Advance(ctx, consensus.LiftQuarantine()) // it is tried again
			}
		})
	}
}

func (w *world) inQuarantine() bool {
	return slices.ContainsFunc(w.hosts, func(h *host) bool { return h.status().Quarantine })
}

// loseSite ends a run. It destroys most members, after they have served some requests alone,
// and does as the status says. The history cannot describe lost commits, so it checks the answers itself.
func (w *world) loseSite() {
	nodes := w.hosts[0].status().Nodes
	members := slices.DeleteFunc(some(len(w.hosts), w.hosts), func(h *host) bool {
		return !slices.ContainsFunc(nodes, func(m node.Summary) bool { return m.ID == h.id && m.Sequencer })
	})
	if w.settings.Replicas < 3 || len(members) != w.settings.Replicas || slices.ContainsFunc(w.hosts, func(h *host) bool { return h.tainted }) {
		return
	}
	w.reach("fault: site lost")
	*showsFloor = true
	without := func(hosts []*host) []*host {
		return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return slices.Contains(hosts, h) })
	}
	site := members[:len(members)/2+1]
	inside, outside := caller{world: w, via: site}, caller{world: w, via: without(site)}

	// The survivors will have reads of the first session, none of the second, and no word of the third.
	sessions := []string{"site/reader", "site/emptied", "site/unknown"}
	kept := inside.create("site/ann", "site/budget", "")
	inside.fetch(sessions[0], "site/other")
	inside.reset(sessions[1])
	outside.fetch("site/ann", "site/budget")
	w.starveSurvivors(without(site))
	w.separate(site, without(members)) // first, or they might have entries that the other members lack
	time.Sleep(time.Second)
	w.separate(site, without(site))
	time.Sleep(time.Second) // for an election
	inside.once = true      // the site may have no replica of a partition
	for _, session := range sessions {
		inside.fetch(session, "site/flight")
	}
	lost := inside.create("site/bob", "site/lost", "")

	w.logf("%v are destroyed", site)
	for _, h := range site {
		h.powerOff()
		h.wipe()
	}
	w.mendCuts()
	w.drought = drought{}
	vouches := w.vouchUntilLed()
	vouches += w.giveUpLostBundles()

	outside.startAfresh("site/ann", "site/flight", vouches)
	for _, session := range sessions {
		outside.create(session, session+"/plan", readgate.SessionPruned)
	}
	outside.create("site/bob", "site/lost", readgate.SessionPruned)
	if a, b := outside.fetch("site/bob", "site/budget"), outside.fetch("site/bob", "site/lost"); a < kept || b < lost {
		w.failf("versions have gone back from %d and %d to %d and %d", kept, lost, a, b)
	}
}

// vouchUntilLed starts all hosts, and vouches for whichever asks. The power may fail just after a vouch.
func (w *world) vouchUntilLed() (vouches int) {
	for _, h := range w.hosts {
		h.start()
	}
	time.Sleep(2 * time.Second) // until all have given up on the last leader
	cuts := pick(0, 1, 2)
	w.await("a leader after the vouches", func() bool {
		h := pick(w.hosts...)
		waiting, vouched := h.status().Waiting, false
		if waiting == nil || waiting.Command == "" {
			return !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.status().Leader < 0 })
		}
		h.call(time.Second, func(ctx context.Context, n *node.Node) { vouched = n.Vouch(ctx, h.id) == nil })
		if vouched {
			vouches++
		}
		if vouched && cuts > 0 {
			cuts--
			time.Sleep(spread(time.Millisecond, time.Second))
			w.outage(w.hosts, (*host).stopSomehow)
		}
		return false
	})
	return vouches
}

// latestFloor returns the floor of the latest loss that any node knows of.
func (w *world) latestFloor() (floor readgate.Position) {
	for _, h := range w.hosts {
		h.call(time.Second, func(_ context.Context, n *node.Node) { floor = max(floor, n.Gateway().LostBefore()) })
	}
	return floor
}

// A caller sends requests that are not recorded to the gateways of some hosts, until they are answered.
type caller struct {
	*world
	via []*host
	// once is set if it does not repeat a request that gets no answer.
	once bool
}

// insist returns the code of the request's refusal, or "".
func (c caller) insist(request func(context.Context, *gateway.Gateway) error) (code readgate.Code) {
	c.await("an answer", func() bool {
		var err error
		returned := pick(c.via...).call(serverDeadline, func(ctx context.Context, n *node.Node) { err = request(ctx, n.Gateway()) })
		if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && returned && refusal.Code != readgate.Unavailable && refusal.Code != readgate.Overloaded {
			code, err = refusal.Code, nil
		}
		if c.once && (!returned || err != nil) {
			code = readgate.Unavailable
		}
		return c.once || returned && err == nil
	})
	return code
}

func (c caller) fetch(session, shard string) (version readgate.Position) {
	c.insist(func(ctx context.Context, g *gateway.Gateway) error {
		doc, _, err := g.Read(ctx, gateway.ReadRequest{Session: session, Shard: shard, Head: true})
		version = readgate.Position(doc.Version)
		return err
	})
	return version
}

func (c caller) reset(session string) {
	c.await("a reset", func() bool {
		return c.insist(func(ctx context.Context, g *gateway.Gateway) error {
			_, err := g.Reset(ctx, gateway.ResetRequest{Session: session})
			return err
		}) == ""
	})
}

// startAfresh resets a session, which must then be able to create a shard. Each vouch causes a quarantine when its node
// uses it, and the cluster may have a leader before the last one does. Only such a quarantine may prune the session again.
func (c caller) startAfresh(session, shard string, vouches int) {
	for ; vouches > 1; vouches-- {
		floor := c.latestFloor()
		c.reset(session)
		if c.create(session, shard, "", readgate.SessionPruned) != 0 {
			return
		}
		time.Sleep(time.Second) // the log can bring a loss before a heartbeat brings its map
		if c.latestFloor() <= floor {
			c.failf("around the loss of a site, %s was reset and is still pruned, with no later quarantine", session)
		}
	}
	c.reset(session)
	c.create(session, shard, "")
}

// create commits a new shard under its name as the key. The commit must be refused with one of some codes, or for "" be accepted.
func (c caller) create(session, shard string, want ...readgate.Code) readgate.Position {
	var outcome readgate.Outcome
	code := c.insist(func(ctx context.Context, g *gateway.Gateway) (err error) {
		outcome, err = g.Commit(ctx, gateway.CommitRequest{Session: session, Key: shard, Writes: []readgate.Write{{Shard: shard, Content: []byte("x")}}})
		return err
	})
	if !slices.Contains(want, code) && code != readgate.Unavailable || code == "" && outcome.Verdict != readgate.Accepted {
		c.failf("around the loss of a site, %s created %s and got %q and %+v, not %q", session, shard, code, outcome, want)
	}
	return outcome.Position
}
