package protocol

import (
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// Position p is given out p milliseconds after a start that lies before the clock's zero.
func TestTimelineNeverNamesALaterPositionAndIsExactForRecentTimes(t *testing.T) {
	const end = 10 * maxMarks
	at := func(p readgate.Position) time.Duration { return time.Duration(p)*time.Millisecond - time.Minute }
	var l Timeline
	for p := readgate.Position(1); p <= end; p++ {
		l.Add(cluster.Stamp{Position: p, Time: at(p)})
	}
	var sent Verdicts
	if err := wire.Unmarshal(wire.Marshal(&Verdicts{Timeline: l.After(0, 0, nil)}), &sent); err != nil {
		t.Fatal(err)
	}
	if len(l) > maxMarks || len(sent.Timeline) > 500 {
		t.Errorf("%d marks are kept, and %d sent", len(l), len(sent.Timeline))
	}
	for p := readgate.Position(end / 10); p <= end; p++ {
		slack := (end - p) / 8
		if got := sent.Timeline.ReachedBy(at(p)); got > p || got+slack < p {
			t.Fatalf("a message says that %d had been reached at the time of %d", got, p)
		}
		if got := l.ReachedBy(at(p)); got > p || got < p && end-p < maxMarks/2 {
			t.Fatalf("%d had been reached at the time of %d", got, p)
		}
	}
}

func TestANodeThatHasStalledBrieflyLosesNoMark(t *testing.T) {
	var l Timeline
	for p := readgate.Position(1); p <= 1000; p++ {
		l.Add(cluster.Stamp{Position: p, Time: time.Duration(p) * time.Millisecond})
	}
	if got := len(l.After(600, 0, nil)); got != 400 {
		t.Errorf("it is sent %d of the 400 marks that it has missed", got)
	}
}

func TestAMessageSparesOnlySoManyMarks(t *testing.T) {
	for every, exact := range map[time.Duration]readgate.Position{time.Microsecond: MaxExactMarks, exactFor / 1000: 1000} {
		var l Timeline
		for p := readgate.Position(1); p <= maxMarks; p++ {
			l.Add(cluster.Stamp{Position: p, Time: time.Duration(p) * every})
		}
		sent := l.After(0, MaxExactMarks, nil)
		if len(sent) > int(exact)+maxUnthinnedMarks {
			t.Errorf("with a mark every %v, %d are sent", every, len(sent))
		}
		for _, mark := range l {
			if got := sent.ReachedBy(mark.Time); got > mark.Position || got < mark.Position && maxMarks-mark.Position < exact {
				t.Fatalf("%d had been reached at the time of %d", got, mark.Position)
			}
		}
	}
}
