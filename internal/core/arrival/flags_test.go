package arrival_test

import (
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
)

func TestMarkPassesNoRequestWhoseKeysAreUnknown(t *testing.T) {
	epoch := time.Unix(1000, 0)
	came, now := epoch.Add(time.Second), epoch.Add(time.Minute)
	for name, hide := range map[string]func(*arrival.Table) (end func()){
		"half a head": func(table *arrival.Table) func() { return table.HoldMark(came) },
		"half a post": func(table *arrival.Table) func() {
			h := table.Hide(arrival.Entry{Span: arrival.Since(time.Second), Sender: 1, IsPost: true}, arrival.Places{Body: true})
			return func() { table.Show(h) }
		},
	} {
		table := arrival.NewTable(epoch)
		end := hide(table)
		if got := table.KeysKnownUpTo(now); !got.Equal(came) {
			t.Errorf("with %s the keys are known up to %v, want %v", name, got, came)
		}
		if end(); !table.KeysKnownUpTo(now).Equal(now) {
			t.Errorf("%s holds the mark after its end", name)
		}
	}
}

func TestCopyOfAnUnknownSessionIsFlaggedForEverySender(t *testing.T) {
	epoch := time.Unix(1000, 0)
	table := arrival.NewTable(epoch)
	table.Add(arrival.Entry{Span: arrival.Since(0), Sender: 1, Path: 7}, "k")
	if flags, _, _ := table.Flags(epoch, epoch.Add(time.Second), 1); !slices.Equal(flags, []arrival.Flag{arrival.CopiesFrom(2, 7, "k").Flag()}) {
		t.Errorf("the flags are %v", flags)
	}
}

func TestHeardCopiesAreFlaggedOrLeftToTheirWitnessUntilTheyExpire(t *testing.T) {
	const witness = 5
	epoch := time.Unix(1000, 0)
	table := arrival.NewTable(epoch)
	for i := range 200 {
		tag := arrival.Tag{ID: readgate.ID{8: byte(i)}}
		table.Hear(epoch, arrival.Doubt{Tag: tag, Witness: witness})
		flags, leftTo, _ := table.Flags(epoch, epoch, 0)
		if isLeft := slices.Contains(leftTo, witness); isLeft == slices.Contains(flags, tag.Flag()) || isLeft && i < 100 {
			t.Fatalf("after copy %d there are %d flags, and the rest is left to %v", i, len(flags), leftTo)
		}
	}
	if flags, leftTo, _ := table.Flags(epoch.Add(2*time.Hour), epoch, 0); len(flags)+len(leftTo) > 0 {
		t.Errorf("two hours later there are %d flags, and the rest is left to %v", len(flags), leftTo)
	}
}
