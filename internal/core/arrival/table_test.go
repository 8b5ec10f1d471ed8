package arrival

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/recent"
)

const sender = 7

var (
	epoch = time.Unix(0, 0)
	bob   = readgate.SessionID("bob")
)

// post returns an entry of bob's, whose session is not known yet.
func post(at time.Duration, length int) Entry {
	return Entry{Span: Since(at), Sender: sender, Path: 1, IsPost: true, Length: length}
}

func identified(e Entry) Entry {
	e.Session = bob
	return e
}

// dateOf takes a commit through steps 2 and 3.
func (t *Table) dateOf(e Entry, key string) time.Duration {
	if t.MayClaim() {
		t.Claim(identified(e), e.Sender, key)
	}
	t.Date(readgate.KeyID(bob, key), Digest{1}, &e.Span)
	return e.Span.FirstByte()
}

func TestACommitIsDatedByTheEarliestEntryThatCouldBeItsCopy(t *testing.T) {
	const retry = 9
	first, key := post(1, 100), readgate.KeyID(bob, "k")
	for name, test := range map[string]struct {
		before func(*Table)
		want   time.Duration
	}{
		"nothing":          {func(*Table) {}, retry},
		"named":            {func(t *Table) { t.Add(identified(first), "j", "k") }, 1},
		"keyed":            {func(t *Table) { t.Add(first, "k") }, 1},
		"broken off":       {func(t *Table) { t.AddBrokenOff(post(1, 100+maxIDChange)) }, 1},
		"all three":        {func(t *Table) { t.AddBrokenOff(post(3, 100)); t.Add(first, "k"); t.Add(identified(post(2, 100)), "k") }, 1},
		"keyed twice":      {func(t *Table) { t.Add(first, "k"); t.Add(post(2, 100), "k") }, 1},
		"refused":          {func(t *Table) { t.Refuse(bob, key, Digest{1}, first.Span, false) }, 1},
		"a later copy":     {func(t *Table) { t.Add(post(10, 100), "k") }, retry},
		"another key":      {func(t *Table) { t.Add(first, "j") }, retry},
		"another sender":   {func(t *Table) { t.Add(Entry{Span: Since(1), Path: 1}, "k") }, retry},
		"another length":   {func(t *Table) { t.AddBrokenOff(post(1, 101+maxIDChange)) }, retry},
		"another body":     {func(t *Table) { t.Refuse(bob, key, Digest{2}, first.Span, false) }, retry},
		"an old clue":      {func(t *Table) { t.Add(post(-keepCluesFor, 100), "k") }, retry},
		"decided":          {func(t *Table) { t.dateOf(first, "k"); t.Decide(key) }, retry},
		"withdrawn":        {func(t *Table) { t.Add(first, "k"); t.Add(identified(first), "k"); t.Withdraw(identified(first), "k") }, retry},
		"a later bad copy": {func(t *Table) { t.Add(identified(first), "k"); t.Withdraw(identified(post(2, 100)), "k") }, 1},
		"a flood of unidentified requests": {func(t *Table) {
			t.Add(identified(first), "k")
			for i := range 3 * recent.Capacity {
				t.Add(first, fmt.Sprint(i))
			}
		}, 1},
	} {
		table := NewTable(epoch)
		test.before(table)
		if got := table.dateOf(post(retry, 100), "k"); got != test.want {
			t.Errorf("%s: it is dated %d, not %d", name, got, test.want)
		}
		if size := table.clues.Len(); size > 2*recent.Capacity {
			t.Errorf("%s: it has %d clues", name, size)
		}
	}
}

func TestOnlyOneCopyOfACommitIsPursued(t *testing.T) {
	table := NewTable(epoch)
	refuse := func(pursue bool) bool { return table.Refuse(bob, bob, Digest{1}, Since(1), pursue) }
	if got := [...]bool{refuse(false), refuse(true), refuse(false), refuse(true)}; got != [...]bool{false, true, false, false} {
		t.Error(got)
	}
}

func TestACommitWaitsOnlyForAHiddenEntryThatCouldBeItsCopy(t *testing.T) {
	body, pipeline := Places{Body: true}, Places{Pipeline: true}
	for name, test := range map[string]struct {
		entry          Entry
		places         Places
		stalled, waits bool
	}{
		"an upload":              {entry: post(1, 100+maxLengthChange), places: body, waits: true},
		"a longer upload":        {entry: post(1, 101+maxLengthChange), places: body},
		"a later upload":         {entry: post(9, 100), places: body},
		"a pipeline":             {entry: post(1, 100), places: pipeline},
		"a pipeline, in a stall": {entry: post(1, 100), places: pipeline, stalled: true, waits: true},
	} {
		table := NewTable(epoch)
		h := table.Hide(test.entry, test.places)
		if test.stalled {
			table.BeginStall()
		}
		shown := table.HiddenCopy(post(9, 100), sender, nil, epoch)
		if (shown != nil) != test.waits || table.HiddenCopy(post(9, 100), sender, h, epoch) != nil {
			t.Errorf("%s: it waits: %t", name, shown != nil)
		}
		if table.Show(h); shown != nil {
			<-shown.Shown()
		}
		if table.AnyHidden() || !panics(func() { table.Show(h) }) {
			t.Errorf("%s: the entry is still there", name)
		}
	}
}
