// Package world is one run of the simulation: production nodes on simulated hosts,
// agents that use them, and faults. Command sim builds and runs it.
//
// One goroutine runs at a time, and only until it blocks, so the world's own state
// needs no locks. Everything random follows from the seed.
package world

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/verify/history"
	"readgate/internal/verify/sim/kernel"
)

// recoveryLimit is how long a cluster may take over anything, once faults have stopped.
const recoveryLimit = 3 * time.Minute

// auditEvery is how far apart the seeds are that audit their skips. The audit can hide other bugs.
const auditEvery = 4

type world struct {
	scenario
	net    *memnet.Net
	hosts  []*host // replaced, never changed, when one leaves
	nextID cluster.NodeID
	// missing counts the hosts that are gone for good and not yet made up for.
	missing int
	leaving bool   // a removal is under way
	twinned bool   // two hosts have one number, or have had until lately
	keys    []*key // in the order of their first use
	// firstDisk is node 0's from before it first ran, if the cluster began with it alone.
	firstDisk *vfs.MemFS
	vouched   bool // so every session may have been quarantined
	draining  bool // a drain has yet to be undone
	corrupted bool // some file has been
	gaveUp    bool // an operator has tried to give up lost bundles
	drought   drought
	tormented bool // no more faults will begin

	cut        bool      // some path may be
	apartUntil time.Time // when the last pause, cut or bad network ends

	lostVersions bool // a replica has moved a horizon past a body that it could not find

	finalizations int // that have been asked for, and not refused

	elections elections

	sent *traffic // nil unless a census is counting

	mischief       mischief
	answersParcels string // the host that last did

	stopping   bool // the agents are to finish
	background sync.WaitGroup
	keyed      []plan   // to send again, much later
	compared   []string // sessions on which replicas are likely to differ, if they can
	discarded  []discarded
	leaks      []*leak
	merges     *merges // nil unless some agents merge
	names      int
	sharedPool *pool
	gone       []*host // for good
	consumers  []*consumer
	// studied has the shards that a scholar knew, by the position of its accept.
	studied map[readgate.Position][]string
	idle    bool // while it is set they send nothing

	clock     history.Clock
	dialed    []*connection // with every request of the run
	contents  contents
	changes   map[string][]history.JSONChange // by changesKey
	streams   map[[2]string]streams           // by session and shard
	stallEnds map[int64]bool                  // when a pause or a stall at a mutex has ended, in Unix nanoseconds
	began     time.Time
	trace     bool
	logger    *slog.Logger
	logged    chan struct{} // is told of each line that a node logs
	swapped   chan struct{} // and of each change of voters
	reached   map[string]int
}

func newWorld(s scenario, seed uint64, trace bool) *world {
	w := &world{
		scenario: s, net: memnet.New(seed), clock: history.NewClock(), began: time.Now(),
		trace: trace, logged: make(chan struct{}), swapped: make(chan struct{}), reached: map[string]int{}, stallEnds: map[int64]bool{},
	}
	w.logger, w.changes = w.newLogger(), map[string][]history.JSONChange{}
	w.elections.winners = map[string]bool{}
	w.streams = map[[2]string]streams{}
	w.logf("seed %d: %v", seed, &w.scenario)
	go collectGarbage()
	kernel.Start()
	return w
}

// run plays out a seed inside a synctest bubble, and ends the program with its verdict.
func run(seed uint64, audit, trace bool) {
	*auditsSkips = audit || seed%auditEvery == 0
	seedRuntime(seed)
	w := newWorld(newScenario(), seed, trace)
	*soonLarge, *alwaysTicks, *shortTags = w.soonLarge, w.alwaysTicks, w.shortTags
	*singles, *reportChanges, *listedTags = w.singles, w.reportChanges, w.listedTags
	*fewKeepers, *room = w.fewKeepers, w.roomBytes
	w.sharedPool = w.newPool()
	w.found()
	go w.liftQuarantines()
	go w.auditBundles()
	if w.regroups {
		go w.regroup()
	}

	if w.faults != nil {
		w.stallAtLocks(w.stallChance, 50*time.Millisecond)
		w.background.Go(w.runChancer)
		if chance(0.5) {
			go w.makeMischief()
		}
	}
	w.startConsumers()
	w.background.Go(w.runUnseeing)
	w.background.Go(w.runOutrunning)
	w.background.Go(w.runEnders)
	w.background.Go(w.runCrossing)
	w.background.Go(w.runLaunchers)
	w.background.Go(w.runDiscarder)
	if chance(0.3) {
		w.background.Go(w.runPurger)
	}
	w.background.Go(w.runMergers)
	for range w.agents {
		w.background.Go(w.runAgent)
	}
	for range pick(0, 2, 3) {
		w.background.Go(w.runPlanner)
	}
	for range pick(0, 2, 3) {
		w.background.Go(w.runWorker)
	}
	for range pick(0, 1, 2) {
		w.background.Go(w.runFiler)
	}
	w.studied = map[readgate.Position][]string{}
	for i := 0; w.scope == readgate.ScopeSession && i < 2; i++ {
		w.background.Go(w.runScholar)
	}
	if chance(0.6) {
		w.background.Go(w.runSearchers)
	}
	for i := 0; w.lingers && i < 6; i++ {
		w.background.Go(w.runElder)
	}
	w.torment()
	w.heal()
	if w.endsInDisaster {
		w.disaster()
	}
	w.stopping = true
	w.background.Wait()
	w.stallAtLocks(0, 0)

	if !w.endsInDisaster {
		w.audit()
		if w.lingers {
			w.auditDisks()
		}
		// Again with nothing in memory.
		w.outage(w.hosts, (*host).powerOff)
		w.heal()
		w.audit()
		w.expireTrash()
		if chance(0.3) {
			w.loseSite()
		}
	}
	w.finish("")
}

