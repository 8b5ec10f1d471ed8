package feed

import "testing"

func TestACacheKeepsTheLatestEntriesWithinItsBounds(t *testing.T) {
	const last = 3 * cachedEntries
	for bytes, want := range map[int]int{1: cachedEntries, cachedBytes / 10: 10, 2 * cachedBytes: 1} {
		c, sorts := new(Cache[uint64]), 0
		get := func(index uint64) {
			if got, err := c.Get(index, bytes, func() (uint64, error) { sorts++; return index, nil }); got != index || err != nil {
				t.Fatalf("entry %d is %d, %v", index, got, err)
			}
		}
		for index := range uint64(2 * last) {
			get(1 + index%last)
		}
		if kept := 2*last - sorts; kept != want || c.bytes.Load() != int64(want*bytes) {
			t.Errorf("it kept %d entries of %d bytes and counts %d bytes, want %d entries", kept, bytes, c.bytes.Load(), want)
		}
	}
}
