package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

func (s *stage) chooseAll(choices cluster.Choices) {
	_, err := s.Nodes[0].Choose(s.t.Context(), choices)
	s.must(err)
	time.Sleep(time.Second)
}

func TestADeclarationStarvesNoAgentThatIsAtWork(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]cluster.Choices{"the first": {}, "a change": {cluster.Merge: "board=list", cluster.MergeStamp: "board=Updated:"}} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.chooseAll(before)
				s.plainAgent("creator", 0).mustPut("board", board, readgate.Accepted)
				others := 0
				change := func(old, updated string) {
					others++
					other := s.plainAgent(fmt.Sprint("other", others), others)
					other.mustPut("board", strings.Replace(other.get("board"), old, updated, 1), readgate.Accepted)
				}
				bob, reader := s.plainAgent("bob", 1), s.plainAgent("reader", 2)
				bob.mustPut("board", strings.Replace(bob.get("board"), "[ ] T1", "[bob] T1", 1), readgate.Accepted)
				change("[ ] T2", "[x] T2")
				bob.get("board")
				bob.mustPut("plan", "first", readgate.Accepted)
				reader.mustPut("notes", "first", readgate.Accepted)
				cy := s.plainAgent("cy", 0)
				cy.mustPut("board", strings.Replace(cy.get("board"), "[ ] T6", "[cy] T6", 1), readgate.Accepted)
				s.chooseAll(cluster.Choices{cluster.Merge: "board=list", cluster.MergeID: "board=T[0-9]+"})

				bob.get("board")
				reader.get("board")
				change("[ ] T3", "[x] T3")
				bob.mustPut("plan", "second", readgate.Accepted)
				reader.mustPut("notes", "second", readgate.StaleRead)
				cy.mustPut("board", strings.Replace(cy.get("board"), "job 5", "job 5, soon", 1), readgate.Accepted)
				change("[bob] T1", "[cancelled] T1")
				cy.mustPut("board", strings.Replace(cy.copies["board"], "- [cy] T6 job 6\n", "", 1), readgate.Accepted)
				bob.mustPut("plan", "third", readgate.StaleRead)

				s.must(bob.reset())
				bob.mustPut("next plan", "first", readgate.Accepted)
				bob.get("board")
				change("[ ] T4", "[x] T4")
				bob.mustPut("next plan", "second", readgate.StaleRead)
			})
		})
	}
}

func TestAMergeThatHasGot503IsJudgedByItsOwnText(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ sent, want string }{
		"it fits":      {"[1,20]", "accepted v3"},
		"it conflicts": {"[11,2]", "stale_read list:v1>v2 replayed"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				s.chooseAll(cluster.Choices{cluster.Merge: "list=list"})
				s.Run(`owner put list [1,2] => accepted v1
					agent get list => v1 [1,2]
					owner put list [10,2] => accepted v2`)
				put := "agent put list " + c.sent + " key=k"
				_, other := s.refuseInAnOutage(put)
				s.on(other, "sleep 5s", put+" => "+c.want)
			})
		})
	}
}

func TestNoMarkIsStoredAfterAChangeOfKindOrSeveralChanges(t *testing.T) {
	t.Parallel()
	for _, changes := range [][]cluster.Choices{
		{{cluster.Merge: "deal/=log"}},
		{{cluster.Merge: "deal/=sections"}},
		{{cluster.Deal: "list/=[ ]=>[offered *]"}, {cluster.Merge: "deal/=list\nlog/=log"}},
		{{cluster.Deal: "deal/=[ ]=>[held *]"}, {cluster.Deal: "deal/=[ ]=>[taken *]"}},
	} {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			playDeclared(t, 1, func(s *stage) {
				const list = "- [ ] T1\n- [ ] T2\n"
				ann, bob, request := s.plainAgent("ann", 0), s.plainAgent("bob", 0), gateway.ReadRequest{Shard: "deal/a", Dealt: true}
				version := ann.mustPut("deal/a", list, readgate.Accepted).Position
				ann.read(request)
				claim := strings.Replace(bob.read(request), "[ ]", "[x]", 1)
				for _, change := range changes {
					s.chooseAll(change)
				}
				if holds, err := bob.gateway().Holds(s.t.Context(), "bob", "deal/a", version.Made(), 0); holds || err != nil {
					s.t.Errorf("a 304 would leave bob his marks: %v", err)
				}
				_, err := bob.gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Writes: []readgate.Write{{Shard: "deal/a", Content: []byte(claim)}}})
				if err == nil || !strings.Contains(err.Error(), "on offer") || s.stored("deal/a") != list {
					s.t.Errorf("the PUT got %v, and left %q", err, s.stored("deal/a"))
				}
				bob.mustPut("deal/a", strings.Replace(bob.read(request), "[ ]", "[x]", 1), readgate.Accepted)
			})
		})
	}
}

