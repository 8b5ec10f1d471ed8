// The model runs on one goroutine, and would take many minutes under the race detector.
//go:build !race

package admission_test

import (
	"container/heap"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing/synctest"
	"time"

	"readgate/internal/gateway/admission"
)

// This file is a model of a small cluster and its agents, on a fake clock. Only the admission is real.
//
// The nodes share one core. Each has it for a round at a time, which takes all its admitted requests and answers them together.
// In a large cluster that core stands for the leader or a link: it is quicker, refusals do not need it, and no node sees that it is full.
// A task reads some shards, thinks and rewrites the first. After a rejection it reads the stale ones again, and after a 429 it obeys Retry-After.
const (
	readTime, commitTime     = 55 * time.Microsecond, 280 * time.Microsecond
	refusalTime, roundTime   = 30 * time.Microsecond, 200 * time.Microsecond
	modelStep, requestBudget = time.Millisecond, 3800 * time.Millisecond
	largeSpeed               = 2
)

// A fleet says what its agents are like.
type fleet struct {
	reads    int           // of each task
	think    time.Duration // before a commit, on average
	pause    time.Duration // before each read, on average
	link     time.Duration // which each round takes besides the core's time
	nodes    int
	large    bool
	roams    bool // each request goes to a random node
	named    bool // an agent keeps its session from task to task
	readOnly bool
	agents   int
	shards   int
}

// capacity returns the tasks a second that the core could do with no conflict and no refusal.
func (f fleet) capacity() float64 {
	task := time.Duration(f.reads) * readTime
	if !f.readOnly {
		task += commitTime
	}
	return float64(time.Second) / float64(f.onCore(task))
}

func (f fleet) onCore(work time.Duration) time.Duration {
	if f.large {
		return work / largeSpeed
	}
	return work
}

type world struct {
	fleet
	random    *rand.Rand
	nodes     []*modelNode
	idle      []*agent
	made      int
	tasks     int
	versions  []int
	events    events
	coreFree  time.Time
	coreUsed  time.Duration // since the last half second began
	saturated bool          // in the one before, as package cores would tell
	nextNode  int
	down      bool
	seen      *phase

	mu    sync.Mutex // the admission's timers call in on goroutines of their own
	woken []*agent
	news  int // messages
}

type modelNode struct {
	*admission.Controller
	w        *world
	address  string
	hear     func(string, *admission.News)
	admitted []*agent
	refusals int
	outbox   []func()
}

func (n *modelNode) Listen(hear func(string, *admission.News)) { n.hear = hear }

func (n *modelNode) Addresses() (others []string) {
	for _, other := range n.w.nodes {
		if other != n {
			others = append(others, other.address)
		}
	}
	return others
}

// Send leaves the news for the next step, so that its order does not depend on the scheduler.
func (n *modelNode) Send(to string, news *admission.News) {
	i, _ := strconv.Atoi(to)
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	n.w.news++
	n.outbox = append(n.outbox, func() { n.w.nodes[i].hear(n.address, news) })
}

// take empties a list that w.mu guards.
func take[T any](w *world, list *[]T) (items []T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	items, *list = *list, nil
	return items
}

type agent struct {
	w       *world
	id      int
	session string
	node    *modelNode
	pass    admission.Pass
	shards  []int
	read    []int // the version of each
	unread  []int // indexes of shards
	task    time.Time
	step    time.Time // when it first sent this request
	sent    time.Time // and when it last did
}

func (*agent) BeforeSleep() {}

func (a *agent) Wake() {
	a.w.mu.Lock()
	defer a.w.mu.Unlock()
	a.w.woken = append(a.w.woken, a)
}

// A phase is what the agents saw during a part of a run. Waits include retries.
type phase struct {
	began                   time.Time
	done, rejected, refused int
	queued, busy            int
	slowestAnswer           time.Duration
	reads, commits, newer   []time.Duration // newer has the reads of the tasks that began in the phase
	seconds, capacity       float64
}

