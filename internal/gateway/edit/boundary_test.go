package edit

import (
	"strings"
	"testing"

	"readgate"
)

func TestAnEditNeverBeginsInsideACharacter(t *testing.T) {
	for _, c := range []struct {
		content, old string
		fits         bool
	}{
		{"\x83\x41 = 1", "A", false},           // ア in Shift_JIS
		{"\x95\x5c = 1", `\ = 1`, false},       // 表
		{"\x81\x30\x81\x31 = 2", "1 =", false}, // GB18030
		{"\x83\x41 = 1", " = 1", true},
		{"\x83\x41B", "B", true},
		{"B caf\xe9", "B", true},
		{"caf\xe9: 1", ": 1", true},
		{"アA", "A", true},
	} {
		for _, earlier := range []int{0, 200} { // so many are made with an index
			var edits []readgate.Replacement
			for range earlier {
				edits = append(edits, readgate.Replacement{Old: "end", New: "end"})
			}
			content := c.content + strings.Repeat("\n", 1<<16) + "end"
			got, err := Apply(t.Context(), "a", []byte(content), append(edits, readgate.Replacement{Old: c.old, New: "C"}))
			if c.fits != (err == nil) || c.fits && string(got) != strings.Replace(content, c.old, "C", 1) {
				t.Errorf("%q in %q after %d edits gave %.20q and %v", c.old, c.content, earlier, got, err)
			}
		}
	}
}
