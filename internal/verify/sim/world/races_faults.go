package world

import (
	"context"
	"slices"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
)

// These are the faults of a race. What they draw must not depend on how the nodes behave.

// wait sleeps for one of some numbers of milliseconds.
func (r *race) wait(choices ...time.Duration) {
	d := draw(r, choices...) * time.Millisecond
	r.say("%v", d)
	time.Sleep(d)
}

func (r *race) rest()  { r.wait(1, 3, 30, 30, 80, 200, 600, 1500, 5000) }
func (r *race) blink() { r.wait(1, 1, 12, 30) }

// sometimes returns a fault that happens every other time, and otherwise leaves only a short pause.
func (r *race) sometimes(fault func()) func() {
	return func() {
		if r.oneIn(2) {
			fault()
		} else {
			r.wait(1, 30, 80, 200)
		}
	}
}

func (r *race) losses()        { r.several(r.loseAny) }
func (r *race) cutsAndLosses() { r.several(r.loseAny, r.cut) }

func (r *race) several(faults ...func()) {
	r.rest()
	for range r.random.IntN(3) {
		draw(r, faults...)()
	}
}

func (r *race) loseAny() {
	r.lose(draw(r, r.first, r.first, r.roles[0], r.roles[1], r.roles[2], draw(r, r.roles...)))
	r.rest()
}

func (r *race) loseFirst() {
	r.wait(1, 5, 30, 80, 200, 600)
	r.lose(r.first)
	r.wait(1, 30, 200, 600)
}

// lose takes a node away. If one is away already, it returns instead, so that no partition loses its majority.
func (r *race) lose(h *host) {
	how := draw(r, "is killed", "loses power", "is paused", "is shut down")
	if r.lost != nil {
		r.bringBack()
		return
	} else if h == r.next || h == r.between {
		return
	}
	r.say("%s %s", r.role(h), how)
	switch r.lost = h; how {
	case "is killed":
		h.kill()
	case "loses power":
		h.powerOff()
	case "is shut down":
		h.shutDown()
	default:
		r.pauseUntilBack(h)
	}
}

// pauseUntilBack renews a short pause, since one cannot be ended early.
func (r *race) pauseUntilBack(h *host) {
	const stride = 20 * time.Millisecond
	l := h.incarnation
	r.pauseProcess(l, stride)
	go func() {
		for ; r.lost == h && h.incarnation == l; time.Sleep(stride / 2) {
			r.pauseProcess(l, stride)
		}
	}()
}

func (r *race) bringBack() {
	r.say("%s returns", r.role(r.lost))
	r.lost.start()
	r.lost = nil
	r.wait(300, 2000)
}

// restart kills a node, starts it at once, and gives it some time.
func (r *race) restart(h *host) {
	r.say("%s restarts", r.role(h))
	h.kill()
	h.start()
	r.wait(300, 1000)
}

// changeMembers moves the lead, or makes members forget what they have in memory.
func (r *race) changeMembers() {
	r.wait(1, 30, 80, 400)
	for range 1 + r.random.IntN(2) {
		if r.lost != nil && r.lost != r.first {
			r.bringBack()
		}
		draw(r, r.moveTheLead, r.restartMembers, r.restartMembers, r.loseFirst, r.loseLeader, r.restartNext, r.cutMember)()
	}
}

func (r *race) moveTheLead() {
	to := draw(r, r.roles[:3]...)
	r.say("%s is to lead", r.role(to))
	r.next.serve(time.Second, func(ctx context.Context, n *node.Node) { r.logf("the move got %v", n.MoveLead(ctx, to.id)) })
	r.wait(1, 10, 30, 200)
}

func (r *race) restartMembers() {
	atOnce := r.oneIn(3)
	r.say("the members restart, at once: %t", atOnce)
	for _, h := range r.roles[:3] {
		if h != r.lost && atOnce {
			h.kill()
			h.start()
		} else if h != r.lost {
			r.restart(h)
		}
	}
	r.wait(30, 600, 2000)
}

func (r *race) loseLeader() {
	r.lose(r.roles[0])
	r.wait(1, 30, 200, 800)
}

func (r *race) restartNext() { r.restart(r.next) }

func (r *race) cutMember() {
	r.sever(r.first, draw(r, r.roles[:1], r.roles[:2], r.roles[1:3]))
	r.wait(1, 30, 200, 800)
}

// sever cuts the links between a host and some others, both ways.
func (r *race) sever(h *host, others []*host) {
	var names []string
	for _, other := range others {
		if other != h {
			r.net.Cut(h.name, other.name)
			r.net.Cut(other.name, h.name)
			names = append(names, r.role(other))
		}
	}
	r.say("%s is cut from %v", r.role(h), names)
}

func (r *race) allBut(h *host) []*host {
	return slices.DeleteFunc(slices.Clone(r.roles), func(other *host) bool { return other == h })
}

func (r *race) slowDown(h *host, delay time.Duration) {
	r.say("what %s sends takes %v", r.role(h), delay)
	for _, to := range r.allBut(h) {
		r.net.SetPath(h.name, to.name, memnet.Conditions{Delay: delay})
	}
}

