package arrival_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
)

func TestEachDoubtIsFlaggedOrArchivedUntilItEnds(t *testing.T) {
	epoch, session := time.Unix(1000, 0), readgate.SessionID("ann")
	key := arrival.Tag{ID: readgate.KeyID(session, "k")}
	named, keyed := arrival.Entry{Span: arrival.Since(0), Session: session}, arrival.Entry{Span: arrival.Since(0), Sender: 1, Path: 7}
	busy := &arrival.Busy{Sender: 1}
	for name, c := range map[string]struct {
		begin, end func(*arrival.Table)
		want       []arrival.Flag
	}{
		"a commit that is being judged": {
			func(t *arrival.Table) { t.Date(key.ID, arrival.Digest{}, new(arrival.Since(0))) }, func(t *arrival.Table) { t.Decide(key.ID) }, []arrival.Flag{key.Flag()},
		},
		"one that waits": {
			func(t *arrival.Table) { t.Add(named, "k") }, func(t *arrival.Table) { t.Decide(key.ID) }, []arrival.Flag{key.Flag(), arrival.UndecidedFlag(session)},
		},
		"one of no known session, for any sender": {
			func(t *arrival.Table) { t.Add(keyed, "k") }, func(t *arrival.Table) { t.Withdraw(keyed, "k") }, []arrival.Flag{arrival.CopiesFrom(2, 7, "k").Flag()},
		},
		"a request that waits": {func(t *arrival.Table) { t.AddBusy(busy) }, func(t *arrival.Table) { t.RemoveBusy(busy) }, []arrival.Flag{arrival.UnreadFlag(1)}},
		"another node's copy":  {func(t *arrival.Table) { t.Hear(epoch, arrival.Doubt{Tag: key, Witness: 5}) }, func(*arrival.Table) {}, []arrival.Flag{key.Flag()}},
	} {
		slices.Sort(c.want)
		for how, flagsOf := range map[string]func(*arrival.Table, time.Time) []arrival.Flag{
			"archived": func(table *arrival.Table, now time.Time) []arrival.Flag { return table.Flagger.Archive(now) },
			"flagged": func(table *arrival.Table, now time.Time) []arrival.Flag {
				flags, _ := table.Flagger.Flags(now, now, 1)
				return flags
			},
		} {
			table := arrival.NewTable(epoch)
			c.begin(table)
			for range 2 {
				if got := flagsOf(table, epoch.Add(time.Second)); !slices.Equal(got, c.want) {
					t.Errorf("%s is %s as %v, want %v", name, how, got, c.want)
				}
			}
			c.end(table)
			if got := flagsOf(table, epoch.Add(2*time.Hour)); len(got) > 0 {
				t.Errorf("%s is still %s after its end", name, how)
			}
		}
	}
}

func TestCommitIsFlaggedOnceAMarkPassesIt(t *testing.T) {
	epoch := time.Unix(1000, 0)
	table, now := arrival.NewTable(epoch), epoch.Add(time.Minute)
	table.Date(readgate.ID{8: 1}, arrival.Digest{}, new(arrival.Since(time.Second)))
	for want, before := range []time.Time{epoch, now} {
		if flags, ok := table.Flagger.Flags(now, before, 0); !ok || len(flags) != want {
			t.Errorf("a mark from %v has the flags %v", before.Sub(epoch), flags)
		}
	}
}

func TestOnlyDoubtsThatLastCallForAnArchive(t *testing.T) {
	const many = 20_000
	epoch := time.Unix(1000, 0)
	for _, decided := range []bool{true, false} {
		table := arrival.NewTable(epoch)
		for i := range many {
			key := readgate.KeyID(readgate.ID{}, fmt.Sprint(i))
			if table.Date(key, arrival.Digest{}, new(arrival.Since(0))); decided {
				table.Decide(key)
			}
		}
		if _, ok := table.Flagger.Flags(epoch, epoch, 1); ok != decided {
			t.Errorf("with commits that are decided (%v), the flags fit: %v", decided, ok)
		}
		if archived := len(table.Flagger.Archive(epoch)); !decided && archived < many-2 {
			t.Errorf("%d of %d are archived", archived, many)
		}
		if flags, ok := table.Flagger.Flags(epoch, epoch, 1); !ok || len(flags) > 0 {
			t.Errorf("beside the archive there are %d flags", len(flags))
		}
	}
}
