// Package swarm runs stand-in agents against a cluster, over plain HTTP, and
// reports what they saw.
//
// It promises that every request is in the history, that a paced group charges
// a stall to all the requests that it held up, and that the reports of a run's
// parts add up to the report of the whole. Its memory grows with its own agents
// and the run's length, and by one bit a shard.
package swarm

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// Config says what to run and against what.
type Config struct {
	Workload *Workload
	Cluster  Cluster
	Token    string      // sent as Bearer, if set
	TLS      *tls.Config // nil for the system's roots
	// This process is part Part, from 0, of Parts. It takes every Parts-th
	// agent, and seeds every Parts-th shard.
	Part, Parts int
	// History, if set, receives the record of all requests.
	History io.Writer
	// Excerpt, if set too, receives the commits that the other parts' histories need for their check.
	Excerpt io.Writer
	// Timeline, if set, receives a line for each second, as it ends. A Review reads those.
	Timeline         io.Writer
	ClockUncertainty time.Duration
	// Direct says that no proxy stands before the nodes, so a connection always leads to one process.
	// The history then bounds each node's doubt of when a request arrived.
	Direct bool
	// Progress, if set, is given a line of text about once a second.
	Progress func(line string)
}

// MeasuringLine is the line of progress that marks the end of the warm-up. A
// program that runs the swarm can time its own measurements by it.
const MeasuringLine = "measuring"

// A Swarm is one process's part of a run. Its methods are the run's steps: call
// them one at a time, and each at most once.
type Swarm struct {
	Config
	id      string // keeps this process's sessions apart from all others
	scope   readgate.Scope
	nodes   []*node
	folders map[string]*folder
	offices []*office
	corpus  corpus
	clock   history.Clock
	history *recorder // nil if there is none

	timelineErr error // the first failure to write it

	start       time.Time // of the warm-up
	interrupted atomic.Bool
	// Finish sets finishing, and at the next whole second the run sets finished.
	finishing, finished atomic.Bool
	stop                context.CancelFunc
	watchers            sync.WaitGroup
}

// A group is a Group with its folders found and its ledgers opened.
type group struct {
	*Group
	name                          string
	readFrom, writeTo, alwaysRead *folder
	ledgers                       []*ledger
	byNode                        []*nodeLedger // if there is a timeline
	office                        *office       // of a team
	leads                         []*lead
	private                       bool // as in client
}

