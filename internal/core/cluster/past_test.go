package cluster

import (
	"strconv"
	"testing"

	"readgate"
	"readgate/internal/net/wire"
)

func TestTheMapKnowsTheSettingsOfAPositionOrSaysThatItDoesNot(t *testing.T) {
	const changes = 2 * maxPeriods
	m := new(Map)
	for i := 1; i <= changes; i++ {
		m = m.Clone()
		m.Settings.MaxReads = i
		m.NotePeriod(readgate.Position(10*i), int64(i))
		m.NotePeriod(readgate.Position(10*i+5), int64(i)) // a map with the same settings
	}
	var got Map
	if err := wire.Unmarshal(wire.Marshal(m), &got); err != nil {
		t.Fatal(err)
	}
	for after := range 10*changes + 20 {
		period, next := got.PeriodAfter(readgate.Position(after))
		i := min(after/10, changes)
		if known := i > changes-maxPeriods; known != (period != nil) || known && period.Choices[MaxReads] != strconv.Itoa(i) ||
			int(next) != 10*(max(i, changes-maxPeriods)+1)%(10*changes+10) {
			t.Fatalf("after %d comes %v, and the next from %d", after, period, next)
		}
	}
}
