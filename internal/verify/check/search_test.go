package check_test

import (
	"net/http"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func TestSearches(t *testing.T) {
	question := history.Search{Text: "x"}.Question()
	search := func(at readgate.Position, matches ...history.Match) history.Op {
		return history.Op{Kind: history.List, Session: "ann", Shard: "d/", Part: question, Position: at, Matches: matches, Status: http.StatusOK}
	}
	add := func(session, shard, line string, at readgate.Position) history.Op {
		return history.Op{Kind: history.Commit, Session: session, Status: http.StatusOK, Position: at, Writes: []history.Write{{Shard: shard, Partial: true, Change: &history.Change{Append: line}}}}
	}
	create := history.Op{Kind: history.Commit, Session: "owner", Status: http.StatusOK, Position: 1, Writes: []history.Write{{Shard: "d/a", Change: &history.Change{Content: "y\n"}}}}
	accept, hit := add("ann", "out", "", 9), history.Match{Shard: "d/a", Lines: "x\n"}
	rejection := accept
	rejection.Status, rejection.Code, rejection.Position = http.StatusConflict, "stale_read", 0
	rejection.Stale = []history.Stale{{Shard: "d/", Listing: true, Part: question, Read: 1, Current: 2}}
	for name, c := range map[string]struct {
		want check.Kind
		ops  []history.Op
	}{
		"a write that does not match": {"", []history.Op{search(1), add("bob", "d/a", "y\n", 2), accept}},
		"a rejection for that":        {check.UnjustifiedRejection, []history.Op{search(1), add("bob", "d/a", "y\n", 2), rejection}},
		"a new match":                 {check.StaleAccepted, []history.Op{search(1), add("bob", "d/a", "x\n", 2), accept}},
		"the recovery from that":      {"", []history.Op{search(1), add("bob", "d/a", "x\n", 2), rejection, search(3, hit), accept}},
		"no decision in between":      {check.StaleAccepted, []history.Op{search(1), add("bob", "d/a", "x\n", 2), search(3, hit), accept}},
		"its own match":               {"", []history.Op{search(1), add("ann", "d/a", "x\n", 2), add("bob", "d/a", "y\n", 3), accept}},
		"a rejection for its own":     {check.UnjustifiedRejection, []history.Op{search(1), add("ann", "d/a", "x\n", 2), rejection}},
		"a match after its own":       {check.StaleAccepted, []history.Op{search(1), add("ann", "d/a", "x\n", 2), add("bob", "d/a", "x\n", 3), accept}},
		"a match that is left out":    {check.WrongSearch, []history.Op{add("bob", "d/a", "x\n", 2), search(2)}},
		"an old position":             {check.OldRead, []history.Op{add("bob", "d/a", "x\n", 2), search(1)}},
		"a version that was shown": {check.StaleAccepted, []history.Op{
			add("bob", "d/a", "x\n", 2), search(2, history.Match{Shard: "d/a", Version: 2, Lines: "x\n"}), add("bob", "d/a", "y\n", 5), accept,
		}},
	} {
		ops := append([]history.Op{create}, c.ops...)
		for i := range ops {
			ops[i].StartNanos, ops[i].EndNanos = int64(10*i+1), int64(10*i+5)
		}
		if report := check.Ops(history.Header{}, ops, check.Options{Strict: true}); report.OK() != (c.want == "") || c.want != "" && report.Found[c.want] == 0 {
			t.Errorf("%s: want %q, got %v", name, c.want, report)
		}
	}
}

func TestOnlyPagesWithNoGapMoveAReadOfTheFeedOn(t *testing.T) {
	page := func(since, next readgate.Position) op {
		o := list("ann", "d/")
		o.Part, o.Version, o.Position = history.Question{Kind: history.Followed}, since, next
		return o
	}
	rejected := put("ann", 0, "y").stale("d/", 0, 1)
	rejected.Stale[0].Part = history.Question{Kind: history.Followed}
	for name, c := range map[string]struct {
		between []op
		fine    bool
	}{
		"no page":                  {},
		"the next":                 {[]op{page(0, 2)}, true},
		"two that join":            {[]op{page(0, 1).more(), page(1, 2)}, true},
		"a short one that has all": {[]op{page(0, 2).more()}, true},
		"one that stops short":     {between: []op{page(0, 1).more()}},
		"one with a gap":           {between: []op{page(1, 2)}},
		"a gap after a decision":   {between: []op{rejected, page(2, 2)}},
	} {
		script := append(append([]op{page(0, 0), put("bob", 1, "d/a"), put("bob", 2, "d/b")}, c.between...), put("ann", 3, "y"))
		report := check.Ops(history.Header{}, schedule(script), check.Options{Strict: true, KeepsRecord: true})
		if report.OK() != c.fine || !c.fine && report.Found[check.StaleAccepted] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestAQuietFeedIsStaleOnlyIfTheRecordMayHaveLostIt(t *testing.T) {
	for name, c := range map[string]struct {
		question          history.Question
		reader            string
		keepsRecord, fine bool
	}{
		"a record that is cut":   {history.Question{Kind: history.Followed}, "ann", false, true},
		"a record that is whole": {history.Question{Kind: history.Followed}, "ann", true, false},
		"another's page":         {history.Question{Kind: history.Followed}, "cy", false, false},
		"a search":               {history.Search{Text: "x"}.Question(), "ann", false, false},
	} {
		page, rejected := list(c.reader, "d/"), put("ann", 0, "y").stale("d/", 0, 1)
		page.Part, rejected.Stale[0].Part = c.question, c.question
		report := check.Ops(history.Header{}, schedule([]op{page, put("bob", 1, "elsewhere"), rejected}), check.Options{Strict: true, KeepsRecord: c.keepsRecord})
		if report.OK() != c.fine || !c.fine && report.Found[check.UnjustifiedRejection] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestAForkCopiesAReadOfTheFeedAsFarAsItHasMoved(t *testing.T) {
	page := func(since, next readgate.Position) op {
		o := list("ann", "d/")
		o.Part, o.Version, o.Position = history.Question{Kind: history.Followed}, since, next
		return o
	}
	fork := put("kid", 0)
	fork.Kind, fork.Handoff = history.Copy, &history.Handoff{From: "ann", All: true}
	for name, c := range map[string]struct {
		between []op
		fine    bool
	}{
		"no page":                    {between: []op{fork}},
		"the next":                   {[]op{page(0, 2), fork}, true},
		"one that stops short":       {between: []op{page(0, 1).more(), fork}},
		"one with a gap":             {between: []op{page(1, 2), fork}},
		"one after the fork":         {between: []op{fork, page(0, 2)}},
		"one beside the fork":        {[]op{fork, page(0, 2).concurrent()}, true},
		"and a write after that":     {between: []op{fork, page(0, 2).concurrent(), put("bob", 3, "d/c")}},
		"two beside the fork":        {[]op{fork.slow(3), page(0, 2), put("bob", 3, "d/c"), page(2, 3)}, true},
		"one that was lost":          {[]op{page(0, 0).lost(), fork}, true},
		"and a write after the fork": {between: []op{page(0, 0).lost(), fork, put("bob", 3, "d/c")}},
	} {
		script := append(append([]op{page(0, 0), put("bob", 1, "d/a"), put("bob", 2, "d/b")}, c.between...), put("kid", 4, "y"))
		report := check.Ops(history.Header{}, schedule(script), check.Options{Strict: true, KeepsRecord: true})
		if report.OK() != c.fine || !c.fine && report.Found[check.StaleAccepted] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}
