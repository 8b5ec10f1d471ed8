package gateway_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// A reader is the session ann on one node with little room for a cache.
type reader struct {
	*gateway.Gateway
	t      *testing.T
	script *nodetest.Script
}

func newReader(t *testing.T) reader {
	c := nodetest.Start(t, nodetest.Options{Configure: func(cfg *node.Config) { cfg.MemoryBytes = 16 << 20 }})
	return reader{c.Nodes[0].Gateway(), t, c.Script()}
}

func (r reader) put(shard, content string) {
	if outcome, err := blind(r.t.Context(), r.Gateway, readgate.Write{Shard: shard, Content: []byte(content)}); err != nil || outcome.Verdict != readgate.Accepted {
		r.t.Fatal(outcome.Verdict, err)
	}
}

func (r reader) commit(ctx context.Context, writes ...readgate.Write) (readgate.Outcome, error) {
	return r.Commit(ctx, gateway.CommitRequest{Session: "ann", Writes: writes})
}

// readPieces reads the lines that have each piece of a text: 561 questions, if it has 33 letters.
func (r reader) readPieces(shard, text string) {
	for from := range len(text) {
		for to := from + 1; to <= len(text); to++ {
			r.script.Do(fmt.Sprintf("ann get %s?lines:%s", shard, text[from:to]))
		}
	}
}

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

const letters = "abcdefghijklmnopqrstuvwxyzABCDEFG"

func TestACommitThatIsTooLargeKeepsFewTexts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		var writes []readgate.Write
		for i := range 30 {
			shard := fmt.Sprint("logs/", i)
			r.put(shard, strings.Repeat(strings.Repeat("x", 99)+"\n", 41000)+"status: open\n")
			r.script.Do("ann get " + shard + "?lines:status")
			writes = append(writes, readgate.Write{Shard: shard, Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "open", New: "done"}}})
		}
		var round gateway.Round
		before := liveBytes()
		begun := r.BeginCommit(t.Context(), &round, gateway.CommitRequest{Session: "ann", Writes: writes})
		if held := liveBytes() - before; held > 3*readgate.MaxCommitBytes {
			t.Errorf("the commit holds %d MiB", held>>20)
		}
		round.Submit(t.Context(), false)
		if _, err := r.FinishCommit(t.Context(), begun); codeOf(err) != readgate.TooLarge {
			t.Errorf("it got %v", err)
		}
		begun.Release()
		if outcome, err := r.commit(t.Context(), writes[:4]...); err != nil || outcome.Verdict != readgate.Accepted {
			t.Errorf("four of its writes got %v, %v", outcome.Verdict, err)
		}
	})
}

func TestAWriteAsksNoMoreOfItsResultThanItCanAfford(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		r.put("log", "0\n")
		r.readPieces("log", letters)
		added := []byte(strings.Repeat(letters+"\n0\n", 30_000))
		if took := allocatedBy(func() {
			if outcome, err := r.commit(t.Context(), readgate.Write{Shard: "log", Kind: readgate.Append, Content: added}); err != nil || outcome.Verdict != readgate.Accepted {
				t.Errorf("it got %v, %v", outcome.Verdict, err)
			}
		}); took > 100<<20 {
			t.Errorf("the append took %d MiB", took>>20)
		}
		// The parts that were not asked again are stale, and a whole read gets the session through.
		if got := r.script.Do("ann put note x"); !strings.HasPrefix(got, "stale_read") {
			t.Errorf("the next commit got %.80s", got)
		}
		r.script.Do("ann get log")
		if got := r.script.Do("ann put note x"); !strings.HasPrefix(got, "accepted") {
			t.Errorf("after a read it got %.80s", got)
		}
	})
}

func TestAnEditIsNotCopiedForEachPartThatItLiesIn(t *testing.T) {
	for size, want := range map[int]readgate.Code{1 << 19: "", 1 << 21: readgate.TooLarge} {
		synctest.Test(t, func(t *testing.T) {
			r, shard := newReader(t), "log"
			r.put(shard, letters+" 0\n")
			r.readPieces(shard, letters)
			edit := readgate.Write{Shard: shard, Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "0", New: strings.Repeat("1", size)}}}
			if took := allocatedBy(func() {
				if outcome, err := r.commit(t.Context(), edit); codeOf(err) != want || err == nil && outcome.Verdict != readgate.Accepted {
					t.Errorf("an edit of %d bytes got %v", size, err)
				}
			}); took > 100<<20 {
				t.Errorf("an edit of %d bytes took %d MiB", size, took>>20)
			}
		})
	}
}

func TestShortLinesCountForTheWorkThatTheyTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, list := newReader(t), "# A\none\n# B\n"+strings.Repeat("-\n", 99_000)
		for i := range 12 {
			r.put(fmt.Sprint(i), list)
			r.script.Do(fmt.Sprintf("ann get %d?section:A", i))
			r.put(fmt.Sprint(i), list+"-\n")
		}
		if got := r.script.Do("ann put note x"); !strings.HasPrefix(got, "stale_read") {
			t.Errorf("a commit that had over a million blocks to parse got %.80s", got)
		}
	})
}

func TestManyReadLinesOfALargeBoardStayCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		var board strings.Builder
		for i := range 100_000 {
			fmt.Fprintf(&board, "task-%024d\n", i)
		}
		r.put("board", board.String())
		for i := range 300 {
			r.script.Do(fmt.Sprintf("ann get board?line:task-%024d", i))
		}
		r.script.Do("bob append board more")
		if outcome, err := r.commit(t.Context(), readgate.Write{Shard: "plan", Content: []byte("x")}); err != nil || outcome.Verdict != readgate.Accepted {
			t.Fatal(outcome.Verdict, err)
		}
	})
}

// readSections writes a megabyte in 40 sections, and has ann read each.
func (r reader) readSections(shard string) {
	var text strings.Builder
	for i := range 40 {
		fmt.Fprintf(&text, "# S%d\nopen-%d.\n%s\n", i, i, strings.Repeat("x", 25_000))
	}
	r.put(shard, text.String()+"# End\n")
	for i := range 40 {
		r.script.Do(fmt.Sprintf("ann get %s?section:S%d", shard, i))
	}
}

func TestManySectionsShareTheParseOfANamedVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		r.readSections("spec")
		history, err := r.History(t.Context(), "spec")
		if err != nil {
			t.Fatal(err)
		}
		r.script.Do("bob append spec more")
		edit := readgate.Write{Shard: "spec", Kind: readgate.Edit, RestsOn: &history[0].Version, Edits: []readgate.Replacement{{Old: "open-0.", New: "done"}}}
		if outcome, err := r.commit(t.Context(), edit); err != nil || outcome.Verdict != readgate.Accepted {
			t.Fatal(outcome.Verdict, err)
		}
	})
}

func TestManySectionsShareTheParseOfTheVersionBeforeAParallelCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		r.readSections("spec")
		r.script.Do("ann arrive note")
		edit := readgate.Write{Shard: "spec", Kind: readgate.Edit}
		for i := range 40 {
			edit.Edits = append(edit.Edits, readgate.Replacement{Old: fmt.Sprintf("open-%d.", i), New: "done"})
		}
		if outcome, err := r.commit(t.Context(), edit); err != nil || outcome.Verdict != readgate.Accepted {
			t.Fatal(outcome.Verdict, err)
		}
		if got := r.script.Do("ann put note x arrival=note"); !strings.HasPrefix(got, "accepted") {
			t.Errorf("the parallel commit got %.80s", got)
		}
	})
}