func p99(waits []time.Duration) time.Duration {
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[len(waits)*99/100].Round(time.Millisecond)
}

func (p *phase) share() float64 { return float64(p.done) / p.seconds / p.capacity }

func (p *phase) String() string {
	return fmt.Sprintf("%3.0f%% of capacity, %2.0f%% rejected, %5.0f refusals/s, p99s of %v (new tasks: %v) and %v, %d agents busy",
		100*p.share(), 100*float64(p.rejected)/float64(max(1, p.rejected+p.done)), float64(p.refused)/p.seconds, p99(p.reads), p99(p.newer), p99(p.commits), p.busy)
}

func newWorld(f fleet) *world {
	w := &world{fleet: f, random: rand.New(rand.NewPCG(1, 2)), versions: make([]int, f.shards)}
	for i := range f.nodes {
		w.nodes = append(w.nodes, &modelNode{w: w, address: strconv.Itoa(i)})
	}
	w.start()
	return w
}

// start gives each node an admission that knows nothing.
func (w *world) start() {
	for _, n := range w.nodes {
		n.Controller = admission.New(admission.Config{Cores: 1, MemoryBytes: 2 << 30, Peers: n,
			Apart: func() bool { return w.large }, Saturated: func() bool { return w.saturated && !w.large }})
	}
}

// run offers a share of the capacity for some time. A task that finds no idle agent is dropped.
func (w *world) run(load float64, lasting time.Duration) *phase {
	p := &phase{began: time.Now(), seconds: lasting.Seconds(), capacity: w.capacity()}
	w.seen = p
	for begun := 0; time.Since(p.began) < lasting; {
		time.Sleep(modelStep)
		synctest.Wait()
		for _, n := range w.nodes {
			for _, deliver := range take(w, &n.outbox) {
				deliver()
			}
		}
		for ; float64(begun) < time.Since(p.began).Seconds()*load*p.capacity; begun++ {
			w.beginTask()
		}
		for len(w.events) > 0 && !w.events[0].at.After(time.Now()) {
			heap.Pop(&w.events).(event).do()
		}
		w.takeWoken()
		w.beginRounds()
		if half := 500 * time.Millisecond; time.Since(p.began)%half == 0 {
			w.saturated, w.coreUsed = w.coreUsed > half*9/10, max(0, w.coreUsed-half)
		}
	}
	p.busy = w.made - len(w.idle)
	return p
}

func (w *world) beginTask() {
	if len(w.idle) == 0 && w.made < w.agents {
		w.idle = append(w.idle, &agent{w: w, id: w.made, session: fmt.Sprint("agent", w.made)})
		w.made++
	}
	if len(w.idle) == 0 {
		return
	}
	a := w.idle[len(w.idle)-1]
	w.idle = w.idle[:len(w.idle)-1]
	if w.tasks++; !w.named {
		a.session = fmt.Sprint("task", w.tasks)
	}
	a.task, a.shards, a.read = time.Now(), a.shards[:0], make([]int, w.reads)
	for i := range w.reads {
		a.shards, a.unread = append(a.shards, w.random.IntN(w.shards)), append(a.unread, i)
	}
	a.next()
}

func (a *agent) next() {
	a.step = time.Now()
	a.send()
}

func (a *agent) cost() int {
	if len(a.unread) > 0 {
		return admission.ReadWork
	}
	return admission.CommitWork + 4<<10
}

// send does for a request what the server does.
func (a *agent) send() {
	w := a.w
	if w.down {
		w.after(500*time.Millisecond, a.send)
		return
	}
	if a.sent, a.node = time.Now(), w.nodes[a.id%len(w.nodes)]; w.roams {
		a.node = w.nodes[w.random.IntN(len(w.nodes))]
	}
	if !a.node.Enter(&a.pass, "", a.session) {
		a.decided(admission.ErrOverloaded)
		return
	}
	if len(a.unread) == 0 {
		a.pass.Committing()
	}
	if !a.pass.MustQueue(a.cost()) && a.pass.TryWork(a.cost()) {
		a.decided(nil)
		return
	}
	w.seen.queued++
	if asleep, err := a.pass.Queue(until{context.Background(), a.sent.Add(requestBudget)}, a.cost(), a); !asleep {
		a.decided(err)
	}
}

