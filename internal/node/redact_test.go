package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// password is in every text of a shard that is to be purged. No compression shortens it.
const password = "Zq8vK2xW7mB4nJ9cT5yH"

var passwords = [][]byte{[]byte(password)}

func playLeak(t *testing.T, options nodetest.Options, test func(*stage)) {
	configure := options.Configure
	options.Configure = func(cfg *node.Config) {
		if roomy(cfg); configure != nil {
			configure(cfg)
		}
	}
	play(t, options, func(s *stage) {
		s.set(cluster.Parts, "tasks")
		s.set(cluster.Merge, "log=log")
		time.Sleep(time.Second)
		test(s)
	})
}

// wantNothingShown looks where a file may have the text in a compressed form.
func (s *stage) wantNothingShown(sessions ...string) {
	s.t.Helper()
	for _, i := range s.all() {
		for _, session := range sessions {
			if reads := s.Do(fmt.Sprint(session, " reads node=", i)); strings.Contains(reads, password) {
				s.t.Fatalf("%s has read %.300s", session, reads)
			}
		}
		if commits := fmt.Sprintf("%+v", readSetsOf(s.recorded(i, record.Query{ReadSets: true}))); strings.Contains(commits, password) {
			s.t.Fatalf("the record on node %d has the password", i)
		}
	}
}

func readSetsOf(page record.Page) (sets []record.ReadSet) {
	for _, c := range page.Commits {
		if c.ReadSet != nil {
			sets = append(sets, *c.ReadSet)
		}
	}
	return sets
}

func TestAPurgeRedactsSessionsAndOutcomesAndChangesNoVerdict(t *testing.T) {
	playLeak(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		run := func(script string) { s.t.Helper(); s.Run(strings.ReplaceAll(script, "PW", password)) }
		run(`
			owner put tasks #\sPW\nopen:PW\n           => accepted v1
			ann takeline tasks open ann key=take       => accepted v2 ann:PW
			ann put plan x                             => accepted v3
			bob get tasks?section:PW                   => v2 # PW\nann:PW\n
			cat get tasks?section:PW                   => v2 # PW\nann:PW\n
			dan get tasks?section:PW                   => v2 # PW\nann:PW\n
			new append tasks more\n                    => accepted v4
			cat put trip x key=k                       => stale_read tasks?section:PW:v2>v4
			dan reset                                  => done
			eve copy bob                               => copied 1
		`)
		s.purge(0, "tasks")
		s.anyWiping(passwords) // as the purge's route has every node hear of it
		run(`
			ann takeline tasks open ann key=take       => accepted v2 [purged] replayed
			cat put trip x key=k                       => stale_read tasks:v2>v4 replayed
			bob put trip x                             => stale_read tasks:v2>v5
		`)
		s.awaitWipes(passwords)
		s.wantNothingShown("ann", "bob", "cat", "dan", "eve")
		run(`
			cat put trip x key=k                       => stale_read tasks:v2>v4 replayed
			ann takeline tasks open ann key=take       => accepted v2 [purged] replayed
			dan put note x                             => accepted v6
		`)
		for _, agent := range []string{"ann", "bob", "cat", "eve"} {
			s.getsThroughByReadingAgain(agent, "tasks")
		}
	})
}

// getsThroughByReadingAgain is for a session that has read a shard before its purge.
func (s *stage) getsThroughByReadingAgain(agent string, shards ...string) {
	s.t.Helper()
	commit := fmt.Sprint(agent, " put last/", agent, " x")
	if got := s.Do(commit); !strings.HasPrefix(got, "stale_read") {
		s.t.Fatalf("%s, whose reads are from before the purge, got %s", agent, got)
	}
	for _, shard := range shards {
		s.Do(agent + " get " + shard)
	}
	s.mustAccept(commit)
}

func TestAPurgeRedactsWhatASessionHasMerged(t *testing.T) {
	playLeak(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		ann, bob := s.plainAgent("ann", 0), s.plainAgent("bob", 1)
		ann.mustPut("log", "- one\n", readgate.Accepted)
		bob.mustPut("log", bob.get("log")+"- two\n", readgate.Accepted)
		if outcome := ann.mustPut("log", "- one\n- "+password+"\n", readgate.Accepted); outcome.Merged == nil {
			s.t.Fatal("nothing was merged")
		}
		s.purge(0, "log")
		s.awaitWipes(passwords)
		s.getsThroughByReadingAgain("ann", "log")
	})
}

