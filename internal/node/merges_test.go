package node_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/gateway/deal"
	"readgate/internal/node/nodetest"
)

var declarations = cluster.Choices{
	cluster.Merge:      "log/=log\nidlog/=log\nlist/=list\nids/=list\nsections/=sections\nnumbers/=numbers:1%\nstamp/=list\ndrops/=list\ndeal/=list",
	cluster.MergeID:    "idlog/=T[0-9]+\nids/=T[0-9]{1,4}",
	cluster.MergeStamp: "stamp/=Last updated",
	cluster.MergeDrops: "drops/=1",
	cluster.Deal:       "deal/=[ ]=>[offered *]",
}

const board = "# Board\n\nSign a task before you start.\n\n## Open\n" +
	"- [ ] T1 job 1\n- [ ] T2 job 2\n- [ ] T3 job 3\n- [ ] T4 job 4\n- [ ] T5 job 5\n- [ ] T6 job 6\n\n## Done\n- [x] T0 job 0\n"

func playDeclared(t *testing.T, nodes int, test func(*stage)) {
	play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
		_, err := s.Nodes[0].Choose(s.t.Context(), declarations)
		s.must(err)
		time.Sleep(time.Second)
		test(s)
	})
}

// A plainAgent has a copy of each shard that it has fetched or put.
type plainAgent struct {
	*stage
	name   string
	node   int
	copies map[string]string
}

func (s *stage) plainAgent(name string, node int) *plainAgent {
	return &plainAgent{s, name, node % len(s.Nodes), map[string]string{}}
}

func (a *plainAgent) gateway() *gateway.Gateway { return a.Nodes[a.node].Gateway() }

func (a *plainAgent) read(request gateway.ReadRequest) string {
	request.Session = a.name
	doc, receipt, err := a.gateway().Read(a.t.Context(), request)
	if err != nil {
		a.t.Error(err)
		return ""
	}
	a.gateway().Announce(receipt)
	a.gateway().Settle(receipt, true)
	time.Sleep(20 * hop) // as it thinks
	return string(doc.Content)
}

func (a *plainAgent) get(shard string) string {
	a.copies[shard] = a.read(gateway.ReadRequest{Shard: shard})
	return a.copies[shard]
}

func (a *plainAgent) commit(w readgate.Write) readgate.Outcome {
	outcome, err := a.gateway().Commit(a.t.Context(), gateway.CommitRequest{Session: a.name, Writes: []readgate.Write{w}})
	if err != nil {
		a.t.Error(err)
	}
	return outcome
}

func (a *plainAgent) put(shard, text string) readgate.Outcome {
	outcome := a.commit(readgate.Write{Shard: shard, Content: []byte(text)})
	if outcome.Verdict == readgate.Accepted {
		a.copies[shard] = text
	}
	return outcome
}

func (a *plainAgent) mustPut(shard, text string, want readgate.Verdict) readgate.Outcome {
	a.t.Helper()
	outcome := a.put(shard, text)
	if outcome.Verdict != want {
		a.t.Errorf("%s's PUT of %s got %+v", a.name, shard, outcome)
	}
	return outcome
}

func (s *stage) stored(shard string) string {
	doc, _, err := s.Nodes[0].Gateway().Latest(s.t.Context(), shard)
	s.must(err)
	return string(doc.Content)
}

// A mergeHistory is one of testdata/merges.txt. Its number keeps its shards and sessions apart from the others'.
type mergeHistory struct {
	*stage
	number int
	title  string
	steps  []string
	agents map[string]*plainAgent
}

func (h *mergeHistory) agent(name string) *plainAgent {
	if h.agents[name] == nil {
		h.agents[name] = h.plainAgent(fmt.Sprint(name, h.number), h.number+len(h.agents))
	}
	return h.agents[name]
}

var wordOfStep = regexp.MustCompile("`[^`]*`|\"(?:[^\"\\\\]|\\\\.)*\"|\\S+")

func (h *mergeHistory) step(i int) {
	words, want := wordOfStep.FindAllString(h.steps[i], -1), []string(nil)
	for i, word := range words {
		if text, err := strconv.Unquote(word); err == nil {
			words[i] = text
		} else if word == "BOARD" {
			words[i] = board
		} else if strings.Contains(word, "/") {
			words[i] = fmt.Sprint(word, h.number)
		}
	}
	if at := slices.Index(words, "=>"); at >= 0 {
		words, want = words[:at], words[at+1:]
	}
	switch words[0] {
	case "create":
		h.agent("creator").mustPut(words[1], words[2], readgate.Accepted)
		h.must(h.agent("creator").reset())
		for _, name := range words[3:] {
			h.agent(name).get(words[1])
		}
	case "has":
		if got := h.stored(words[1]); got != words[2] {
			h.t.Errorf("%s: %s: it has %q", h.title, h.steps[i], got)
		}
	default:
		if o := h.act(h.agent(words[0]), words[1], words[2:], i); want != nil && !isAnswer(o, want) {
			h.t.Errorf("%s: %s: it got %+v", h.title, h.steps[i], o)
		}
	}
}

