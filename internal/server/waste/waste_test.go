package waste_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/waste"
)

// texts are the versions of any shard, from 1 on.
type texts []string

func (t texts) PeekShown(_ context.Context, _ string, version readgate.Shown) (readgate.ShownDocument, error) {
	if int(version) > len(t) {
		return readgate.ShownDocument{}, errors.New("it is no longer kept")
	}
	return readgate.ShownDocument{Exists: true, Version: version, Content: []byte(t[version-1])}, nil
}

func stale(names ...string) (list []readgate.ShownRead) {
	for _, name := range names {
		list = append(list, readgate.ShownRead{Subject: readgate.Subject{Name: name}, Version: 1, Current: 2})
	}
	return list
}

func remedies(s waste.Shard) (list []string) {
	for _, a := range s.Advice {
		list = append(list, string(a.Remedy))
	}
	return list
}

func TestTheAdviceFollowsTheEvidence(t *testing.T) {
	const plan = "# Plan\n## Hall\nBook it.\n## Food\nOrder it.\n## Band\nFind one.\n## Guests\nInvite them all.\n"
	const budget = `{"hall": 900, "food": 1200, "code": "A 17"}`
	booked, spent := strings.Replace(plan, "Book it", "Booked", 1), strings.Replace(budget, "900", "500", 1)
	long := strings.Repeat("A line of a long log.\n", 15_000)
	put := func(text string) *readgate.Write { return &readgate.Write{Content: []byte(text)} }
	replace := func(old, with string) *readgate.Write {
		return &readgate.Write{Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: old, New: with}}}
	}
	for name, c := range map[string]struct {
		versions texts
		write    *readgate.Write
		change   func(*waste.Loss)
		want     string
	}{
		"an append":                {texts{plan, plan + "a\n"}, &readgate.Write{Kind: readgate.Append}, nil, "append"},
		"a PUT that only appends":  {texts{plan, plan + "a\n"}, put(plan + "b\n"), nil, "append merge"},
		"the same number":          {texts{budget, spent}, replace("900", "-80"), nil, "add"},
		"another number, by PUT":   {texts{budget, spent}, put(strings.Replace(budget, "1200", "12000", 1)), nil, "add merge"},
		"digits in a string":       {texts{budget, spent}, replace("17", "18"), nil, "parts"},
		"two numbers":              {texts{budget, spent}, put(`{"hall": 800, "food": 1300, "code": "A 17"}`), nil, "split"},
		"another section":          {texts{plan, booked}, replace("Order it", "Ordered"), nil, "parts"},
		"the same line":            {texts{plan, booked}, replace("Book it", "Drop it"), nil, "split"},
		"a rewrite":                {texts{plan, booked}, put("Book it.\n"), nil, "split"},
		"a delete":                 {texts{plan, booked}, &readgate.Write{Kind: readgate.Delete}, nil, "split"},
		"a read of a small change": {texts{plan, booked}, nil, nil, "parts"},
		"a read of a rewrite":      {texts{plan, budget}, nil, nil, "split"},
		"a read of a part":         {texts{plan, booked}, nil, func(l *waste.Loss) { l.Stale[0].Question = "section=Hall" }, "split"},
		"a listing":                {nil, nil, func(l *waste.Loss) { l.Stale[0].Listing = true }, "take"},
		"an old read":              {texts{plan, booked}, nil, func(l *waste.Loss) { l.Stale[0].Carried = true }, "sessions parts"},
		"a hold that ran out":      {texts{plan, booked}, replace("Book it", "No"), func(l *waste.Loss) { l.NoTurn = true }, "patience split"},
		"a hold for another shard": {texts{plan, booked}, nil, func(l *waste.Loss) { l.NoTurn = true }, "parts"},
		"a version that has gone":  {texts{plan}, replace("Order it", "Ordered"), nil, ""},
		"a long log":               {texts{long, long + "a\n"}, put(long + "b\n"), nil, "append merge"},
		"the end of a JSON array":  {texts{`[{"a": 1}]`, `[{"a": 1}, {"b": 2}]`}, put(`[{"a": 1}, {"c": 3}]`), nil, "append merge"},
		"a read of a log":          {texts{plan, plan + "a\n"}, nil, nil, "parts merge"},
		"the same, when observed":  {texts{plan, plan + "a\n"}, nil, func(l *waste.Loss) { l.Observed = true }, "parts"},
		"a blind retry":            {texts{"900", "300"}, nil, func(l *waste.Loss) { l.Repeat = true }, "refetch"},
		"an edit that never fit":   {texts{plan, booked}, replace("Absent", ""), nil, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, loss := waste.New(c.versions), waste.Loss{Stale: stale("plan")}
			go l.Run(t.Context())
			if c.write != nil {
				c.write.Shard = "plan"
				loss.Writes = []readgate.Write{*c.write}
			}
			if c.change != nil {
				c.change(&loss)
			}
			for losses, want := range []string{"", "", c.want} { // two are no evidence
				l.Add(&loss)
				time.Sleep(time.Second)
				if got := strings.Join(remedies(waste.Merge(1, new(cluster.Settings), l.Recent()).Shards[0]), " "); got != want {
					t.Errorf("%s, %d times: got %q, want %q", name, losses+1, got, want)
				}
			}
		})
	}
}