func TestABusyYAMLShardKeepsItsLimit(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.chooseAll(cluster.Choices{cluster.Valid: "runs=yaml"})
		s.plainAgent("creator", 0).mustPut("runs", strings.Repeat("- "+strings.Repeat("a", 97)+"\n", 80), readgate.Accepted)
		var all sync.WaitGroup
		for i := range 16 {
			text := "- c\n"
			if i%4 == 3 {
				text = "- " + strings.Repeat("b", 250<<10) + "\n"
			}
			all.Go(func() {
				for range 4 {
					_, err := s.Nodes[i%3].Gateway().Commit(s.t.Context(), gateway.CommitRequest{
						Session: fmt.Sprint("agent", i), Writes: []readgate.Write{{Shard: "runs", Kind: readgate.Append, Content: []byte(text)}},
					})
					if isLarge := len(text) > 4; isLarge != (err != nil) {
						s.t.Errorf("an append of %d bytes got %v", len(text), err)
					}
				}
			})
			time.Sleep(hop)
		}
		all.Wait()
	})
}

func TestAChangeThatIsTakenBackDoesNotHideAnEarlierText(t *testing.T) {
	playDeclared(t, 1, func(s *stage) {
		s.plainAgent("creator", 0).mustPut("ids/a", board, readgate.Accepted)
		ann, bob := s.plainAgent("ann", 0), s.plainAgent("bob", 0)
		change := func(old, updated string) {
			ann.mustPut("ids/a", strings.Replace(ann.get("ids/a"), old, updated, 1), readgate.Accepted)
		}
		sent := strings.Replace(bob.get("ids/a"), "[ ] T2", "[bob] T2", 1)
		change("[ ] T1", "[ann] T1")
		bob.mustPut("ids/a", sent, readgate.Accepted)
		change("[ ] T3", "[ann] T3")
		bob.get("ids/a")
		change("[ann] T3", "[ ] T3")
		bob.get("ids/a")
		change("[ ] T6", "[ann] T6")
		bob.mustPut("ids/a", strings.Replace(sent, "[bob]", "[done]", 1), readgate.StaleRead)
		bob.mustPut("ids/a", strings.Replace(bob.get("ids/a"), "[bob]", "[done]", 1), readgate.Accepted)
	})
}

func TestAReaderOfManyBusyLogsIsAnsweredAndBlocksNoWriter(t *testing.T) {
	playDeclared(t, 3, func(s *stage) {
		const logs = 48
		lead := s.plainAgent("lead", 0)
		appendTo := func(log int) {
			s.plainAgent(fmt.Sprint("writer", log), log).commit(readgate.Write{Shard: fmt.Sprint("log/", log), Kind: readgate.Append, Content: []byte("a line\n")})
		}
		for log := range logs {
			appendTo(log)
			lead.get(fmt.Sprint("log/", log))
			appendTo(log)
		}
		lead.mustPut("summary", "while they are quiet", readgate.Accepted)
		var all sync.WaitGroup
		var over atomic.Bool
		for log := range logs {
			all.Go(func() {
				for !over.Load() {
					began := time.Now()
					if appendTo(log); time.Since(began) > time.Second {
						s.t.Errorf("an append took %v", time.Since(began))
					}
				}
			})
		}
		time.Sleep(20 * hop)
		lead.mustPut("summary", "while they are busy", readgate.StaleRead)
		over.Store(true)
		all.Wait()
	})
}

func TestMergesIntoALargeLogAreStoredAsTheirChanges(t *testing.T) {
	playDeclared(t, 3, func(s *stage) {
		const writers = 24
		first := strings.Repeat("a line of a log that has grown large\n", 8000)
		s.plainAgent("creator", 0).mustPut("log/a", first, readgate.Accepted)
		agents := make([]*plainAgent, writers)
		for i := range agents {
			agents[i] = s.plainAgent(fmt.Sprint("agent", i), i)
			agents[i].get("log/a")
		}
		sent := 0
		for _, t := range s.measure(func() {
			var all sync.WaitGroup
			for _, a := range agents {
				all.Go(func() { a.mustPut("log/a", first+a.name+"\n", readgate.Accepted) })
			}
			all.Wait()
		}) {
			sent += t.bytes
		}
		if lines := strings.Count(s.stored("log/a"), "agent"); lines != writers || sent > writers*len(first)/2 {
			s.t.Errorf("%d lines were added, and the nodes sent each other %d bytes", lines, sent)
		}
	})
}