// until is a context that has a deadline, and costs no timer.
type until struct {
	context.Context
	deadline time.Time
}

func (u until) Deadline() (time.Time, bool) { return u.deadline, true }

func (w *world) takeWoken() {
	for woken := take(w, &w.woken); len(woken) > 0; woken = take(w, &w.woken) {
		slices.SortFunc(woken, func(a, b *agent) int { return a.id - b.id })
		for _, a := range woken {
			a.decided(a.pass.Woken())
		}
	}
}

func (a *agent) decided(refusal error) {
	w := a.w
	if refusal == nil {
		a.node.admitted = append(a.node.admitted, a)
		return
	}
	a.pass.Leave()
	a.node.refusals++
	w.seen.refused++
	w.seen.slowestAnswer = max(w.seen.slowestAnswer, time.Since(a.sent)+admission.RefusalDelay)
	w.after(admission.RefusalDelay+time.Duration(a.pass.RetryAfterSeconds())*time.Second+w.about(100*time.Millisecond), a.send)
}

// beginRounds gives the core to the nodes in turn, until it has work for the next step.
func (w *world) beginRounds() {
	for range w.nodes {
		if time.Until(w.coreFree) > modelStep {
			return
		}
		w.nextNode++
		n := w.nodes[w.nextNode%len(w.nodes)]
		if len(n.admitted)+n.refusals == 0 {
			continue
		}
		round, takes := n.admitted, roundTime+time.Duration(n.refusals)*refusalTime
		if w.large {
			takes = 0
		}
		for _, a := range round {
			if takes += readTime; len(a.unread) == 0 {
				takes += commitTime - readTime
			}
		}
		takes = w.onCore(takes)
		n.admitted, n.refusals, w.coreUsed = nil, 0, w.coreUsed+takes
		w.coreFree = time.Now().Add(max(0, time.Until(w.coreFree)) + takes)
		w.after(time.Until(w.coreFree)+w.link, func() {
			for _, a := range round {
				a.answer()
			}
		})
	}
}

func (a *agent) answer() {
	w, waited := a.w, time.Since(a.step)
	w.seen.slowestAnswer = max(w.seen.slowestAnswer, time.Since(a.sent))
	if len(a.unread) == 0 {
		w.seen.commits = append(w.seen.commits, waited)
		a.judge()
		return
	}
	if w.seen.reads = append(w.seen.reads, waited); a.task.After(w.seen.began) {
		w.seen.newer = append(w.seen.newer, waited)
	}
	a.pass.Leave()
	a.read[a.unread[0]] = w.versions[a.shards[a.unread[0]]]
	switch a.unread = a.unread[1:]; {
	case len(a.unread) > 0:
		w.after(w.about(w.pause), a.next)
	case w.readOnly:
		a.finish()
	default:
		w.after(w.about(w.think), a.next)
	}
}

func (a *agent) judge() {
	w := a.w
	for i, shard := range a.shards {
		if a.read[i] != w.versions[shard] {
			a.unread = append(a.unread, i)
		}
	}
	if len(a.unread) > 0 {
		a.pass.Rejected()
		a.pass.Leave()
		w.seen.rejected++
		w.after(0, a.next)
		return
	}
	a.pass.Leave()
	w.versions[a.shards[0]]++
	a.finish()
}

func (a *agent) finish() {
	a.w.seen.done++
	a.w.idle = append(a.w.idle, a)
}

// about returns a time between none and twice the mean.
func (w *world) about(mean time.Duration) time.Duration {
	return time.Duration(2 * w.random.Float64() * float64(mean))
}

// after has something done at a later step.
func (w *world) after(delay time.Duration, do func()) {
	heap.Push(&w.events, event{time.Now().Add(max(delay, 1)), do})
}

type event struct {
	at time.Time
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at.Before(e[j].at) }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
