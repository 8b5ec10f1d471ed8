package edit

import (
	"bytes"
	"testing"
)

func FuzzFoldingByTableIsFoldingEachCharacter(f *testing.F) {
	f.Add([]byte("A \"b\"\r\n\tÉ ﬃ—“x”\u200b\xff\xc3 \x00z½½½½"), uint8(allDifferences))
	f.Add([]byte("é\r\nB"), uint8(lineEndings))
	f.Fuzz(func(t *testing.T, text []byte, ignored uint8) {
		var want []byte
		for _, piece := range new(folder).folded(text, differences(ignored)) {
			want = append(want, piece...)
		}
		if got := new(folder).fold(text, differences(ignored)); !bytes.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func BenchmarkNoNearMatch(b *testing.B) {
	for name, line := range map[string]string{"ASCII": "The hall is booked for June.\n", "Cyrillic": "Зал забронирован на июнь.\n"} {
		b.Run(name, func(b *testing.B) {
			content := bytes.Repeat([]byte(line), 1<<20/len(line))
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				describeNearMatch(b.Context(), content, []byte("no such passage"))
			}
		})
	}
}