func (a *plainAgent) reset() error {
	_, err := a.gateway().Reset(a.t.Context(), gateway.ResetRequest{Session: a.name})
	return err
}

func (h *mergeHistory) act(a *plainAgent, verb string, args []string, step int) (o readgate.Outcome) {
	switch verb {
	case "get":
		a.get(args[0])
	case "head", "peek":
		a.read(gateway.ReadRequest{Shard: args[0], Head: true, Bare: verb == "head"})
	case "reset":
		h.must(a.reset())
	case "fork":
		_, err := a.gateway().Copy(h.t.Context(), gateway.CopyRequest{ResetRequest: gateway.ResetRequest{Session: a.name}, From: h.agent(args[0]).name})
		h.must(err)
	case "put":
		return a.put(args[0], args[1])
	case "edit":
		return a.put(args[0], strings.Replace(a.copies[args[0]], args[1], args[2], 1))
	case "add":
		return a.put(args[0], a.copies[args[0]]+args[1])
	case "append":
		return a.commit(readgate.Write{Shard: args[0], Kind: readgate.Append, Content: []byte(args[1])})
	case "delete":
		return a.commit(readgate.Write{Shard: args[0], Kind: readgate.Delete})
	case "plan":
		return a.put(fmt.Sprint("plans/", h.number, "/", step), "a plan")
	default:
		h.t.Fatalf("%s: no verb %q", h.title, verb)
	}
	return o
}

func isAnswer(o readgate.Outcome, want []string) bool {
	if want[0] == "200" {
		return o.Verdict == readgate.Accepted && len(o.Merged) == len(want)-1
	}
	return len(want) == 1 && o.Verdict == readgate.UnreadTarget ||
		o.Verdict == readgate.StaleRead && (len(want) == 1 || len(o.Stale) == 1 && o.Stale[0].Name == want[1])
}

// playMergeHistories takes one step of each history, and then does something to the cluster.
func playMergeHistories(s *stage, between func()) {
	file, err := os.ReadFile("testdata/merges.txt")
	s.must(err)
	var all []*mergeHistory
	for i, text := range strings.Split(string(file), "\n== ")[1:] {
		lines := strings.Split(strings.TrimSpace(text), "\n")
		all = append(all, &mergeHistory{s, i, lines[0], lines[1:], map[string]*plainAgent{}})
	}
	for i := 0; len(all) > 0; i++ {
		for _, h := range all {
			h.step(i)
		}
		all = slices.DeleteFunc(all, func(h *mergeHistory) bool { return len(h.steps) == i+1 })
		between()
	}
}

func TestMergeHistories(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playDeclared(t, nodes, func(s *stage) { playMergeHistories(s, func() {}) })
		})
	}
	t.Run("with restarts", func(t *testing.T) {
		playDeclared(t, 3, func(s *stage) {
			playMergeHistories(s, func() {
				time.Sleep(time.Second)
				for _, i := range s.all() {
					s.Stop(i)
				}
				s.restart(s.all()...)
			})
		})
	})
}

func numberedList(entries int) (text string) {
	for i := range entries {
		text += fmt.Sprintf("- T%d is at step 0, and has a description that fills its line\n", i)
	}
	return text
}

// No writer ever fetches again, so each PUT but the first is a merge, and most ride.
func TestConcurrentMergesAreAllAcceptedAndKept(t *testing.T) {
	playDeclared(t, 5, func(s *stage) {
		const writers, steps = 30, 5
		list, want := numberedList(writers), numberedList(writers)
		for shard, text := range map[string]string{"ids/a": list, "log/a": "# Log\n", "numbers/a": `{"n": 900000}`} {
			s.plainAgent("creator", 0).mustPut(shard, text, readgate.Accepted)
		}
		var all sync.WaitGroup
		var lines []string
		for i := range writers {
			a := s.plainAgent(fmt.Sprint("agent", i), i)
			entry := func(step int) string { return fmt.Sprintf("T%d is at step %d", i, step) }
			want = strings.Replace(want, entry(0), entry(steps), 1)
			for step := range steps {
				lines = append(lines, entry(step))
			}
			all.Go(func() {
				for _, shard := range []string{"ids/a", "log/a", "numbers/a"} {
					a.get(shard)
				}
				time.Sleep(time.Second)
				for step := range steps {
					a.mustPut("ids/a", strings.Replace(a.copies["ids/a"], entry(step), entry(step+1), 1), readgate.Accepted)
					a.mustPut("log/a", a.copies["log/a"]+entry(step)+"\n", readgate.Accepted)
					a.mustPut("numbers/a", fmt.Sprintf(`{"n": %d}`, 900000-step-1), readgate.Accepted)
					a.mustPut(fmt.Sprint("plans/", i), entry(step), readgate.Accepted)
				}
			})
		}
		all.Wait()
		logged := strings.Split(strings.TrimSpace(s.stored("log/a")), "\n")[1:]
		if slices.Sort(logged); !slices.Equal(logged, slices.Sorted(slices.Values(lines))) {
			s.t.Errorf("the log has %q", logged)
		}
		if got := s.stored("ids/a"); got != want {
			s.t.Errorf("the list is %q", got)
		}
		if got := s.stored("numbers/a"); got != fmt.Sprintf(`{"n": %d}`, 900000-writers*steps) {
			s.t.Errorf("the numbers are %s", got)
		}
	})
}

