package grep

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"readgate"
)

func compiled(t testing.TB, prefix string, q Query) *Search {
	t.Helper()
	s, err := Compile(prefix, q)
	if err != nil {
		t.Fatalf("%+v: %v", q, err)
	}
	return s
}

func find(t testing.TB, q Query, contentType, content string) Finding {
	t.Helper()
	f, err := compiled(t, "", q).Find(readgate.Document{Exists: true, ContentType: contentType, Content: []byte(content)}, t.Context().Err)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// printed spells a finding as grep -n would.
func printed(f Finding) string {
	var lines []string
	for _, l := range f.Lines {
		lines = append(lines, fmt.Sprint(l.Number, map[bool]string{false: ":", true: "-"}[l.Context], l.Text))
	}
	return strings.Join(lines, "|")
}

func TestLines(t *testing.T) {
	for _, c := range []struct {
		q                          Query
		contentType, content, want string
	}{
		{Query{Text: "a.c"}, "", "abc\na.c\nA.C", "2:a.c"},
		{Query{Text: "a.c", IgnoreCase: true}, "", "abc\na.c\nA.C", "2:a.c|3:A.C"},
		{Query{Regex: "^a.c$"}, "", "\ufeffabc\r\nxabc\r\naéc\r\n", "1:abc|3:aéc"},
		{Query{Regex: "^$"}, "", "a\n\nb\n", "2:"},
		{Query{Text: "МОСКВА", IgnoreCase: true}, "", "Минск\nМосква\n", "2:Москва"},
		{Query{Text: "x", Context: 1}, "", "x\n1\n2\n3\nx\n4\nx\nx\n5\n6", "1:x|2-1|4-3|5:x|6-4|7:x|8:x|9-5"},
		{Query{Text: "é"}, "text/plain; charset=latin1", "tea\ncaf\xe9\n", "2:café"},
		{Query{Text: "tea"}, "", "tea\n\xff\x00", ""},
		{Query{Text: "tea"}, "", "Ann\x92s tea\n\xff", "1:Ann\ufffds tea"},
		{Query{Text: "tea", IgnoreCase: true}, "text/plain; charset=unheard-of", "\xe9\nTEA", "2:TEA"},
		{Query{Regex: "T[0-9]{2}"}, "", "Zo\xfc T17", "1:Zo\ufffd T17"},
		{Query{Text: "\ufffd"}, "", "Zo\xe9", "1:Zo\ufffd"},
		{Query{Text: "東京"}, "text/plain; charset=shift_jis", "\x93\x8c\x8b\x9e\n\x93", "1:東京"},
		{Query{Text: "a"}, "text/plain", "\xff\xfea\x00", "1:a"},
		{Query{Text: "a"}, "text/plain; charset=utf-16", "\xff\xfea\x00\xfd\xff", "1:a\ufffd"},
		{Query{Text: "a"}, "text/plain; charset=utf-16le", "a\x00\n\x00\x00\xd8", "1:a"},
	} {
		if f := find(t, c.q, c.contentType, c.content); printed(f) != c.want || f.Matches != (c.want != "") {
			t.Errorf("%+v in %q gives %q, want %q", c.q, c.content, printed(f), c.want)
		}
	}
}

func TestALongLineIsCutAroundItsMatchAndManyLinesAtTheLimit(t *testing.T) {
	for _, before := range []int{0, 100, 333, 5000} {
		for _, after := range []int{0, 1, 5000} {
			line := strings.Repeat("€", before) + "needle" + strings.Repeat("€", after)
			l := find(t, Query{Regex: "ne+dle"}, "", line).Lines[0]
			if strings.Trim(l.Text, "€") != "needle" || len(l.Text) > MaxLineBytes || l.Cut != (l.Text != line) {
				t.Errorf("between %d and %d characters: %+v", before, after, l)
			}
		}
	}
	for _, lines := range []int{MaxLines, MaxLines + 1} {
		if f := find(t, Query{Text: "x"}, "", strings.Repeat("x\n", lines)); len(f.Lines) != MaxLines || f.More != (lines > MaxLines) {
			t.Errorf("%d lines give %d, and more is %v", lines, len(f.Lines), f.More)
		}
	}
}

func TestADigestHasAllThatIsShownButTheNumbers(t *testing.T) {
	digest := func(content string) Digest {
		f := find(t, Query{Text: "x", Context: 1}, "", content)
		return f.Digest()
	}
	if was := digest("a\nx\n"); was != digest("new\na\nx\n") || was == digest("b\nx\n") || was == digest("a\nx\nx\n") || digest("a") != (Digest{}) {
		t.Error("the digests do not follow the lines")
	}
}

func TestGlobs(t *testing.T) {
	names := []string{"p/a.md", "p/b.txt", "p/p/c.md", "p/x/A.MD", "p/x/d.md", "p/x/y/e.md", "p/{é}", "q/a.md"}
	for glob, want := range map[string]string{
		"*.md": "p/a.md p/p/c.md p/x/d.md p/x/y/e.md", "./*.md": "p/a.md", "/*.{md,txt}": "p/a.md p/b.txt",
		"**/*.md": "p/a.md p/p/c.md p/x/d.md p/x/y/e.md", "x/*.md": "p/x/d.md", "x/**/?.md": "p/x/d.md p/x/y/e.md", "x/y/": "p/x/y/e.md",
		"p/*.md": "p/a.md p/p/c.md", "!*.md": "p/b.txt p/x/A.MD p/{é}", "!x/**": "p/a.md p/b.txt p/p/c.md p/{é}",
		"[a-b].*": "p/a.md p/b.txt", "[!a-d].md": "p/x/y/e.md", `\{?\}`: "p/{é}", "../*": "", "d.md": "p/x/d.md",
	} {
		s := compiled(t, "p/", Query{Glob: glob})
		if got := strings.Join(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !s.Selects(name) }), " "); got != want {
			t.Errorf("%s selects %q, want %q", glob, got, want)
		}
	}
	if !compiled(t, "p/", Query{Glob: "X/a.md", IgnoreCase: true}).Selects("p/x/A.MD") || compiled(t, "p/", Query{Glob: "x/y/*.md"}).Folder != "p/x/y/" {
		t.Error("the folder of a glob is wrong")
	}
}

