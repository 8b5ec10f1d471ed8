package recent

import "testing"

func TestOnlyWhatIsSparedOutlastsAFlood(t *testing.T) {
	var m Map[int, bool]
	for key := range 5 * Capacity {
		m.PutSparing(key, key == 0, func(wanted bool) bool { return wanted })
	}
	_, spared := m.Get(0)
	if _, other := m.Get(1); !spared || other || m.Len() > 2*Capacity+1 {
		t.Errorf("it has %d entries, the spared one %v, and its neighbour %v", m.Len(), spared, other)
	}
}