func TestOneOfManyConcurrentClaimsIsAccepted(t *testing.T) {
	playDeclared(t, 3, func(s *stage) {
		const agents = 24
		s.plainAgent("creator", 0).mustPut("list/a", board, readgate.Accepted)
		var all sync.WaitGroup
		var won [agents]bool
		for i := range agents {
			a := s.plainAgent(fmt.Sprint("agent", i), i)
			all.Go(func() {
				text := a.get("list/a")
				time.Sleep(time.Second)
				won[i] = a.put("list/a", strings.Replace(text, fmt.Sprint("[ ] T", i%6+1), fmt.Sprint("[x] T", i%6+1), 1)).Verdict == readgate.Accepted
			})
		}
		all.Wait()
		if winners := len(slices.DeleteFunc(won[:], func(won bool) bool { return !won })); winners != 6 || s.stored("list/a") != strings.ReplaceAll(board, "[ ]", "[x]") {
			s.t.Errorf("%d have won, and the list is %q", winners, s.stored("list/a"))
		}
	})
}

func TestCopiesOfAPutThatAreSentTogetherAreMergedOnce(t *testing.T) {
	playDeclared(t, 3, func(s *stage) {
		for gap := range 12 {
			shard, name := fmt.Sprint("log/", gap), fmt.Sprint("bob", gap)
			ann := s.plainAgent("ann", 0)
			ann.mustPut(shard, "one\n", readgate.Accepted)
			s.plainAgent(name, 0).get(shard)
			want := "one\nbob\n"
			if gap%2 == 1 {
				ann.mustPut(shard, "one\nann\n", readgate.Accepted)
				want = "one\nann\nbob\n"
			}
			var all sync.WaitGroup
			for i := range 4 {
				all.Go(func() { s.plainAgent(name, i).put(shard, "one\nbob\n") })
				time.Sleep(time.Duration(gap/2) * hop)
			}
			if all.Wait(); s.stored(shard) != want {
				s.t.Errorf("with gaps of %d the log is %q", gap/2, s.stored(shard))
			}
		}
	})
}

func TestALargeTextIsKeptAsItsChangesOrNotAtAll(t *testing.T) {
	playDeclared(t, 1, func(s *stage) {
		list := numberedList(400)
		ann, bob, cat := s.plainAgent("ann", 0), s.plainAgent("bob", 0), s.plainAgent("cat", 0)
		s.plainAgent("creator", 0).mustPut("ids/a", list, readgate.Accepted)
		ann.get("ids/a")
		bob.get("ids/a")
		cat.get("ids/a")
		ann.mustPut("ids/a", strings.Replace(list, "T1 is", "T1 was", 1), readgate.Accepted)
		relaid := strings.ReplaceAll(strings.Replace(list, "T2 is", "T2 was", 1), "\n", strings.Repeat(" ", 40)+"\r\n")
		bob.mustPut("ids/a", relaid, readgate.Accepted)
		bob.mustPut("ids/a", strings.Replace(relaid, "T3 is", "T3 was", 1), readgate.Accepted)
		cat.mustPut("ids/a", list+"- T999 "+strings.Repeat("is long ", 2000)+"\n", readgate.Accepted)
		cat.mustPut("plan", "x", readgate.StaleRead)
		if n := strings.Count(s.stored("ids/a"), "was"); n != 3 {
			s.t.Errorf("%d entries have changed", n)
		}
	})
}

func TestAMergedReadIsStaleOnceItsShardIsNotDeclared(t *testing.T) {
	playDeclared(t, 1, func(s *stage) {
		ann, bob := s.plainAgent("ann", 0), s.plainAgent("bob", 0)
		ann.mustPut("log/a", "one\n", readgate.Accepted)
		bob.get("log/a")
		ann.mustPut("log/a", "one\nann\n", readgate.Accepted)
		merged := bob.mustPut("log/a", "one\nbob\n", readgate.Accepted)
		if holds, err := bob.gateway().Holds(s.t.Context(), "bob", "log/a", merged.Position.Made(), 0); holds || err != nil {
			s.t.Errorf("bob is taken to have the merged text: %v", err)
		}
		s.set(cluster.Merge, "")
		bob.mustPut("log/a", "one\nbob\nmore\n", readgate.StaleRead)
	})
}

