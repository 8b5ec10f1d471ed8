package grep

import (
	"regexp"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/base/charset"
)

func FuzzASearchMatchesAsItsRegexDoes(f *testing.F) {
	f.Add(`(?i)tödo|\d+ EUR$`, "**/*.{md,[!a]?}", "\ufeffa\r\nTÖDO\n\n12 EUR")
	f.Add(`é+x`, "!x/", strings.Repeat("é", 300)+"x")
	f.Fuzz(func(t *testing.T, regex, glob, content string) {
		s, err := Compile("p/", Query{Regex: regex, Glob: glob, Context: 1})
		if err != nil || regex == "" {
			return
		}
		s.Selects("p/" + content)
		got, _ := s.Find(readgate.Document{Exists: true, Content: []byte(content)}, t.Context().Err)
		text, isText := charset.Salvage("", []byte(content))
		re, want := regexp.MustCompile(regex), false
		for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
			want = want || isText && re.MatchString(strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"))
		}
		if got.Matches != want {
			t.Errorf("%q in %q: got %v", regex, content, got)
		}
	})
}