func TestTheCommandsKeepEveryEarlierSetting(t *testing.T) {
	const board = "- [ ] T1\n- [ ] T2\n- [ ] T3\n- [ ] T4\n"
	synctest.Test(t, func(t *testing.T) {
		l := waste.New(texts{board, strings.Replace(board, "[ ]", "[ann]", 1)})
		go l.Run(t.Context())
		lose := func(loss waste.Loss) { l.Add(&loss); time.Sleep(time.Second) }
		for range 4 {
			lose(waste.Loss{Stale: stale("Ann's board"), Writes: []readgate.Write{{Shard: "Ann's board", Content: []byte(strings.Replace(board, "[ ]", "[bob]", 1))}}})
			lose(waste.Loss{Stale: stale("notes", "a=b"), Writes: []readgate.Write{{Shard: "notes", Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "T3", New: "T5"}}}}})
		}
		follow := func(choices cluster.Choices) (texts []string, remedied string) {
			settings, err := cluster.Settings{}.With(choices)
			if err != nil {
				t.Fatal(err)
			}
			r := waste.Merge(5, &settings, l.Recent())
			r.AddCommands(&settings, among())
			for _, c := range r.Commands {
				texts = append(texts, c.Text, c.Gain[strings.Index(c.Gain, "Likely"):strings.Index(c.Gain, " wasted")])
			}
			return texts, strings.Join(remedies(r.Shards[0]), " ")
		}
		got, remedied := follow(cluster.Choices{cluster.Parts: "p/", cluster.Merge: "logs/=log", cluster.MergeID: "logs/=[A-Z]{1,3}", cluster.Deal: "x=a=>(*)"})
		want := []string{
			`readgate cluster set --deal 'x=a=>(*)' --deal 'Ann'\''s board=[ ]=>[offered *]' --merge 'logs/=log' --merge 'Ann'\''s board=list' ` +
				`--merge-id 'logs/=[A-Z]{1,3}' --merge-id 'Ann'\''s board=T[0-9]+'`, "Likely gain: 4 to 4 of 8", `readgate cluster set --parts 'p/,notes'`, "Likely gain: 0 to 4 of 8",
		}
		if !slices.Equal(got, want) || remedied != "merge deal" {
			t.Errorf("got %q for %s", got, remedied)
		}
		if got, remedied = follow(cluster.Choices{cluster.Parts: "*", cluster.Merge: "Ann=list"}); remedied != "deal" || len(got) != 2 || strings.Contains(got[0], "--merge") {
			t.Errorf("once it is declared, got %q for %s", got, remedied)
		}
	})
}

func TestPartsAreAdvisedOnceForAFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := waste.New(texts{"a\nb\nc\nd\n", "A\nb\nc\nd\n"})
		go l.Run(t.Context())
		for i := range 8 {
			name := []string{"specs/1", "specs/2"}[i%2]
			l.Add(&waste.Loss{Stale: stale(name), Writes: []readgate.Write{{Shard: name, Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "d", New: "D"}}}}})
			time.Sleep(time.Second)
		}
		r := waste.Merge(5, &cluster.Settings{}, l.Recent())
		r.AddCommands(&cluster.Settings{}, among())
		if got := r.Commands; len(got) != 1 || got[0].Text != "readgate cluster set --parts 'specs/'" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAdviceThatGetsNoCommandSaysWhy(t *testing.T) {
	edit := readgate.Write{Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "d", New: "D"}}}
	put := readgate.Write{Content: []byte("a\nb\nc\nd\nl\n")}
	for _, c := range []struct {
		shard, winner string
		write         readgate.Write
		want          string
	}{
		{"a,b", "A\nb\nc\nd\n", edit, `no command is given, since its flag takes no name with ","`},
		{"specs/a,b", "A\nb\nc\nd\n", edit, "--parts 'specs/'"},
		{"a=b", "a\nb\nc\nd\nw\n", put, `no command is given, since its flag takes no name with "="`},
		{"x", "a\nb\nc\nd\nw\n", put, "no command is given, since it may cover over 20 shards"},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := waste.New(texts{"a\nb\nc\nd\n", c.winner})
			go l.Run(t.Context())
			c.write.Shard = c.shard
			for range 4 {
				l.Add(&waste.Loss{Stale: stale(c.shard), Writes: []readgate.Write{c.write}})
				time.Sleep(time.Second)
			}
			r := waste.Merge(5, new(cluster.Settings), l.Recent())
			r.AddCommands(new(cluster.Settings), func(string, int) ([]string, bool) { return nil, false })
			if got := fmt.Sprint(r.Shards[0].Advice, r.Commands); strings.Count(got, c.want) != 1 {
				t.Errorf("%s got %s", c.shard, got)
			}
		})
	}
}

func TestWasteByHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := waste.New(nil)
		for i := range 30 {
			for _, session := range []string{readgate.Owner("planners", readgate.Epoch(i%2)) + "/a", "coders/b", "tokenless", "trial/c"} {
				l.Add(&waste.Loss{Session: session, Stale: stale("plan"), Observed: session == "trial/c"})
			}
			for _, session := range []string{"coders/c", "coders/d", "other", "lucky/e"} {
				l.Accepted(session)
			}
		}
		l.Accepted("planners/b")
		holders := waste.Merge(5, new(cluster.Settings), l.Recent()).Holders
		if got := fmt.Sprint(holders, holders[0].WastesMost(), holders[1].WastesMost()); got != "[{planners 30 0 1} { 30 0 30} {coders 30 0 60} {trial 30 30 0}] true false" {
			t.Errorf("got %s", got)
		}
		time.Sleep(waste.Minutes * time.Minute)
		if later := l.Recent().Holders; len(later) > 0 {
			t.Errorf("later it has %v", later)
		}
	})
}

func TestAHoldersAcceptsCountBeforeItsFirstLossAndAtEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, other := waste.New(nil), waste.New(nil)
		for range 150 {
			one.Accepted("coders/a")
			other.Accepted("coders/a")
		}
		time.Sleep(time.Minute)
		for range 22 {
			one.Add(&waste.Loss{Session: "coders/b", Stale: stale("plan")})
		}
		if got := fmt.Sprint(waste.Merge(5, new(cluster.Settings), one.Recent(), other.Recent()).Holders); got != "[{coders 22 0 300}]" {
			t.Errorf("got %s", got)
		}
	})
}

func TestBusyShardsStandOutAmongAnyNumberOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*waste.Ledger{waste.New(texts{"a", "b"}), waste.New(texts{"a", "b"})}
		for _, l := range nodes {
			go l.Run(t.Context())
			for i := range 20_000 {
				names := []string{fmt.Sprint("a/", i)}
				if i%100 == 0 {
					names = append(names, "board", "board") // in two parts
				} else if i%250 == 1 {
					names = []string{"log"}
				}
				l.Add(&waste.Loss{Stale: stale(names...), Observed: true, Rules: 7})
				time.Sleep(time.Millisecond)
			}
		}
		for _, r := range []waste.Report{waste.Merge(3, new(cluster.Settings), nodes[0].Recent(), nodes[1].Recent()), waste.Merge(3, new(cluster.Settings), nodes[0].Observed(7), nodes[1].Observed(7))} {
			board, log := r.Shards[0], r.Shards[1]
			if got := fmt.Sprint(r.Wasted, len(r.Shards), board.Subject, board.Wasted, board.Alone, log.Subject, log.Wasted, log.Alone); got != "40000 3 board 400 0 log 160 160" {
				t.Errorf("got %s", got)
			}
		}
		time.Sleep(waste.Minutes * time.Minute)
		if recent, observed, later := nodes[0].Recent(), nodes[0].Observed(7), nodes[0].Observed(8); recent.Wasted != 0 || observed.Wasted != 20_000 || later.Wasted != 0 {
			t.Errorf("later %d are recent, %d observed, and %d observed under other rules", recent.Wasted, observed.Wasted, later.Wasted)
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	l, losses := waste.New(nil), make([]waste.Loss, 100_000)
	for i := range losses {
		losses[i].Stale = stale(fmt.Sprint("docs/", i))
	}
	for i := 0; b.Loop(); i++ {
		l.Add(&losses[i%len(losses)])
	}
}