func TestAnOfferEndsWithAWriteOrItsLease(t *testing.T) {
	playDeclared(t, 3, func(s *stage) {
		s.plainAgent("creator", 0).mustPut("deal/a", board, readgate.Accepted)
		agents := 0
		wantMarks := func(want int) (*plainAgent, string) {
			s.t.Helper()
			agents++
			a := s.plainAgent(fmt.Sprint("agent", agents), agents)
			text := a.read(gateway.ReadRequest{Shard: "deal/a", Dealt: true})
			if strings.Count(text, "[offered") != want {
				s.t.Errorf("%s is shown %q", a.name, text)
			}
			return a, text
		}
		wantMarks(0)
		second, text := wantMarks(1)
		second.mustPut("deal/a", text+"- a note\n", readgate.Accepted)
		time.Sleep(time.Second)
		wantMarks(1)
		wantMarks(2)
		time.Sleep(deal.Lease)
		wantMarks(0)
		if got := s.stored("deal/a"); got != board+"- a note\n" {
			s.t.Errorf("the list is %q", got)
		}
	})
}

// Commits to other shards ride too, since the list keeps moving beneath them.
func TestNoWorkIsAcceptedAfterItsClaimIsCancelled(t *testing.T) {
	playDeclared(t, 3, func(s *stage) {
		const workers = 12
		list := numberedList(2 * workers)
		s.plainAgent("creator", 0).mustPut("ids/a", list, readgate.Accepted)
		var all sync.WaitGroup
		var lastWork, cancelled [workers]readgate.Position
		for i := range workers {
			worker, boss := s.plainAgent(fmt.Sprint("worker", i), i), s.plainAgent(fmt.Sprint("boss", i), i)
			entry, other := fmt.Sprintf("T%d is", i), fmt.Sprintf("T%d is", workers+i)
			worker.mustPut("ids/a", strings.Replace(worker.get("ids/a"), entry, entry+" claimed", 1), readgate.Accepted)
			all.Go(func() {
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
				for o := worker.put(worker.name, "work"); o.Verdict == readgate.Accepted; o = worker.put(worker.name, "work") {
					lastWork[i] = o.Position
				}
			})
			all.Go(func() {
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
				boss.get("ids/a")
				for range 3 + i {
					boss.mustPut("ids/a", strings.Replace(boss.copies["ids/a"], other, other+" busy", 1), readgate.Accepted)
				}
				cancelled[i] = boss.mustPut("ids/a", strings.Replace(boss.copies["ids/a"], entry+" claimed", entry+" cancelled", 1), readgate.Accepted).Position
			})
		}
		all.Wait()
		for i := range workers {
			if lastWork[i] == 0 || lastWork[i] > cancelled[i] {
				s.t.Errorf("claim %d was cancelled at %d, and its last work is at %d", i, cancelled[i], lastWork[i])
			}
		}
	})
}

func TestNoMarkIsStoredAfterDealingHasChanged(t *testing.T) {
	t.Parallel()
	for _, change := range []cluster.Choices{{cluster.Deal: ""}, {cluster.Deal: "deal/=[ ]=>[held *]"}, {cluster.Merge: ""}} {
		t.Run(fmt.Sprint(change), func(t *testing.T) {
			playDeclared(t, 1, func(s *stage) {
				ann, bob, request := s.plainAgent("ann", 0), s.plainAgent("bob", 0), gateway.ReadRequest{Shard: "deal/a", Dealt: true}
				ann.mustPut("deal/a", board, readgate.Accepted)
				ann.read(request)
				claim := strings.Replace(bob.read(request), "[ ]", "[x]", 1)
				_, err := s.Nodes[0].Choose(s.t.Context(), change)
				s.must(err)
				_, err = bob.gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Writes: []readgate.Write{{Shard: "deal/a", Content: []byte(claim)}}})
				if err == nil || !strings.Contains(err.Error(), "on offer") || s.stored("deal/a") != board {
					s.t.Errorf("the PUT got %v", err)
				}
				bob.mustPut("deal/a", strings.Replace(bob.read(request), "[ ]", "[x]", 1), readgate.Accepted)
			})
		})
	}
}

func TestARejectionShowsADeclaredShardWholeThoughItsReadHasNoHolding(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		s.Run(`owner put log a\n => accepted v1
			agent get log => v1 a\n`)
		s.choose(0, "merge", "log=log")
		s.Run(`sleep 1s
			owner get log => v1 a\n
			owner put log a\nb\n => accepted v2
			agent put notes x offer=o => stale_read log:v1>v2 shows a\nb\n`)
	})
}
