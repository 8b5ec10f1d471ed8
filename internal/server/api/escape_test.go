package api

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func FuzzEscape(f *testing.F) {
	for r := range rune(0x100) {
		f.Add(strings.Repeat("plain é"+string(r), 9)) // which puts it at each place in a word
	}
	f.Fuzz(func(t *testing.T, text string) {
		text = strings.ToValidUTF8(text, "?")
		quoted := append(AppendEscaped([]byte{'"'}, []byte(text)), '"')
		if got, err := jsontext.AppendUnquote(nil, quoted); err != nil || string(got) != text {
			t.Errorf("%q became %s: %v", text, quoted, err)
		}
	})
}