// A relay stores a commit's events before the sequencer has seen that they rest on a session from before its redaction.
func TestAGatewayJudgesByNoSessionThatItKeptFromBeforeAPurge(t *testing.T) {
	playLeak(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		s.setGroups(1)
		s.Do("owner put tasks " + password)
		each := func(format string) {
			for agent := range 24 {
				s.Do(fmt.Sprintf("agent%d %s node=%d", agent, strings.ReplaceAll(format, "#", fmt.Sprint(agent)), agent%4))
			}
		}
		for line := range 5 {
			each(fmt.Sprintf("get tasks?lines:%s%d", password, line))
		}
		each("put plan# x")
		s.purge(0, "tasks")
		s.awaitWipes(passwords)
		each("put plan# y")
		time.Sleep(time.Second)
		s.anyWiping(passwords)
	})
}

func TestAQuestionThatWaitsAcrossAPurgeIsNotKept(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"its node is paused": 10 * time.Second, "it is cut off": 3500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			playLeak(t, nodetest.Options{Nodes: 5}, func(s *stage) {
				leader, slow, _ := s.roles()
				s.Do("owner put tasks " + password)
				time.Sleep(time.Second)
				s.Net.Pause(nodetest.Address(slow))
				var asking sync.WaitGroup
				arrived, g := time.Now(), s.Nodes[slow].Gateway()
				for i := range 12 {
					asking.Go(func() {
						if away > 4*time.Second { // its process looks at the request only now
							time.Sleep(away)
						}
						ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
						defer cancel()
						request := gateway.ReadRequest{Session: fmt.Sprint("ann", i), Shard: "tasks", Question: readgate.Line.Of(password), Arrived: arrived}
						if _, receipt, err := g.Read(ctx, request); err == nil {
							g.Announce(receipt)
							g.Settle(receipt, true)
						}
					})
				}
				_, err := s.Nodes[leader].Gateway().Commit(s.t.Context(), gateway.CommitRequest{
					Session: readgate.SystemSession("rm"), Scope: readgate.ScopeCommit, Forced: true,
					Writes: []readgate.Write{{Shard: "tasks", Kind: readgate.Delete, Purge: true}, {Shard: readgate.PurgesShard, Kind: readgate.Delete}},
				})
				s.must(err)
				time.Sleep(time.Until(arrived.Add(away)))
				s.Net.Resume(nodetest.Address(slow))
				asking.Wait()
				time.Sleep(2 * time.Second)
				s.awaitWipes(passwords)
			})
		})
	}
}

func TestTheEndOfAnUpgradeRedactsForEarlierPurges(t *testing.T) {
	playLeak(t, nodetest.Options{Nodes: 3, Version: 9}, func(s *stage) {
		s.Run(strings.ReplaceAll(`owner put tasks open:PW\n => accepted v1`+"\n ann takeline tasks open ann key=take => accepted v2 ann:PW", "PW", password))
		s.purge(0, "tasks")
		s.awaitWipes(nil)
		_, err := s.Nodes[0].Finalize(s.t.Context())
		s.must(err)
		s.awaitWipes(passwords)
		s.getsThroughByReadingAgain("ann", "tasks")
	})
}

// A leakage is a random history in which agents spread the text of the shards tasks and log.
type leakage struct {
	*stage
	random *rand.Rand
	agents []string
	// holds is set for an agent whose memory has some of the text.
	holds map[string]bool
	// verdicts has that of each commit with a key.
	verdicts map[string]string
	steps    int
}

func (l *leakage) up() int {
	up := slices.DeleteFunc(l.all(), func(i int) bool { return l.Nodes[i] == nil })
	return up[l.random.IntN(len(up))]
}

// commit notes the verdict, if there is one.
func (l *leakage) commit(agent, writes string) string {
	request := fmt.Sprint(agent, " ", writes, " key=k", l.steps)
	verdict, _, _ := strings.Cut(l.Do(request), " ")
	if verdict == "accepted" || verdict == "stale_read" {
		l.verdicts[request] = verdict
	}
	return verdict
}

func (l *leakage) rewriteTasks() {
	text := fmt.Sprintf("# %s\nrevision %d %x\n", password, l.steps, noise([]int{0, 1000, 6000}[l.random.IntN(3)]))
	for i := range 6 {
		text += fmt.Sprintf("open:%d:%s\n", i, password)
	}
	l.must(l.force(l.up(), readgate.Write{Shard: "tasks", Content: []byte(text), Trash: readgate.Trash(l.random.IntN(2))}))
}

