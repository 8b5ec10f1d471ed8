package world

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
)

// A scenario is what a seed chooses before the run starts. Each takes only some
// of the faults and tight budgets, since one that is always on hides others.
type scenario struct {
	nodes, partitions                  int
	settings                           cluster.Settings
	config                             node.Config
	network                            memnet.Conditions
	hasKeys                            bool     // as in a cluster that spans hosts
	grown                              bool     // node 0 begins alone, as it does there
	soonLarge, alwaysTicks, shortTags  bool     // see thresholds.go in command sim
	fewKeepers                         bool     // likewise
	singles, reportChanges, listedTags int      // likewise
	roomBytes                          int64    // likewise; 0 for the usual
	zones                              []string // of the nodes, in turn
	groups                             int      // at first
	regroups                           bool
	version                            cluster.Version // at which the cluster is founded; an upgrade leads to the next

	scope          readgate.Scope
	agents, shards int
	pace           time.Duration // an agent's usual think time

	faults                    []fault // none in a calm run, which is checked strictly
	faultEvery                time.Duration
	stallChance, pounceChance float64
	duration                  time.Duration
	// lingers is set if the run goes on, idle, until all garbage should have gone.
	lingers bool
	// endsInDisaster is set if a majority loses its data at the end. The cluster may
	// then stay down, but must not give a wrong answer.
	endsInDisaster bool
}

func newScenario() scenario {
	shape := pick([][2]int{{1, 1}, {2, 2}, {3, 3}, {3, 3}, {3, 3}, {3, 3}, {4, 3}, {4, 3}, {6, 3}, {5, 5}, {7, 5}}...)
	s := scenario{
		nodes: shape[0], partitions: pick(1, 2, 4, 8),
		settings: cluster.Settings{Replicas: shape[1], MaxReads: pick(6, 10_000, 10_000)},
		config: node.Config{
			ClusterID: "sim", Dir: dataDir,
			MemoryBytes: pick[int64](2<<20, 4<<20, 16<<20),
			BodyBytes:   pick[int64](16<<10, 128<<10, 0), PoisonsBodies: true,
			SessionBytes:       pick[int64](1<<10, 8<<10, 1<<30),
			HistoryBytes:       pick[int64](1, 64<<10, 1<<30),
			RecordBytes:        pick[int64](1<<10, 1<<30, 1<<30),
			LogBytes:           pick[int64](64<<10, 256<<10, 1<<30),
			Rules:              cluster.Choices{cluster.KeyRetention: pick("1s", "1h")},
			WindowSize:         pick(2, 8, 64, 4096),
			MaxLoggedNameBytes: pick(0, 0, 8),
			MaxCheckedReads:    pick(0, 0, 2),
			CheckpointEvery:    pick(200*time.Millisecond, time.Second, 5*time.Second),
			SegmentBytes:       pick[int64](16<<10, 64<<10),
			Placement:          placement.Policy{GoneAfter: pick(2*time.Second, 5*time.Second, 20*time.Second), MovesPerNode: pick(1, 4)},
		},
		network: memnet.Conditions{Delay: spread(50*time.Microsecond, 3*time.Millisecond), Jitter: spread(10*time.Microsecond, 3*time.Millisecond)},

		hasKeys: chance(0.7), grown: chance(0.3), soonLarge: chance(0.6), alwaysTicks: chance(0.3), shortTags: chance(0.2),
		singles: pick(0, 0, 1, 2), reportChanges: pick(4, 1<<11), listedTags: pick(8, 1<<16, 1<<16),
		groups: pick(0, 1, 2), regroups: chance(0.3), roomBytes: pick[int64](0, 0, 0, 0, 0, 0, 24<<10, 96<<10),

		scope:  pick(readgate.ScopeSession, readgate.ScopeCommit),
		agents: 2 + rand.IntN(7), shards: pick(3, 10, 40), pace: spread(30*time.Millisecond, 300*time.Millisecond),

		faultEvery: spread(300*time.Millisecond, 3*time.Second), stallChance: pick(0, 0.001, 0.01),
		pounceChance: pick(0, 0.5, 1), duration: 25 * time.Second,
	}
	s.config.AgelessHistoryBytes, s.config.HistoryRetention = pick[int64](1, 16<<10), pick(0, 4*time.Second, 10*time.Second)
	s.drawLayout()
	s.version = pick(cluster.OldestVersion, cluster.OldestVersion, cluster.NewestVersion, cluster.NewestVersion, cluster.NewestVersion)
	if s.scope == readgate.ScopeCommit {
		s.config.Rules[cluster.ReadScope] = "commit"
	}
	if chance(0.25) { // so that even a few quick agents take turns
		s.config.Rules[cluster.Patience] = clientTimeout.String()
	}
	if s.lingers = chance(0.15); s.lingers {
		s.duration, s.pace, s.faultEvery = 80*time.Second, 3*s.pace, 2*s.faultEvery // long enough for keys to expire
	}
	if chance(0.95) {
		s.faults = some(1+rand.IntN(len(faults)), faults)
		// Two voters that have gone on without the third cannot survive the loss of a host.
		if !slices.ContainsFunc(s.faults, fault.losesAHost) {
			s.config.Placement.ExcuseAfter = pick(0, time.Second, 3*time.Second)
		}
		s.endsInDisaster = !s.lingers && s.nodes > 2 && chance(0.1)
	}
	return s
}

func (s *scenario) String() string {
	c := &s.config
	return fmt.Sprintf("%d nodes, %d groups (changing %t, keys %t, grown %t, soon large %t, ticks %t, short tags %t), %d partitions, %+v, scope %d, %d agents at %v on %d shards, for %v\n"+
		"memory %d, bodies %d, sessions %d, history %d for %v, record %d, log %d, keys %v, window %d, checked reads %d, checkpoints %v, %+v\nnetwork %+v, stalls %v, faults every %v: %v\nzones %q, led from %q, few keepers %t, version %d, room %d, singles %d, changes %d, listed %d",
		s.nodes, s.groups, s.regroups, s.hasKeys, s.grown, s.soonLarge, s.alwaysTicks, s.shortTags, s.partitions, s.settings, s.scope, s.agents, s.pace, s.shards, s.duration,
		c.MemoryBytes, c.BodyBytes, c.SessionBytes, c.HistoryBytes, c.HistoryRetention, c.RecordBytes, c.LogBytes, c.Rules[cluster.KeyRetention], c.WindowSize, c.MaxCheckedReads, c.CheckpointEvery, c.Placement,
		s.network, s.stallChance, s.faultEvery, s.faults, s.zones, c.Rules[cluster.LeaderZone], s.fewKeepers, s.version, s.roomBytes, s.singles, s.reportChanges, s.listedTags)
}
