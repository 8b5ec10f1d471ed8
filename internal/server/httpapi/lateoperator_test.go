package httpapi_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

const (
	forcedImport = "POST " + operator.ImportPath + "?overwrite=true"
	setSettings  = "PATCH " + operator.SettingsPath
)

// lag slows a follower's links, though not so much that it loses its leader.
func lag(c *nodetest.Cluster, follower int) {
	for _, other := range []int{(follower + 1) % 3, (follower + 2) % 3} {
		c.Net.SetPath(nodetest.Address(follower), nodetest.Address(other), memnet.Conditions{Delay: 350 * time.Millisecond})
		c.Net.SetPath(nodetest.Address(other), nodetest.Address(follower), memnet.Conditions{Delay: 350 * time.Millisecond})
	}
	time.Sleep(10 * time.Second)
}

func batchOf(t *testing.T, shard, text string) string {
	var b strings.Builder
	w := archive.NewWriter(&b, archive.Header{})
	equal(t, "the batch's error", errors.Join(w.Write(&archive.Shard{Name: shard, Content: []byte(text)}), w.End(nil)), nil)
	return b.String()
}

// asCommand returns the headers of a request of a command that has an age.
func asCommand(id string, age time.Duration) string {
	return fmt.Sprintf("%s\r\n%s: %s\r\n%s: %s\r\n%s: %d", asAdmin, adminapi.CommandIDHeader, id, operator.CommandKeyHeader, rand.Text(), adminapi.CommandAgeHeader, age.Milliseconds())
}

func TestAPurgeAtALaggingNodeErasesNoLaterText(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		sound, lagging := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
		const notes = operator.ShardPath + "?name=notes"
		sound.do("PUT "+notes, "hunter2", asAdmin).ok()
		lag(c, follower)
		look := lagging.send("GET "+operator.HistoryPath+"?name=notes&latest=true", "", asAdmin) // with which a purge begins
		time.Sleep(200 * time.Millisecond)
		sound.do("PUT "+notes, "clean", asAdmin).ok()
		if a := answerOn(t, look); a.status == http.StatusOK {
			t.Errorf("the purge was given the later version: %s", a.body)
		}
	})
}

func TestAnImportThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		sound, held := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
		held.do("GET /s/a/v1/session", "", asAdmin).ok()
		cut()
		first := held.send(forcedImport, batchOf(t, "plan", "draft"), asAdmin)
		time.Sleep(2 * time.Second)
		sound.do(forcedImport, batchOf(t, "plan", "corrected"), asAdmin).ok()
		c.Net.Heal()
		answerOn(t, first)
		equal(t, "the plan", sound.do("GET /s/a/v1/shards/plan", "", asAdmin).ok().body, "corrected")
	})
}

func TestAnImportThatWritesNothingOverrulesOneThatHangs(t *testing.T) {
	for other, want := range map[string]string{"a/b/plan": "good", "a/c/plan": "draft"} {
		withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
			sound, held := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
			for _, shard := range []string{"a/b/plan", "a/c/plan"} {
				held.do(forcedImport, batchOf(t, shard, "good"), asAdmin).ok()
			}
			cut()
			first := held.send(forcedImport, batchOf(t, "a/b/plan", "draft"), asCommand("first", 0))
			time.Sleep(2 * time.Second)
			sound.do(forcedImport, batchOf(t, other, "good"), asCommand("second", 0)).ok()
			c.Net.Heal()
			answerOn(t, first)
			equal(t, "the plan after an import of "+other, sound.do("GET /s/a/v1/shards/a/b/plan", "", asAdmin).ok().body, want)
		})
	}
}

// The second command comes at each moment of the first.
func TestASlowCommandUndoesNoLaterOneAtAnyMoment(t *testing.T) {
	type request struct{ line, body string }
	const drain = operator.DrainPath + "?node=2"
	for name, c := range map[string]struct{ first, second request }{
		"import":   {request{forcedImport, batchOf(t, "plan", "draft")}, request{forcedImport, batchOf(t, "plan", "corrected")}},
		"settings": {request{setSettings, `{"observe": "true"}`}, request{setSettings, `{"observe": "false"}`}},
		"drain":    {request{"DELETE " + drain, ""}, request{"PUT " + drain, ""}},
	} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, _ func()) {
				sound, lagging := pipeNode(t, nodes.Nodes[leader], 0), pipeNode(t, nodes.Nodes[follower], 0)
				must := func(a answer) { equal(t, "whether a command was carried out: "+a.body, a.status < 300, true) }
				lag(nodes, follower)
				for after := 100 * time.Millisecond; after < 7*time.Second; after += 300 * time.Millisecond {
					sound.do("PUT "+operator.ShardPath+"?name=plan", "old", asAdmin).ok()
					must(sound.do("DELETE "+drain, "", asAdmin))
					time.Sleep(2 * time.Second)
					first := lagging.send(c.first.line, c.first.body, asAdmin)
					time.Sleep(after)
					must(sound.do(c.second.line, c.second.body, asAdmin))
					answerOn(t, first)
					time.Sleep(2 * time.Second)
					m, plan := nodes.Nodes[leader].Map(), sound.do("GET "+operator.ShardPath+"?name=plan", "", asAdmin).body
					if plan == "draft" || m.Settings.Rules.Observe || m.Node(2).Drained() != (name == "drain") {
						t.Fatalf("the first command undid one that came %v later", after)
					}
				}
				must(lagging.do(c.first.line, c.first.body, asAdmin)) // if nothing comes between
			})
		})
	}
}

