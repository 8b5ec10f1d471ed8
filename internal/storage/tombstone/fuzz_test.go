package tombstone

import (
	"encoding/binary"
	"slices"
	"testing"
)

func FuzzAPageGivesBackItsMarks(f *testing.F) {
	f.Add([]byte("sixteen bytes or more of anything at all"), uint8(56), uint64(0), ^uint64(0))
	f.Add([]byte("00000001000000020000000300000004"), uint8(30), uint64(1), uint64(1)<<62)
	f.Fuzz(func(t *testing.T, data []byte, width uint8, first, last uint64) {
		var marks Marks
		for ; len(data) >= 8; data = data[8:] {
			marks = append(marks, Mark(binary.BigEndian.Uint64(data)))
		}
		slices.Sort(marks)
		marks = slices.Compact(marks)
		lowBits, within := min(max(uint(width), 16), maxLowBits), Range{Mark(min(first, last)), Mark(max(first, last))}
		for len(marks) > 0 && !fits(len(marks), marks[0], marks[len(marks)-1], lowBits) {
			marks = marks[:len(marks)-1]
		}
		var p page
		p.encode(marks, lowBits, false)
		if got, _ := p.decode(nil, lowBits, within); !slices.Equal(got, marks.within(within)) {
			t.Fatalf("got %x, want %x", got, marks.within(within))
		}
	})
}

func FuzzRecords(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0}, []byte{0, 1, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, manifest, chunk []byte) {
		_, _ = newRig(t, 0).store.Load(1, []Record{{Value: manifest}, {chunkKey(0), chunk}})
	})
}