func (w *world) found() {
	w.config.Rules[cluster.Parts] = partsPrefix
	w.config.Rules[cluster.Valid] = filesPrefix + "=json"
	w.declareShards()
	w.settings = must(w.settings.With(groupsOf(w.groups)))
	w.net.SetConditions(w.network)
	var founders []cluster.Node
	for range w.nodes {
		h := w.addHost()
		founders = append(founders, cluster.Node{ID: h.id, Address: h.name, MemberID: cluster.NewMemberID(h.id, 0)})
	}
	if w.grown {
		founders = founders[:1]
	}
	genesis := placement.Genesis(founders, w.partitions, w.settings)
	genesis.Version = w.version
	for _, h := range w.hosts[:len(founders)] {
		must(0, node.Format(h.disk.files, dataDir, w.config.ClusterID, h.id, genesis))
	}
	if !genesis.Formed {
		w.firstDisk = w.hosts[0].disk.image()
		if chance(0.5) { // every host was prepared by cluster join
			w.hosts[0].disk.files = vfs.NewCrashableMem()
		}
	}
	for _, h := range w.hosts {
		h.start()
	}
	if !genesis.Formed {
		w.await("the cluster to be founded", w.commandFounding)
	}
	w.heal()
	go func() {
		for ; ; time.Sleep(50 * time.Millisecond) {
			for _, h := range w.hosts {
				if h.lost {
					h.ready()
				}
				if h.lost || h.tainted {
					w.vouchForOneOfAPair(h)
				}
			}
		}
	}()
}

// heal waits until the cluster is whole. No fault may be running.
func (w *world) heal() {
	w.await("every node to be ready", func() bool {
		return !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.disk.failNextSync }) && w.missing == 0 && !w.leaving && w.allReady() && !w.inQuarantine()
	})
	w.logf("all are ready")
}

func (w *world) allReady() bool {
	return !slices.ContainsFunc(w.hosts, func(h *host) bool { return !h.ready() })
}

// await fails the run unless something comes about.
func (w *world) await(what string, done func() bool) {
	for start := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) < recoveryLimit {
			continue
		}
		for _, h := range w.hosts {
			w.logf("%v: ready %v, %+v", h, h.ready(), h.status())
		}
		w.failf("waited in vain for %s", what)
	}
}

func (w *world) unique(kind string) string {
	w.names++
	return fmt.Sprint(kind, w.names)
}

func (w *world) reach(name string) { w.reached[name]++ }

func (w *world) failf(format string, args ...any) { w.finish(fmt.Sprintf(format, args...)) }

// finish checks the history, and ends the program: killed processes leave
// goroutines behind, which the bubble would wait for.
func (w *world) finish(failure string) {
	enter(nil)
	if failure != "" {
		print("FAILED: ", failure, "\n")
		os.Exit(1)
	}
	report := w.check()
	w.reached["requests"], w.reached["commits accepted"] = report.Ops, report.Accepted
	w.reached["simulated seconds"] = int(time.Since(w.began).Seconds())
	for _, name := range slices.Sorted(maps.Keys(w.reached)) {
		print("reached: ", name, " ×", w.reached[name], "\n")
	}
	os.Exit(0)
}

// logf writes with the built-in print, which unlike a system call does not let
// another goroutine run.
func (w *world) logf(format string, args ...any) {
	print(fmt.Sprintf("%10.6f ", time.Since(w.began).Seconds()), strings.TrimSpace(fmt.Sprintf(format, args...)), "\n")
}

// tracef formats its line whether or not it is wanted, so that tracing changes nothing.
func (w *world) tracef(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); w.trace {
		w.logf("%s", line)
	}
}

// Write takes a line of a node's log.
func (w *world) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("level=DEBUG")) {
		w.tracef("%s", line)
		w.noteRole(line)
		return len(line), nil
	}
	w.logf("%s", line)
	if !w.corrupted && bytes.Contains(line, []byte("tombstones is damaged")) { // the peers would hide that
		w.failf("a node has lost tombstones on a sound disk")
	}
	w.lostVersions = w.lostVersions || bytes.Contains(line, []byte("no node has the content of some old versions"))
	if tell(w.logged); bytes.Contains(line, []byte("voters have changed")) {
		tell(w.swapped)
	}
	return len(line), nil
}

// tell wakes one goroutine that is waiting on c, if there is any.
func tell(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (w *world) newLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}}
	return slog.New(slog.NewTextHandler(w, options))
}

// collectGarbage runs the collector at set times while all else is at rest, so that
// it cannot change the order in which goroutines run.
func collectGarbage() {
	for {
		time.Sleep(8 * time.Second)
		synctest.Wait()
		runtime.GC()
	}
}

func stacks() []byte {
	buf := make([]byte, 8<<20)
	return buf[:runtime.Stack(buf, true)]
}
