package waste_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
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
		"two numbers":              {texts{budget, spent}, put(`{"hall": 800, "food": 1300, "code": "A 17"}`), nil, "merge split"},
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
				if got := strings.Join(remedies(waste.Merge(1, l.Recent()).Shards[0]), " "); got != want {
					t.Errorf("%s, %d times: got %q, want %q", name, losses+1, got, want)
				}
			}
		})
	}
}

func TestWholePutsAreAdvisedTheKindThatFitsThem(t *testing.T) {
	for want, c := range map[string]struct {
		base string
		puts []string
	}{
		"log": {"a\n", []string{"a\nb\n"}}, "numbers:1%": {`{"a": 900}`, []string{`{"a": 890}`}},
		"list": {"- a\n", []string{"- A\n", "- a\n- b\n"}}, "sections": {"## A\na\n", []string{"## A\nb\n"}}, "": {"a\n", []string{"a\nb\n", "c\n"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := waste.New(texts{c.base, "overwritten"})
			go l.Run(t.Context())
			for i := range 10 {
				l.Add(&waste.Loss{Stale: stale("plan"), Writes: []readgate.Write{{Shard: "plan", Content: []byte(c.puts[i%len(c.puts)])}}})
				time.Sleep(time.Second)
			}
			got := ""
			for _, a := range waste.Merge(1, l.Recent()).Shards[0].Advice {
				got += a.Kind
			}
			if got != want {
				t.Errorf("%q got the kind %q, want %q", c.puts, got, want)
			}
		})
	}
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
		for _, r := range []waste.Report{waste.Merge(3, nodes[0].Recent(), nodes[1].Recent()), waste.Merge(3, nodes[0].Observed(7), nodes[1].Observed(7))} {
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