// Open reaches the cluster and starts the history. The end of ctx interrupts
// any later step.
func Open(ctx context.Context, c Config) (*Swarm, error) {
	c.Parts = max(c.Parts, 1)
	if c.Progress == nil {
		c.Progress = func(string) {}
	}
	switch {
	case len(c.Cluster.Nodes) == 0:
		return nil, errors.New("the cluster has no nodes")
	case c.Part < 0 || c.Part >= c.Parts:
		return nil, fmt.Errorf("part %d is not one of 0 to %d", c.Part, c.Parts-1)
	case strings.ContainsAny(c.Token, "\r\n"):
		return nil, errors.New("the token has a line break in it")
	case c.Workload.Secure && (c.Token == "" || slices.ContainsFunc(c.Cluster.Nodes, Member.plain)):
		return nil, fmt.Errorf("workload %s needs https:// URLs and a token", c.Workload.Name)
	}
	if err := c.Workload.validate(); err != nil {
		return nil, err
	}
	for name, g := range c.Workload.Groups {
		if g.isTeam() && c.Parts > 1 {
			return nil, fmt.Errorf("group %s is a team, which must run in one process", name)
		}
	}
	s := &Swarm{
		Config: c, id: strings.ToLower(rand.Text()[:10]), folders: map[string]*folder{},
		corpus: newCorpus(c.Workload.Seed), clock: history.NewClock(),
	}
	for name, f := range c.Workload.Folders {
		s.folders[name] = newFolder(c.Workload.Prefix+name+"/", f)
	}
	for _, member := range c.Cluster.Nodes {
		n, err := newNode(member.URL, c.TLS)
		if err != nil {
			return nil, err
		}
		s.nodes = append(s.nodes, n)
	}
	ctx, s.stop = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { s.interrupted.Store(true) })
	for _, n := range s.nodes {
		s.watchers.Go(func() { n.watch(ctx) })
	}
	err := s.learnScope()
	if err == nil && c.History != nil {
		var w *history.Writer
		header := history.Header{Scope: s.scope, ClockUncertainty: c.ClockUncertainty, Declared: c.Workload.declared()}
		if w, err = history.NewWriter(c.History, header); err == nil {
			s.history = newRecorder(w, header)
		}
		if header.Excerpt = true; err == nil && c.Excerpt != nil {
			s.history.excerpt, err = history.NewWriter(c.Excerpt, header)
		}
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close ends the history and drops all connections.
func (s *Swarm) Close() error {
	s.stop()
	s.watchers.Wait()
	for _, n := range s.nodes {
		n.closeSpares()
	}
	if s.history == nil {
		return nil
	}
	return s.history.close()
}

// learnScope creates a shard and writes it again without reading it, which
// only scope session allows. The checker needs the scope, and a token may set it.
func (s *Swarm) learnScope() error {
	c := s.choreClient(s.Part, 5*time.Second)
	defer c.close()
	writes := []history.Write{{Shard: s.Workload.Prefix + "scope/" + s.id}}
	for _, key := range []string{"create", "again"} {
		r := postRequest("scope."+s.id, key, writes, []byte("A swarm wrote this to learn the read scope.\n"))
		if c.send(&r); r.op.Code == codeUnreadTarget {
			s.scope = readgate.ScopeCommit
		} else if r.op.Status != http.StatusOK {
			return fmt.Errorf("cannot write to the cluster: %w", c.failure(&r))
		}
	}
	return nil
}

// Run starts the agents at start, or now if that is zero, and returns when the
// workload's time is up. If it is interrupted, it reports the seconds so far.
func (s *Swarm) Run(start time.Time) (*Report, error) {
	groups, err := s.openGroups()
	if err == nil {
		err = s.brief(groups)
	}
	if err != nil {
		return nil, err
	}
	s.start = time.Now()
	if !start.IsZero() {
		if start.Before(s.start) {
			return nil, fmt.Errorf("the start time passed %v ago; seed first, or start later", time.Since(start).Round(time.Millisecond))
		}
		s.start = s.start.Add(time.Until(start)) // keeps the monotonic clock
	}
	var running sync.WaitGroup
	for g := range groups {
		for number := s.Part; number < g.Agents; number += s.Parts {
			a := newAgent(s, g, number)
			groups[g] = append(groups[g], a)
			if g.office == nil {
				running.Go(a.run)
			} else {
				running.Go((&planner{agent: a, office: g.office, signed: fmt.Sprintf(": a%d;", number)}).run)
			}
		}
		for _, l := range g.leads {
			running.Go(l.stayActive)
		}
		if g.office != nil {
			running.Go(func() { newAgent(s, g, g.Agents).meddle(g.office) })
		}
	}
	report := s.observe(groups)
	running.Wait()
	if report.Seconds <= 0 {
		return nil, errors.New("interrupted before the warm-up ended")
	}
	s.writeSecond(groups, report.WarmupSeconds+report.Seconds-1, math.MaxInt) // with the requests that were still in flight
	for g, agents := range groups {
		report.Groups[g.name] = g.report(agents, report.WarmupSeconds+report.Seconds, s.Workload.Load)
	}
	report.summarize()
	return report, s.timelineErr
}

// Finish ends Run at the next whole second. It may be called from any goroutine.
func (s *Swarm) Finish() { s.finishing.Store(true) }

// openGroups returns the groups that have agents, as yet without them. It creates each team's documents.
func (s *Swarm) openGroups() (map[*group][]*agent, error) {
	groups := map[*group][]*agent{}
	for name, spec := range s.Workload.Groups {
		if spec.Agents == 0 {
			continue
		}
		g := s.newGroup(name, spec)
		if groups[g] = nil; spec.isTeam() {
			o, err := s.openOffice(name, spec.Team)
			if err != nil {
				return nil, err
			}
			g.office, s.offices = o, append(s.offices, o)
		}
	}
	return groups, nil
}

func (s *Swarm) newGroup(name string, spec *Group) *group {
	g := &group{
		Group: spec, name: name,
		readFrom: s.folders[spec.ReadFrom], writeTo: s.folders[spec.WriteTo], alwaysRead: s.folders[spec.AlwaysRead],
		private: s.Workload.private(spec),
	}
	for i := 0; i < len(s.nodes) && s.Timeline != nil; i++ {
		g.byNode = append(g.byNode, &nodeLedger{seconds: map[int]*Tally{}})
	}
	for range min(runtime.GOMAXPROCS(0), spec.Agents) {
		g.ledgers = append(g.ledgers, &ledger{seconds: make([]Tally, s.length()/time.Second+1)})
	}
	return g
}

// observe shows progress and meters the processes each second until the run is
// over. It returns a report that lacks only the groups.
func (s *Swarm) observe(groups map[*group][]*agent) *Report {
	w := s.Workload
	r := &Report{
		Version: reportVersion, Workload: w.Name, Load: w.Load, Scope: scopeName(s.scope), Start: s.start.Round(0),
		WarmupSeconds: int(w.Warmup / time.Second), Parts: []int{s.Part}, OfParts: s.Parts, Groups: map[string]*GroupReport{},
	}
	servers, self := newMeter(s.Cluster), newSelfMeter()
	last := int(s.length() / time.Second)
	for second := 0; second <= last && !s.cutShort(); second++ {
		for left := time.Duration(1); left > 0 && !s.cutShort(); time.Sleep(min(left, time.Second)) {
			left = time.Duration(second)*time.Second - s.elapsed()
		}
		r.Seconds = second - r.WarmupSeconds
		if r.Seconds >= 0 {
			r.Servers, r.Swarm = servers.sample(), self.sample()
		}
		if second > 1 { // the last second's line waits for the run's end
			s.writeSecond(groups, second-2, second-2)
		}
		if second > 0 {
			var t Tally
			for g := range groups {
				g.addSecond(&t, second-1)
			}
			s.Progress(progressLine(r.Seconds, int(w.Duration/time.Second), &t))
			s.finished.Store(s.finishing.Load())
		}
		if r.Seconds == 0 {
			s.Progress(MeasuringLine)
		}
	}
	return r
}

func (g *group) addSecond(sum *Tally, second int) {
	for _, l := range g.ledgers {
		l.note(time.Duration(second)*time.Second, sum.add)
	}
}

// offered returns the attempts a second that the timetable calls for from some of the group's agents.
func (g *group) offered(agents int, load float64) float64 {
	return g.Rate * load * float64(agents) / float64(g.Agents)
}

func (g *group) report(agents []*agent, seconds int, load float64) *GroupReport {
	r := &GroupReport{Tallies: make([]Tally, seconds), Agents: len(agents)}
	r.OfferedPerSecond = g.offered(len(agents), load)
	var after Tally
	for second := range g.ledgers[0].seconds {
		if second < seconds {
			g.addSecond(&r.Tallies[second], second)
		} else {
			g.addSecond(&after, second)
		}
	}
	r.Tallies[seconds-1].addTrouble(&after) // or a stall at the very end would vanish
	if g.office != nil {
		r.Team = &TeamReport{Unsound: g.office.countUnsound()}
	}
	for _, a := range agents {
		if g.Writes > 0 {
			increase(&r.WritersByAccepts, a.accepts, 1)
		}
	}
	return r
}

func (s *Swarm) elapsed() time.Duration { return time.Since(s.start) }
func (s *Swarm) length() time.Duration  { return s.Workload.Warmup + s.Workload.Duration }
func (s *Swarm) cutShort() bool         { return s.interrupted.Load() || s.finished.Load() }
func (s *Swarm) over() bool             { return s.cutShort() || s.elapsed() >= s.length() }

func (s *Swarm) measuring(at time.Duration) bool { return s.Workload.Warmup <= at && at < s.length() }

func scopeName(scope readgate.Scope) string {
	if scope == readgate.ScopeCommit {
		return "commit"
	}
	return "session"
}