func (r *race) cut() {
	switch leader := r.roles[0]; r.random.IntN(8) {
	case 0:
		r.sever(r.first, []*host{leader})
	case 1:
		r.sever(r.first, []*host{r.next})
	case 2:
		r.sever(r.first, r.roles[:3])
	case 3:
		r.sever(r.first, r.allBut(draw(r, r.roles...)))
	case 4:
		r.sever(r.first, []*host{leader, r.next})
	case 5:
		r.slowDown(r.first, draw[time.Duration](r, 10, 40, 100)*time.Millisecond)
	case 6:
		r.sever(r.first, r.roles)
	default:
		r.say("the cuts heal")
		r.net.Heal()
	}
	r.rest()
}

// bystanders returns some nodes that are no members and have no part in the race.
func (r *race) bystanders(most int) []*host {
	rest := slices.DeleteFunc(slices.Clone(r.roles[3:]), func(h *host) bool { return h == r.first || h == r.next || h == r.between })
	return rest[:min(most, len(rest))]
}

// setApart cuts the first node from the leader, and not from every other node. Some more may share its fate.
func (r *race) setApart() {
	from := draw(r, r.roles[:1], r.roles[:3], r.roles[:3], append(slices.Clone(r.roles[:3]), r.next), r.allBut(r.next), r.allBut(draw(r, r.roles[3:]...)))
	for _, h := range r.bystanders(draw(r, 0, 0, 1, 4)) {
		r.sever(h, r.roles[:draw(r, 1, 3)])
	}
	r.sever(r.first, from)
	r.wait(1, 1, 30, 100, 400, 1500)
}

// makeLate has the first node, and perhaps others, keep pausing.
func (r *race) makeLate() {
	r.late = append(r.bystanders(draw(r, 0, 0, 1, 4)), r.first)
	spells, spell := draw(r, 2, 5, 8), draw[time.Duration](r, 0, 60, 100, 100, 250, 250)*time.Millisecond
	r.say("%d nodes pause %d times for %v", len(r.late), spells, spell)
	for range spells {
		r.pauseLate(spell)
		time.Sleep(2 * spell)
	}
}

func (r *race) pauseLate(d time.Duration) {
	for _, h := range r.late {
		r.pauseProcess(h.incarnation, d)
	}
}

// delayAgain pauses the late nodes once more, slows their links, or cuts the first from the leader.
func (r *race) delayAgain() {
	switch r.random.IntN(6) {
	case 0:
		for _, h := range r.late {
			r.slowDown(h, draw[time.Duration](r, 10, 40, 100)*time.Millisecond)
		}
		r.wait(1, 300, 2500)
	case 1:
		r.sever(r.first, r.roles[:1])
		r.wait(1, 100, 400)
	default:
		d := draw[time.Duration](r, 0, 20, 40, 40, 120, 120, 400) * time.Millisecond
		r.say("they pause for %v", d)
		r.pauseLate(d)
	}
}

// think lasts until a session counts as idle.
func (r *race) think() { r.wait(4500, 6000) }

func (r *race) thinkAmidFaults() {
	r.think()
	draw(r, r.blink, r.blink, r.loseLeader, r.changeMembers, r.restartNext, r.cut)()
}

// orphan leaves time for the news to be told, takes the first node away, and then has members restart.
func (r *race) orphan() {
	r.wait(30, 300, 700)
	if r.oneIn(4) {
		r.sever(r.first, r.roles)
	} else {
		r.lose(r.first)
	}
	r.wait(1, 30, 200, 1000, 3000)
	r.restartMembers()
}

// tangle cuts the first node and the next from some others, perhaps only one way.
func (r *race) tangle() {
	members := r.roles[:3]
	from := draw(r, members[:1], members[:2], members[1:], members, []*host{r.next}, []*host{members[0], r.next})
	if r.oneIn(3) {
		isOutward := r.oneIn(2)
		for _, other := range from {
			if r.say("%s is cut from %s, outward only: %t", r.role(r.first), r.role(other), isOutward); other == r.first {
				continue
			} else if isOutward {
				r.net.Cut(r.first.name, other.name)
			} else {
				r.net.Cut(other.name, r.first.name)
			}
		}
	} else {
		r.sever(r.first, from)
	}
	r.sever(r.next, draw(r, nil, []*host{r.first}, members[1:2], members[1:], []*host{r.first, members[1], members[2]}))
	r.wait(1, 30, 100, 400, 1500)
}

// stall pauses the first node once, and perhaps many others or the leader with it.
func (r *race) stall() {
	r.late = append(r.bystanders(draw(r, 0, 0, 1, 3, 24)), r.first)
	if leader := r.roles[0]; r.oneIn(5) && leader != r.next {
		r.late = append(r.late, leader)
	}
	d := draw[time.Duration](r, 30, 50, 60, 80, 100, 130, 170, 220, 300) * time.Millisecond
	r.say("%d nodes pause for %v", len(r.late), d)
	r.pauseLate(d)
}
