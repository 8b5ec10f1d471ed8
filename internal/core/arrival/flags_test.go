package arrival_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
)

// raised counts the flags that some changes leave.
type raised map[arrival.Flag]int

func (r raised) after(changes []arrival.Change) []arrival.Flag {
	for _, c := range changes {
		if r[c.Flag]++; c.Ends {
			r[c.Flag] -= 2
		}
		if r[c.Flag] == 0 {
			delete(r, c.Flag)
		}
	}
	return slices.Sorted(maps.Keys(r))
}

func TestEachDoubtIsFlaggedUntilItEnds(t *testing.T) {
	epoch, session := time.Unix(1000, 0), readgate.SessionID("ann")
	key := arrival.Tag{ID: readgate.KeyID(session, "k")}
	named, keyed := arrival.Entry{Span: arrival.Since(0), Session: session}, arrival.Entry{Span: arrival.Since(0), Sender: 1, Path: 7}
	busy := &arrival.Busy{Sender: 1}
	hear := func(t *arrival.Table) { t.Hear(epoch, arrival.Doubt{Tag: key, Witness: 5}) }
	for name, c := range map[string]struct {
		begin, end func(*arrival.Table)
		endsAfter  time.Duration
		want       []arrival.Flag
	}{
		"a commit that is being judged": {
			func(t *arrival.Table) { t.Date(key.ID, arrival.Digest{}, new(arrival.Since(0))) }, func(t *arrival.Table) { t.Decide(key.ID) }, 0, []arrival.Flag{key.Flag()},
		},
		"one that waits": {
			func(t *arrival.Table) { t.Add(named, "k") }, func(t *arrival.Table) { t.Decide(key.ID) }, 0, []arrival.Flag{key.Flag(), arrival.UndecidedFlag(session)},
		},
		"one of no known session, for any sender": {
			func(t *arrival.Table) { t.Add(keyed, "k") }, func(t *arrival.Table) { t.Withdraw(keyed, "k") }, 0, []arrival.Flag{arrival.CopiesFrom(2, 7, "k").Flag()},
		},
		"a request that waits":       {func(t *arrival.Table) { t.AddBusy(busy) }, func(t *arrival.Table) { t.RemoveBusy(busy) }, 0, []arrival.Flag{arrival.UnreadFlag(1)}},
		"another node's copy":        {hear, func(*arrival.Table) {}, 2 * time.Hour, []arrival.Flag{key.Flag()}},
		"one that it has taken back": {hear, func(t *arrival.Table) { t.HearEnd(epoch, key, 5) }, 0, []arrival.Flag{key.Flag()}},
	} {
		slices.Sort(c.want)
		for _, isFirst := range []bool{true, false} {
			table, flags, now := arrival.NewTable(epoch), raised{}, epoch.Add(time.Second)
			changes := func(at time.Time) []arrival.Change {
				all, ok := table.Flagger.Changes(nil, at)
				if !ok {
					t.Fatalf("%s leaves no list of changes", name)
				}
				return all
			}
			if isFirst {
				c.begin(table)
			}
			if flags.after(table.Flagger.Begin(now)); !isFirst {
				c.begin(table)
			}
			for range 2 {
				if got := flags.after(changes(now)); !slices.Equal(got, c.want) {
					t.Errorf("%s (before the edition: %v) is flagged as %v, want %v", name, isFirst, got, c.want)
				}
			}
			if c.end(table); len(flags.after(changes(now.Add(c.endsAfter)))) > 0 {
				t.Errorf("%s (before the edition: %v) is still flagged after its end", name, isFirst)
			}
		}
	}
}

func TestCommitsThatEndBetweenTwoReportsAreInNeither(t *testing.T) {
	epoch := time.Unix(1000, 0)
	table := arrival.NewTable(epoch)
	table.Flagger.Begin(epoch)
	for i := range 20_000 {
		key := readgate.KeyID(readgate.ID{}, fmt.Sprint(i))
		table.Date(key, arrival.Digest{}, new(arrival.Since(0)))
		table.Decide(key)
	}
	if changes, ok := table.Flagger.Changes(nil, epoch); !ok || len(changes) > 0 {
		t.Errorf("there are %d changes, and they are known: %v", len(changes), ok)
	}
}

func TestFloodsFlagsAreAsFewAsItsCopies(t *testing.T) {
	const many, kept = 200_000, 1 << 15
	epoch := time.Unix(1000, 0)
	for _, isCollected := range []bool{true, false} {
		table, flags := arrival.NewTable(epoch), raised{}
		table.Flagger.Begin(epoch)
		var key readgate.ID
		for i := range many {
			key = readgate.KeyID(readgate.ID{}, fmt.Sprint(i))
			if table.Date(key, arrival.Digest{}, new(arrival.Since(0))); isCollected && i%1000 == 999 {
				changes, _ := table.Flagger.Changes(nil, epoch)
				for _, c := range changes {
					flags[c.Flag] += map[bool]int{false: 1, true: -1}[c.Ends]
				}
			}
		}
		if _, ok := table.Flagger.Changes(nil, epoch); ok != isCollected {
			t.Fatalf("with reports (%v), the changes are known: %v", isCollected, ok)
		} else if !ok {
			flags.after(table.Flagger.Begin(epoch))
		}
		maps.DeleteFunc(flags, func(_ arrival.Flag, count int) bool { return count == 0 })
		if len(flags) < kept/2 || len(flags) > 3*kept || flags[arrival.Tag{ID: key}.Flag()] == 0 {
			t.Errorf("with reports (%v), %d of %d copies are flagged", isCollected, len(flags), many)
		}
	}
}
