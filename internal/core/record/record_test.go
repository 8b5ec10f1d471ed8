package record

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/net/wire"
	"readgate/internal/net/wire/wiretest"
)

// A testShelf lends each sheet in the same memory, as a database does.
type testShelf struct {
	sheets [4][Tracks][]SheetWriter
	lent   Sheet
}

func (s *testShelf) add(partition int, t Track, e Entry, sheetBytes int) {
	all := &s.sheets[partition][t]
	if n := len(*all); n == 0 || len((*all)[n-1].Sheet) >= sheetBytes && e.Position > (*all)[n-1].Position {
		*all = append(*all, SheetWriter{})
	}
	(*all)[len(*all)-1].Add(e)
}

func (s *testShelf) Sheet(partition int, t Track, after readgate.Position) (Sheet, bool) {
	clear(s.lent)
	for _, w := range s.sheets[partition][t] {
		if w.Position > after {
			s.lent = append(s.lent[:0], w.Sheet...)
			return s.lent, false
		}
	}
	return nil, false
}

func (*testShelf) Before(int, int64) readgate.Position { return 0 }

func TestPagesOfAnySizeGiveEachMatchOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		small, name := rapid.IntRange(1, 4), rapid.SampledFrom([]string{"a/1", "a/2", "b", "/tokens"})
		search := Search{
			After: readgate.Position(rapid.IntRange(0, 20).Draw(t, "after")), Keys: rapid.Bool().Draw(t, "keys"), ReadSets: true,
			Filter: Filter{Prefix: rapid.SampledFrom([]string{"", "a/"}).Draw(t, "prefix")},
			Bounds: Bounds{small.Draw(t, "positions"), 20 * small.Draw(t, "bytes"), 40 * small.Draw(t, "read")},
		}
		shelf, sheetBytes := new(testShelf), 20*small.Draw(t, "sheet")
		var want, got []string
		for range rapid.IntRange(0, 60).Draw(t, "commits") {
			search.Through += readgate.Position(small.Draw(t, "step"))
			at, partition, shard := search.Through, small.Draw(t, "partition")-1, name.Draw(t, "shard")
			body := BeginSet(BeginBody(nil, AppendWrite(AppendAuthor(nil, "ann", false, 0), Write{Shard: shard}, 1)), at)
			body.Add(&readgate.Read{Version: at}, "")
			summary, readSet := SplitBody(body.End(false))
			shelf.add(partition, Decisions, Entry{at, int64(at % 3), KindCommit, summary}, sheetBytes)
			shelf.add(partition, Decisions, Entry{at, int64(at % 3), KindKey, make([]byte, 16)}, sheetBytes)
			shelf.add(partition, ReadSets, Entry{at, int64(at % 3), KindReadSet, readSet}, sheetBytes)
			if at > search.After && strings.HasPrefix(shard, search.Prefix) && shard != "/tokens" {
				want = append(want, fmt.Sprint(at, int64(at%3), shard, at-1, at))
			}
			if at > search.After && search.Keys {
				want = append(want, fmt.Sprint(at, partition))
			}
		}
		for search.After < search.Through {
			a, errA := search.Run(shelf, []int{0, 1, 2})
			b, errB := search.Run(shelf, []int{3})
			page, err := search.Page(search.Join([]*Found{a, b}))
			if errA != nil || errB != nil || err != nil || page.Through <= search.After || max(len(page.Commits), len(page.Keys)) > search.MaxPositions {
				t.Fatal(page, errA, errB, err)
			}
			for at := search.After + 1; at <= page.Through; at++ {
				if len(page.Commits) > 0 && page.Commits[0].Position == at {
					c := page.Commits[0]
					got, page.Commits = append(got, fmt.Sprint(at, c.Time.UnixMilli(), c.Writes[0].Shard, c.Writes[0].Before, c.ReadSet.Reads[0].Version)), page.Commits[1:]
				}
				if len(page.Keys) > 0 && page.Keys[0].Position == at {
					got, page.Keys = append(got, fmt.Sprint(at, page.Keys[0].Partition)), page.Keys[1:]
				}
			}
			if search.After = page.Through; !page.Empty() {
				t.Fatalf("these are out of order: %+v", page)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %q, and not %q", got, want)
		}
	})
}

func readSetOf(t *testing.T, reads []Read) (set ReadSet, bytes int) {
	t.Helper()
	body := BeginSet(BeginBody(nil, nil), 1<<50)
	for i := range reads {
		body.Add(&reads[i].Read, reads[i].Answer)
	}
	_, encoded := SplitBody(body.End(true))
	if err := set.read(encoded); err != nil {
		t.Fatal(err)
	}
	return set, len(encoded)
}

func TestAReadSetKeepsListingsAndParts(t *testing.T) {
	reads := []Read{
		{Read: readgate.Read{Subject: readgate.Subject{Listing: true}, Version: 7}},
		{Read: readgate.Read{Subject: readgate.Subject{Name: "plans/é"}, Version: 1 << 50, Carried: true}},
		{Read: readgate.Read{Subject: readgate.Subject{Name: "plans/é", Question: "section=Risks"}, Version: 9}, Answer: "digest"},
		{Read: readgate.Read{Subject: readgate.Subject{Name: "plans/ê"}}},
	}
	if got, _ := readSetOf(t, reads); !reflect.DeepEqual(got, ReadSet{Reads: reads, Unknown: true}) {
		t.Errorf("got %+v", got)
	}
}

func TestAReadSetCountsTheReadsThatItHasNoRoomFor(t *testing.T) {
	reads := make([]Read, 10_000)
	for i := range reads {
		reads[i].Name = fmt.Sprint(i, strings.Repeat("x", 500))
	}
	got, bytes := readSetOf(t, reads)
	if bytes > MaxReadSetBytes+1024 || len(got.Reads)+got.Omitted != len(reads) || !slices.Equal(got.Reads, reads[:len(got.Reads)]) {
		t.Errorf("%d bytes have %d reads, and omit %d", bytes, len(got.Reads), got.Omitted)
	}
}

func FuzzMessages(f *testing.F) { wiretest.Fuzz(f, new(Search), new(Found)) }

func FuzzSheet(f *testing.F) {
	var w SheetWriter
	w.Add(Entry{3, 5, KindCommit, AppendWrite(AppendAuthor(nil, "ann", false, 0), Write{Shard: "a"}, 0)})
	f.Add([]byte(w.Sheet))
	f.Fuzz(func(t *testing.T, sheet []byte) {
		shelf, search := new(testShelf), Search{Through: 9, Keys: true, ReadSets: true}
		for track := range Tracks {
			shelf.sheets[0][track] = []SheetWriter{{Sheet: sheet, Position: 3}}
		}
		found, err := search.Run(shelf, []int{0})
		if err == nil {
			_, err = search.Page(found)
		}
		if err != nil && !errors.Is(err, wire.ErrMalformed) {
			t.Fatal(err)
		}
	})
}