func TestBadQueriesSayWhatToMend(t *testing.T) {
	for want, q := range map[string]Query{
		`give "text" or "regex" to`: {}, "not both": {Text: "a", Regex: "a"}, "look-around": {Regex: "a(?=b)"}, "one line": {Regex: `a+\nb`},
		"line break": {Text: "a\nb"}, "no glob": {Glob: "*.{md"}, "repeats too much": {Regex: "(abc){1000}"}, "UTF-8": {Text: "\xff"},
		"is no glob": {Glob: `[\][]|(.?){1000}[y]`}, "beyond ASCII": {Regex: strings.Repeat(`[B-\x{1e900}]`, 17)},
		"1024 bytes": {Glob: strings.Repeat("*", 1025)}, `"context"`: {Text: "a", Context: 11}, "cursor": {Text: "a", Cursor: CursorAfter("q/a")},
	} {
		if _, err := Compile("p/", q); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80v: %v, want %q", q, err, want)
		}
	}
}

// Questions are on disk, so their spelling may never change.
func TestAQuestionHasOneSpelling(t *testing.T) {
	full := Query{Regex: "a+ b&", Glob: "*.md", IgnoreCase: true, Context: 2, Limit: 7, Cursor: CursorAfter("a")}
	if q := full.Question(); q != "search=context=2&cursor=YQ&glob=%2A.md&ignore_case=true&limit=7&regex=a%2B+b%26" || QueryOf(q) != full {
		t.Error(q)
	}
	if q := (&Query{Glob: "a", NamesOnly: true, Context: 3, Limit: defaultNames}).Question(); q != "search=glob=a" {
		t.Error(q)
	}
}

func TestASlowPatternEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s := compiled(t, "", Query{Regex: `(a?){600}\b\B`}) // each of these would take a minute
	for _, line := range []string{"a", strings.Repeat("a", 99) + "\n"} {
		if _, err := s.Find(readgate.Document{Exists: true, Content: []byte(strings.Repeat(line, readgate.MaxShardBytes/len(line)))}, ctx.Err); err == nil {
			t.Error("it did not fail")
		}
	}
}

func randomRegex(r *rand.Rand, depth int) string {
	atoms := []string{"a", "b", "k", "S", "é", "Я", "ab", "abkabkabkab", " ", ".", `\d`, `\w`, `\s`, "[^a]", "[b-я]", `\b`, "^", "$", `\pL`}
	if depth == 0 {
		return atoms[r.IntN(len(atoms))]
	}
	shapes := []string{"%s%s", "%s%s", "%s%s", "(%s|%s)", "(%s)?%s", "(%s)+%s", "%s(?:%s)+", "%s(%s)*", "(%s){2,3}%s", "(?i:%s)%s"}
	return fmt.Sprintf(shapes[r.IntN(len(shapes))], randomRegex(r, r.IntN(depth)), randomRegex(r, depth-1))
}

