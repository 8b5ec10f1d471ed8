package recent

import "testing"

func TestMapKeepsItsLatestEntriesAndNoMoreThanTwiceThat(t *testing.T) {
	var m Map[int, int]
	const added = 3*Capacity + 1
	for key := range added {
		m.Update(key, func(old int, _ bool) int { return old + key })
	}
	m.Update(added-Capacity, func(old int, _ bool) int { return -old })
	if got, _ := m.Get(added - Capacity); got != Capacity-added {
		t.Errorf("an entry that it is sure to keep became %d", got)
	}
	for key := added - 2*Capacity; key < added; key++ {
		m.Delete(key)
	}
	if !m.Empty() {
		t.Error("it has kept older entries")
	}
}