func TestSettingsThatChangeNothingOverruleAChangeThatHangs(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		sound, held := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
		held.do(setSettings, `{"observe": "false"}`, asAdmin).ok()
		rules := c.Nodes[leader].Map().Settings.Rules.Version
		cut()
		first := held.send(setSettings, `{"observe": "true"}`, asAdmin)
		time.Sleep(2 * time.Second)
		sound.do(setSettings, `{"observe": "false"}`, asAdmin).ok()
		c.Net.Heal()
		equal(t, "the first's status", answerOn(t, first).status, http.StatusServiceUnavailable)
		equal(t, "the rules' version, with which observe mode's report would begin anew", c.Nodes[leader].Map().Settings.Rules.Version, rules)
	})
}

func TestAChangeOfTheClusterIsAsOldAsItsCommand(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		s := pipeNode(t, c.Nodes[leader], 0)
		time.Sleep(time.Minute)
		s.do(setSettings, `{"read-scope": "commit"}`, asAdmin).ok()
		time.Sleep(10 * time.Second)
		const held = "\r\n" + adminapi.HeldSinceHeader + ": 1"
		for _, headers := range []string{asAdmin + held, asCommand("a", 11*time.Second) + held} {
			equal(t, "a removal's status", s.do(fmt.Sprint("DELETE /v1/cluster/nodes/", follower), "", headers).status, http.StatusPreconditionFailed)
			equal(t, "a change's status", s.do(setSettings, `{"read-scope": "session"}`, headers).status, http.StatusPreconditionFailed)
		}
		s.do(setSettings, `{"read-scope": "session"}`, asCommand("b", 9*time.Second)+held).ok()
	})
}

func TestASlowCommandIsNotRefusedForAgentsWritesOrItsOwn(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, _ int, _ func()) {
		s := pipeNode(t, c.Nodes[leader], 0)
		s.do(forcedImport, batchOf(t, "plan", "old"), asAdmin).ok()
		time.Sleep(time.Minute)
		s.do("GET /s/a/v1/shards/plan", "", asAdmin).ok()
		s.do("PUT /s/a/v1/shards/plan", "an agent's", asAdmin).ok()
		for range 3 { // the second leaves a note
			s.do(forcedImport, batchOf(t, "plan", "new"), asCommand("import", 30*time.Second)).ok()
			s.do(forcedImport, batchOf(t, "other", "new"), asAdmin).ok()
			s.do(forcedImport, batchOf(t, "other", "new"), asCommand("import", 30*time.Second)).ok()
		}
		s.do("GET /s/b/v1/shards/log", "", asAdmin)
		s.do("PUT /s/b/v1/shards/log", "an agent's", asAdmin).ok()
		s.do("DELETE "+operator.ErasePath+"?name=log", "", asCommand("purge", 1<<39*time.Millisecond)).ok()
	})
}

func TestCommandsThatAffirmTheSettingsTogetherAllSucceed(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, _, follower int, _ func()) {
		lag(c, follower)
		var all sync.WaitGroup
		for _, n := range c.Nodes {
			s := pipeNode(t, n, 0)
			for range 4 {
				sent := s.send(setSettings, `{"observe": "false"}`, asAdmin)
				all.Go(func() { equal(t, "the status", answerOn(t, sent).status, http.StatusOK) })
			}
		}
		all.Wait()
	})
}

func TestAForcedImportOfABusyShardGetsThroughAtALaggingNode(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		lagging, third := pipeNode(t, c.Nodes[follower], 0), (leader+2)%3
		// A commit that gives way to another tries again at once, so on the fake clock its rounds must take time.
		c.Net.SetPath(nodetest.Address(third), nodetest.Address(leader), memnet.Conditions{Delay: 10 * time.Millisecond})
		lag(c, follower)
		sent := lagging.send(forcedImport, batchOf(t, "log", "imported"), asAdmin)
		for range 100 {
			_, err := c.Nodes[third].Gateway().Commit(t.Context(), gateway.CommitRequest{
				Session: "agent", Scope: readgate.ScopeCommit, Forced: true, Writes: []readgate.Write{{Shard: "log", Content: []byte("more")}},
			})
			equal(t, "an agent's error", err, nil)
			time.Sleep(250 * time.Millisecond)
		}
		equal(t, "the import's status", answerOn(t, sent).status, http.StatusOK)
	})
}