func TestTheSieveMissesNoLine(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"a", "a", "b", "A", "k", "\u212a", "s", "ſ", "S", "é", "É", "я", "Я", " ", "7", "😀", "abkabkabkab"}
	lines := make([]string, MaxLines)
	for round := range 3000 {
		for i := 0; i < len(lines) && round%100 == 0; i++ {
			lines[i] = ""
			for range r.IntN(9) {
				lines[i] += pieces[r.IntN(len(pieces))]
			}
		}
		expression := randomRegex(r, r.IntN(5))
		var want Finding
		for re, i := regexp.MustCompile(expression), 0; i < len(lines); i++ {
			if re.MatchString(lines[i]) {
				want.Lines = append(want.Lines, Line{Number: i + 1, Text: lines[i]})
			}
		}
		if got := find(t, Query{Regex: expression}, "", strings.Join(lines, "\n")+"\n"); !slices.Equal(got.Lines, want.Lines) {
			t.Fatalf("%s gives %q, want %q", expression, printed(got), printed(want))
		}
	}
}

func BenchmarkFind(b *testing.B) {
	r, words := rand.New(rand.NewPCG(1, 2)), strings.Fields("the of and to in budget launch Risk list plan is for with 2027 team spec review Owner: - on be status")
	var text []byte
	for len(text) < 15<<10 {
		text = append(append(text, words[r.IntN(len(words))]...), "           \n"[r.IntN(12)])
	}
	doc := readgate.Document{Exists: true, Content: text}
	for _, expression := range []string{"Lisbon", "the lisbon", "(?i)lisbon", "TODO|FIXME", `\d{4}-\d\d`, `\w+@\w+\.com`, `^(\w+ ){40}$`} {
		s, re := compiled(b, "", Query{Regex: expression}), regexp.MustCompile("(?m)"+expression)
		b.Run(expression, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				_, _ = s.Find(doc, b.Context().Err)
			}
		})
		b.Run(expression+" by regexp alone", func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				re.FindAllIndex(text, -1)
			}
		})
	}
}

func TestGlobsWithTheirPrefixOrAClass(t *testing.T) {
	names := []string{"p/q/-", "p/q/7.md", "p/q/a.md", "p/q/x-b", "p/q/x/b", "p/q/x/y/b"}
	for glob, want := range map[string]string{
		"{p/q/a.md,p/q/7.md}": "p/q/7.md p/q/a.md", "{x/b,p/{r,q}/a.md}": "p/q/a.md p/q/x/b", "{o,p}/q/a.md": "p/q/a.md", `p/\q/a.md`: "p/q/a.md",
		"!{p/q/*,z}": "p/q/x/b p/q/x/y/b", "**/p/q/a.md": "p/q/a.md", "*/*/a.md": "", "{p,x}/*/b": "p/q/x/y/b", "P/q/a.md": "",
		"**/q/*.md": "p/q/7.md p/q/a.md", "p/**/q/a.md": "p/q/a.md", "**/{r,q}/x/b": "p/q/x/b", "**/*/a.md": "", "**/p/a.md": "",
		"./x[!a]b": "p/q/x-b", "./x[^-]b": "", "./x[!]]b": "p/q/x-b", "./x[+-9]b": "p/q/x-b", "./x[[:punct:]]b": "p/q/x-b",
		"[[:digit:]].md": "p/q/7.md", "[![:digit:]].md": "p/q/a.md", "[a[:digit:]].md": "p/q/7.md p/q/a.md", "[a-]": "p/q/-",
	} {
		s := compiled(t, "p/q/", Query{Glob: glob})
		if got := strings.Join(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !s.Selects(name) }), " "); got != want {
			t.Errorf("%s selects %q, want %q", glob, got, want)
		}
	}
	if s := compiled(t, "p/", Query{Glob: "P/[!b].md", IgnoreCase: true}); !s.Selects("p/a.md") || s.Selects("p/B.md") {
		t.Error("case is not ignored")
	}
	if _, err := Compile("", Query{Glob: "[[:number:]]"}); err == nil {
		t.Error("an unknown class passes")
	}
}
