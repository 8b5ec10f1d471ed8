package world

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"readgate"
	"readgate/internal/verify/history"
)

// A searcher is an agent that greps one folder, and writes in it. The folder's shards have a few short lines, so answers often change back.
type searcher struct {
	worker
	folder string
	// asked has the last name before each page that it has asked for.
	asked map[history.Question]string
}

// runSearchers has one group after another work in a new folder, since a commit of unknown outcome leaves the checker in doubt for good.
func (w *world) runSearchers() {
	for ; !w.stopping; time.Sleep(spread(w.pace, 10*w.pace)) {
		folder := pick("", partsPrefix) + w.unique("searched") + "/"
		var group sync.WaitGroup
		for i := range pick(1, 2, 3, 5) {
			s := &searcher{folder: folder, asked: map[history.Question]string{}}
			s.agent = agent{client: client{world: w, pool: w.newPool(), via: pick(nil, pick(w.hosts...))}, mcpShare: pick(0, 0.5), prefix: folder}
			if w.faults != nil {
				s.flakiness = pick(0, 0, 0.01, 0.1)
			}
			group.Go(func() {
				s.forget()
				for n := 0; n < 5 && !w.stopping; n++ {
					if i%2 == 0 {
						s.task()
					} else {
						s.churn()
					}
				}
			})
		}
		group.Wait()
	}
}

// churn keeps the folder busy for a moment, mostly with writes that change no answer.
func (s *searcher) churn() {
	s.think()
	crowd := chance(0.5) // of sessions that write once, and fill the replicas' memory
	for i := range pick(1, 2, 8) {
		if i == 0 || crowd {
			s.forget()
		}
		s.submit(s.planOf(s.change(0.2)))
	}
}

func (s *searcher) task() {
	query := pick(history.Search{Text: "x"}, history.Search{Text: "x"}, history.Search{Text: "x", NamesOnly: true}, history.Search{Text: "x", Limit: 1},
		history.Search{Text: "x1", Glob: "[ab]"}, history.Search{Glob: "[bc]"})
	var parallel sync.WaitGroup
	if chance(0.3) { // a write crosses with the search
		other := *s
		other.pool = nil
		other.forget()
		write := other.planOf(other.change(0.5))
		parallel.Go(func() {
			time.Sleep(rand.N(4 * (s.network.Delay + s.network.Jitter)))
			other.submit(write)
		})
	}
	for range pick(1, 1, 1, 1, 1, 2, 2, 10) { // the last is more than a session keeps records of
		s.search(query, "")
		time.Sleep(pick(0, spread(s.pace/30, s.pace)))
	}
	for range pick(1, 2, 3) {
		commit := s.planOf(pick(func() step { return s.change(0.7) }, func() step { return s.write(s.unique("found/note"), "x\n") })())
		if chance(0.1) {
			commit.upload = pick(0, spread(time.Millisecond, time.Second))
			sibling := s.planOf(s.change(0.7))
			parallel.Go(pick(func() { s.commit(sibling) }, func() { s.search(query, "") }))
		}
		op := s.submit(commit)
		parallel.Wait()
		s.catchUp(op)
	}
	switch {
	case chance(0.3):
		pick(s.forget, s.forget, s.startAgain, s.compact)()
	case chance(0.15) && !s.stopping:
		s.delegate(s.task)
	case chance(0.3) && s.scope == readgate.ScopeSession:
		s.joinAfterWriting(query)
	}
}

// joinAfterWriting has a session write after another, and only then be given a search from before both.
func (s *searcher) joinAfterWriting(query history.Search) {
	s.forget()
	s.search(query, "")
	join, shard := history.Handoff{From: s.session, All: true}, s.folder+pick("a", "b")
	for range 2 {
		s.forget()
		s.submit(s.planOf(s.appendTo(shard, pick("x1\n", "y\n"))))
	}
	s.copyFrom("join", join)
	s.catchUp(s.submit(s.planOf(s.write(s.unique("found/note"), "x\n"))))
}

func (s *searcher) catchUp(op history.Op) {
	if op.Status == http.StatusGone {
		s.forget()
	}
	for _, stale := range op.Stale {
		switch {
		case chance(0.1): // it tries again blindly
		case stale.Listing:
			s.search(stale.Part.Search(), s.asked[stale.Part])
		default:
			s.read(history.Get, stale.Shard)
		}
	}
}

// change returns a write of a shard in the folder, which it fetches if it must. It has a line that matches by some chance.
func (s *searcher) change(matching float64) step {
	shard, line := s.folder+pick("a", "b", "sub/c", "d"), s.unique("line")+"\n"
	if chance(matching) {
		line = pick("x1\n", "x2\n")
	}
	if s.scope == readgate.ScopeSession && chance(0.5) {
		return s.appendTo(shard, line)
	}
	_, content := s.read(history.Get, shard)
	if chance(matching / 2) {
		return step{readgate.Write{Shard: shard, Kind: readgate.Delete}, history.Write{Shard: shard, Delete: true}}
	}
	return s.write(shard, pick("", string(content), string(content))+line)
}

func (*searcher) appendTo(shard, line string) step {
	return step{
		readgate.Write{Shard: shard, Kind: readgate.Append, Content: []byte(line)},
		history.Write{Shard: shard, Partial: true, Change: &history.Change{Append: line}},
	}
}

func (*searcher) write(shard, content string) step {
	return step{
		readgate.Write{Shard: shard, Content: []byte(content)},
		history.Write{Shard: shard, After: history.Sum([]byte(content)), Change: &history.Change{Content: content}},
	}
}

// search asks for a page, and sometimes for the next.
func (s *searcher) search(query history.Search, after string) {
	s.asked[query.Question()] = after
	r := searchRequest(s.folder, query)
	if r.op.Cursor = after; chance(s.mcpShare) {
		arguments := object{"prefix": s.folder}
		must(0, json.Unmarshal([]byte(r.op.Part.Text), &arguments))
		r.callTool(s.unique("call"), "search", arguments)
	}
	x := s.send(r)
	for _, match := range x.Matches {
		if (match.Version != 0) != (match.Lines != "" && !strings.HasPrefix(match.Shard, partsPrefix)) {
			s.failf("a search shows a version that is no read, or omits one that is: %v", *x.Op)
		}
	}
	if x.More && chance(0.5) {
		query.Cursor = x.next
		s.search(query, x.Matches[len(x.Matches)-1].Shard)
	}
}

func searchRequest(prefix string, q history.Search) request {
	return request{
		op: history.Op{Kind: history.List, Shard: prefix, Part: q.Question()}, method: http.MethodGet,
		target: fmt.Sprintf("/v1/search?prefix=%s&text=%s&glob=%s&names_only=%t&limit=%d&cursor=%s", prefix, q.Text, q.Glob, q.NamesOnly, q.Limit, q.Cursor),
	}
}

// A jsonMatch is a history.Match as an answer has it.
type jsonMatch struct {
	Shard   string
	Version readgate.Position
	Lines   []struct{ Text string }
}

func matchesOf(shown []jsonMatch) (matches []history.Match) {
	for _, m := range shown {
		match := history.Match{Shard: m.Shard, Version: m.Version}
		for _, line := range m.Lines {
			match.Lines += line.Text + "\n"
		}
		matches = append(matches, match)
	}
	return matches
}
