package swarm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/verify/history"
)

const (
	agentsPerLead = 250
	// leadLooksEvery keeps a lead's session from being the longest idle, and so from being pruned.
	leadLooksEvery = 20 * time.Second
)

// A lead has read a group's briefing. Each session of its agents begins as a fork of its own, which
// gives them long sessions at once. To fetch that much themselves would take them hours.
type lead struct {
	*client
	session string
	first   string // the shard that it keeps looking at
}

// brief gives each group that has a briefing its leads.
func (s *Swarm) brief(groups map[*group][]*agent) error {
	var reading errgroup.Group
	reading.SetLimit(min(choreWorkersPerCore*runtime.GOMAXPROCS(0), choreWorkersInAll/s.Parts+1))
	for g := range groups {
		if g.Briefing > 0 && s.scope == readgate.ScopeCommit {
			return errors.Join(fmt.Errorf("group %s has a briefing, which needs a cluster in read scope session", g.name), reading.Wait())
		}
		for first := s.Part; first < g.Agents && g.Briefing > 0; first += s.Parts * agentsPerLead {
			name := g.name + ".lead" + strconv.Itoa(first)
			l := &lead{client: s.choreClient(s.Part+len(g.leads), choreGiveUp), session: name + "." + s.id}
			g.leads = append(g.leads, l)
			reading.Go(func() error { return l.study(g, rand.New(rand.NewPCG(s.Workload.Seed, xxh3.HashString(name)))) })
		}
		if len(g.leads) > 0 {
			s.Progress(fmt.Sprintf("%s: %d leads read %d shards each", g.name, len(g.leads), g.Briefing))
		}
	}
	return reading.Wait()
}

func (l *lead) study(g *group, rng *rand.Rand) error {
	defer l.hangUp()
	read := map[shard]bool{}
	for len(read) < min(g.Briefing, g.readFrom.Shards/2) { // the last few of a folder would take too many draws
		sh := shard{g.readFrom, zipf(rng, g.readFrom.Shards, g.ReadSkew)}
		if read[sh] {
			continue
		}
		if read[sh] = true; l.first == "" {
			l.first = sh.name()
		}
		r := getRequest(l.session, sh.name())
		if l.send(&r); !answered(&r.op) {
			return fmt.Errorf("briefing: %w", l.failure(&r))
		}
		if l.interrupted.Load() {
			return errors.New("the briefing was interrupted")
		}
	}
	return nil
}

// stayActive reads now and then until the run ends.
func (l *lead) stayActive() {
	defer l.close()
	pace := pacer{swarm: l.Swarm}
	for due := rand.N(leadLooksEvery); pace.await(due); due += leadLooksEvery {
		l.send(new(getRequest(l.session, l.first)))
	}
}

// takeBriefing forks the lead's session into the agent's, unless that has been done. The report counts it as a read.
func (a *agent) takeBriefing() bool {
	if a.lead != nil && !a.briefed {
		a.briefed = a.fetch(new(forkRequest(a.session, a.newKey(), history.Handoff{From: a.lead.session, All: true})))
	}
	return a.lead == nil || a.briefed
}
