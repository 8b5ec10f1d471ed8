package world

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate/internal/core/cluster"
)

// A race is a short history in which one node learns something that the log does not have: a first copy, a cancellation,
// a dropped answer or a broken upload. Amid faults, a commit that must not overtake that news then comes to another node.
//
// Its name alone decides the history. The run's seed decides only the schedule: the order of goroutines, the phase of
// timers and the jitter of disks and links. So a race means the same on every build, and its verdicts can be compared.
// It knows nothing of how nodes share their news.
type race struct {
	*world
	family
	random *rand.Rand
	story  []string // all that was drawn

	roles []*host // the first leader, the other members, and the rest
	// The news comes to first, the session changes at between, and the commit goes to next.
	first, between, next *host
	lost                 *host   // the one node that is down or paused, if any
	late                 []*host // those that keep pausing
	racers               []*racer
}

// A family is a kind of race. To add to what one draws would change its recorded races, so new draws need a new family.
type family struct {
	// These are what happens before each step.
	beforeFetch, beforeNews, beforeChange, beforeCommit func()

	flaws      []flaw
	leastNodes int
	// avoidsMembers is set if the race mostly takes place at the other nodes.
	avoidsMembers bool
}

func (r *race) familyOf(name string) family {
	loseFirst, changeMembers := r.sometimes(r.loseFirst), r.sometimes(r.changeMembers)
	return map[string]family{
		"losses":  {r.sometimes(r.losses), r.blink, r.losses, r.losses, usualFlaws, 0, false},
		"cuts":    {r.blink, r.sometimes(r.cut), r.cutsAndLosses, r.cutsAndLosses, usualFlaws, 0, false},
		"apart":   {r.blink, r.setApart, loseFirst, loseFirst, usualFlaws, 6, true},
		"late":    {r.makeLate, r.delayAgain, r.blink, r.blink, usualFlaws, 6, true},
		"members": {changeMembers, r.blink, r.changeMembers, changeMembers, usualFlaws, 0, true},
		"orphans": {r.blink, r.blink, r.orphan, r.sometimes(r.think), allFlaws, 5, true},
		"tangles": {r.blink, r.tangle, r.sometimes(r.tangle), loseFirst, allFlaws, 5, true},
		"stalls":  {r.blink, r.stall, r.blink, r.blink, allFlaws, 0, false},
		"idle":    {r.blink, r.sometimes(r.cut), r.sometimes(r.loseAny), r.thinkAmidFaults, rareFlaws, 0, true},
	}[name]
}

// runRace plays the race with a name such as "cuts/7", and ends the program with its verdicts.
func runRace(name string, schedule uint64, trace bool) {
	seedRuntime(schedule)
	r := &race{random: rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), 1))}
	name, _, _ = strings.Cut(name, "/")
	r.family = r.familyOf(name)
	r.world = newWorld(r.drawScenario(), schedule, trace)
	r.found()
	time.Sleep(time.Second + rand.N(2*time.Second))
	r.cast()

	r.step("prepare", (*racer).prepare)
	r.keepBusy()
	r.beforeFetch()
	if r.lost == r.first {
		r.bringBack()
	}
	r.step("fetch", (*racer).fetchUnread)
	r.beforeNews()
	r.bringNews()
	r.beforeChange()
	r.step("change", (*racer).change)
	r.beforeCommit()
	r.step("commit", (*racer).commit)
	r.step("read again", (*racer).readAgain)

	verdicts := ""
	for _, a := range r.racers {
		r.logf("%v: %c, and then %c", a, a.verdict, a.attempts)
		verdicts += fmt.Sprintf(" %c%c", a.verdict, a.attempts)
	}
	story := strings.Join(r.story, "; ")
	print("story: ", story, "\n", fmt.Sprintf("verdicts: %08x", crc32.ChecksumIEEE([]byte(story))), verdicts, "\n")
	os.Exit(0)
}

func draw[T any](r *race, choices ...T) T { return choices[r.random.IntN(len(choices))] }

func (r *race) oneIn(n int) bool { return r.random.IntN(n) == 0 }

func (r *race) say(format string, args ...any) {
	r.story = append(r.story, fmt.Sprintf(format, args...))
	if r.world != nil {
		r.logf(format, args...)
	}
}

func (r *race) drawScenario() scenario {
	s := plainScenario(draw(r, 3, 3, 5, 6, 6, 9, 9, 9, 9, 12, 24), draw[time.Duration](r, 1, 5, 5, 25)*time.Millisecond/5)
	s.nodes = max(s.nodes, r.leastNodes)
	r.say("%d nodes, links of %v", s.nodes, s.network.Delay)
	if r.oneIn(10) {
		r.say("before finalize")
		s.version--
	}
	if r.oneIn(10) {
		r.say("scope commit")
		s.config.Rules[cluster.ReadScope] = "commit"
	}
	return s
}

// byRole returns the leader, the other members, and then the rest.
func (w *world) byRole() []*host {
	status, rank := w.hosts[0].status(), map[cluster.NodeID]int{}
	for _, n := range status.Nodes {
		if n.Sequencer {
			rank[n.ID] = -1
		}
	}
	rank[status.Leader] = -2
	return slices.SortedStableFunc(slices.Values(w.hosts), func(a, b *host) int { return rank[a.id] - rank[b.id] })
}

// cast gives the hosts their roles, and draws the agents.
func (r *race) cast() {
	r.roles = r.byRole()
	places := r.roles
	if r.avoidsMembers && len(places) >= 6 && !r.oneIn(4) {
		places = places[3:]
	}
	order := r.random.Perm(len(places))
	r.first, r.next = places[order[0]], places[order[1]]
	r.between = draw(r, r.next, r.next, r.next, places[order[2]])
	r.say("first is %s, between %s, next %s", r.role(r.first), r.role(r.between), r.role(r.next))

	// Agents can hide each other's races, since what one makes a node ask may bring another's news.
	shared := draw(r, allNews...)
	for i := range draw(r, 1, 4, 8, 12) {
		news := shared
		if shared != refused && r.oneIn(2) {
			news = draw(r, allNews[1:]...)
		}
		r.racers = append(r.racers, r.drawRacer(i, news))
	}
}

// role names a host by its place among the roles: r0 led at first, and r1 and r2 are members.
func (r *race) role(h *host) string { return fmt.Sprint("r", slices.Index(r.roles, h)) }

// step has all agents take a step at once.
func (r *race) step(name string, take func(*racer)) {
	r.say("%s", strings.ToUpper(name))
	var all sync.WaitGroup
	for _, a := range r.racers {
		all.Go(func() { take(a) })
	}
	all.Wait()
}

// keepBusy may start other sessions, which read and commit until the run ends.
func (r *race) keepBusy() {
	hosts := draw(r, nil, []*host{r.next}, []*host{r.next}, []*host{r.next, r.first}, []*host{r.next, r.first, r.roles[len(r.roles)-1]})
	every := draw[time.Duration](r, 37, 100, 100) * time.Millisecond
	for i, h := range hosts {
		r.say("%s has a commit every %v", r.role(h), every)
		go func() {
			for c := r.newSender(fmt.Sprint("busy", i), true); ; time.Sleep(every) {
				c.call(h, c.get(c.session))
				c.call(h, c.put(c.session, "x", r.unique("key")))
			}
		}()
	}
	r.wait(100, 500, 500, 1200)
}

// bringNews has each agent give the first node something to know.
func (r *race) bringNews() {
	if r.racers[0].news == refused {
		defer r.crowd(r.first)()
	}
	r.step("news", (*racer).bringNews)
}