func (l *leakage) step() {
	l.steps++
	agent, other := l.agents[l.random.IntN(len(l.agents))], l.agents[l.random.IntN(len(l.agents))]
	asks := func(question string) {
		l.Do(fmt.Sprint(agent, " get tasks?", question, []string{"", " answer=broken", " answer=lost", fmt.Sprint(" call=", l.steps)}[l.random.IntN(4)]))
		l.holds[agent] = true
	}
	switch l.random.IntN(15) {
	case 0:
		l.rewriteTasks()
	case 1, 2:
		asks("section:" + password)
	case 3:
		if l.commit(agent, "takeline tasks open "+agent) == "accepted" {
			l.holds[agent] = true
		}
	case 4, 5:
		l.commit(agent, fmt.Sprint("put plans/", l.steps, " x offer=o"))
	case 6: // which replaces its stale reads
		l.Do(agent + " get tasks")
		l.Do(agent + " get log")
		l.holds[agent] = true
	case 7:
		if l.Do(agent+" reset") == "done" {
			l.holds[agent] = false
		}
	case 8:
		if agent != other && !strings.HasPrefix(l.Do(agent+" copy "+other), "unavailable") && l.holds[other] {
			l.holds[agent] = true
		}
	case 9: // a long session is stored in parts, and its read sets as differences or packs
		for i := range []int{40, 200}[l.random.IntN(2)] {
			l.Do(fmt.Sprint(agent, " get library/", i))
		}
	case 10: // so many that a rejection's list is an attachment
		for i := range 40 {
			asks(fmt.Sprintf("lines:%s%d%x", password, i, noise(480)))
		}
	case 11:
		merging := l.plainAgent(agent, l.up())
		text := merging.get("log")
		l.must(l.force(l.up(), readgate.Write{Shard: "log", Kind: readgate.Append, Content: fmt.Appendf(nil, "- %d\n", l.steps)}))
		merging.put("log", fmt.Sprint(text, "- ", password, l.steps, "\n"))
		l.holds[agent] = true
	case 12:
		l.stageInVain(l.up(), readgate.SystemSession("rm"), removal("tasks", readgate.TrashUntilExpired))
	case 13:
		time.Sleep(time.Duration(l.random.IntN(25)) * time.Second)
	case 14:
		l.disturb()
	}
}

// disturb brings back the node that is down, or else crashes or drains one.
func (l *leakage) disturb() {
	if down := slices.Index(l.Nodes, nil); down >= 0 {
		l.Restart(down)
		l.AwaitReady()
	} else if spare := cluster.NodeID(len(l.Nodes) - 1); spare > 2 && l.random.IntN(2) == 0 {
		l.must(l.Nodes[0].SetDrained(l.t.Context(), spare, !l.Nodes[0].Map().Node(spare).Drained()))
	} else {
		l.Crash(l.up())
	}
	time.Sleep(3 * time.Second)
}

func TestNoFileHasAPurgedTextAfterARandomHistory(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			playLeak(t, nodetest.Options{Nodes: 3 + random.IntN(3)}, func(s *stage) {
				playLeakage(&leakage{stage: s, random: random, agents: strings.Fields("ann bob cat dan eve"), holds: map[string]bool{}, verdicts: map[string]string{}})
			})
		})
	}
}

func playLeakage(l *leakage) {
	if l.random.IntN(3) == 0 {
		l.setGroups(1)
	}
	l.rewriteTasks()
	l.must(l.force(0, readgate.Write{Shard: "log", Content: []byte("- 0\n")}))
	for range 60 {
		l.step()
	}
	l.purge(l.up(), "tasks")
	l.purge(l.up(), "log")
	for range 3 { // forks race with the redaction
		l.anyWiping(passwords)
		l.Do(fmt.Sprint("heir", l.steps, " copy ", l.agents[l.random.IntN(len(l.agents))]))
		l.steps++
		time.Sleep(time.Duration(l.random.IntN(3000)) * time.Millisecond)
		l.disturb()
	}
	if slices.Contains(l.Nodes, nil) {
		l.disturb()
	}
	l.awaitWipes(passwords)
	l.wantNothingShown(l.agents...)
	for _, agent := range l.agents {
		if got := l.Do(fmt.Sprint(agent, " put last/", agent, " x")); l.holds[agent] && !strings.HasPrefix(got, "stale_read") || strings.Contains(got, password) {
			l.t.Errorf("%s, who has read what was purged, got %.300s", agent, got)
		}
		l.Do(agent + " get tasks")
		l.Do(agent + " get log")
		l.mustAccept(fmt.Sprint(agent, " put final/", agent, " x"))
	}
	for request, verdict := range l.verdicts {
		// A list that was an attachment has been dropped.
		if got := l.Do(request); !strings.HasPrefix(got, verdict) && (got != "key_expired" || verdict == "accepted") || strings.Contains(got, password) {
			l.t.Errorf("%s got %s, and now gets %.300s", request, verdict, got)
		}
	}
	l.anyWiping(passwords)
}