// stampFrom sends a command's first change, which must only get a stamp. It returns the header for the next, from a command of some age.
func stampFrom(t *testing.T, s *pipedNode, line, body, header string, age time.Duration) string {
	t.Helper()
	a := s.do(line, body, asCommand("first", 0)+header).want(http.StatusPreconditionFailed, readgate.PreconditionFailed)
	stamp := a.header.Get(adminapi.CommandStampHeader)
	if stamp == "" {
		t.Fatalf("the answer has no stamp: %s", a.body)
	}
	return "\r\n" + adminapi.CommandStampHeader + ": " + adminapi.Stamped(stamp, age)
}

const unstamped = "\r\n" + adminapi.CommandStampHeader + ": " + adminapi.NoStamp

func TestAStampDatesARequestThatTheNetworkHasHeldAtAnyNode(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		sound, other := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
		draft := batchOf(t, "plan", "draft")
		for _, at := range []*pipedNode{sound, other} {
			sound.do(forcedImport, batchOf(t, "plan", "earlier"), asAdmin).ok()
			time.Sleep(time.Second)
			stamped := stampFrom(t, sound, forcedImport, draft, unstamped, 0)
			time.Sleep(3 * time.Second)
			at.do(forcedImport, draft, asCommand("first", 0)+stamped).ok() // since nothing came after it
			time.Sleep(time.Second)

			stamped = stampFrom(t, sound, forcedImport, draft, unstamped, 0)
			time.Sleep(time.Second)
			sound.do(forcedImport, batchOf(t, "plan", "corrected"), asCommand("second", 0)).ok()
			time.Sleep(time.Second)
			late := at.do(forcedImport, draft, asCommand("first", 0)+stamped).want(http.StatusPreconditionFailed, readgate.PreconditionFailed)
			equal(t, "the new stamp", late.header.Get(adminapi.CommandStampHeader), "")
		}
	})
}

func TestAStampFromBeforeAnElectionIsReplaced(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		old, other := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
		draft := batchOf(t, "plan", "draft")
		stamped := stampFrom(t, old, forcedImport, draft, unstamped, 0)
		old.do(fmt.Sprint("PUT ", operator.LeadPath, "?node=", follower), "", asAdmin)
		time.Sleep(5 * time.Second)
		stamped = stampFrom(t, other, forcedImport, draft, stamped, 5*time.Second)
		old.do(forcedImport, draft, asCommand("first", 5*time.Second)+stamped).ok()
	})
}

// A stamp that is slow to arrive dates its command early.
func TestAScriptsLastCommandDoesNotOvertakeItsNext(t *testing.T) {
	withOneNode(t, func(t *testing.T, s *pipedNode) {
		const eachWay = 200 * time.Millisecond
		s.do(forcedImport, batchOf(t, "plan", "first"), asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		next := batchOf(t, "plan", "second")
		stamped := stampFrom(t, s, forcedImport, next, unstamped, 2*eachWay)
		time.Sleep(2 * eachWay)
		s.do(forcedImport, next, asCommand("first", 2*eachWay)+stamped).ok()
	})
}

func TestAResetEndsNoReadFromAfterItsCommandBegan(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, _ int, _ func()) {
		s := pipeNode(t, c.Nodes[leader], 0)
		const plan = operator.ShardPath + "?name=plan"
		s.do("PUT "+plan, "1", asAdmin).ok()
		s.do("GET /s/a/v1/shards/earlier", "", asAdmin)
		time.Sleep(5 * time.Second)
		s.do("GET /s/a/v1/shards/plan", "", asAdmin).ok()
		s.do("PUT "+plan, "2", asAdmin).ok()
		time.Sleep(time.Second)
		s.do("DELETE "+operator.SessionPath+"?name=a", "", asCommand("reset", 3*time.Second))
		equal(t, "the stale commit's status", s.do("PUT /s/a/v1/shards/out", "x", asAdmin).status, http.StatusConflict)
	})
}

func TestAnImportOfAnUnchangedFileOvertakesNoneIntoAnotherFolder(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, _ int, _ func()) {
		s := pipeNode(t, c.Nodes[leader], 0)
		for _, shard := range []string{"README.md", "docs/same"} {
			s.do(forcedImport, batchOf(t, shard, "same"), asAdmin).ok()
		}
		time.Sleep(time.Minute)
		s.do(forcedImport, batchOf(t, "README.md", "same"), asCommand("job", 0)).ok()
		s.do(forcedImport, batchOf(t, "docs/plan", "new"), asCommand("long", 10*time.Second)).ok()
		s.do(forcedImport, batchOf(t, "docs/same", "same"), asCommand("long", 10*time.Second)).ok()
	})
}
