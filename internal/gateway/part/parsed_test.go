package part

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"readgate"
)

func TestStretchesHaveTheHeadingsOfTheWhole(t *testing.T) {
	lines := []string{
		"# a", "## b #", "#", "#c", "####### d", "  # e", "    # f", "text", "", "", "===", "---", "```", "~~~", " ```go", "- item", "-", "1. one", "  more",
		"  - inner", "  ```", "> quote", "> ```", ">", "<div>", "</div>", "<!--", "-->", "<pre>", "</pre>", "[link]: /url", "[link]:", "\t- tab", "# g\r", "\r",
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var source []byte
		for range rng.IntN(30) {
			source = append(append(source, lines[rng.IntN(len(lines))]...), '\n')
		}
		source = slices.Clip(source[:max(0, len(source)-rng.IntN(2))])
		if got, want := headingsOf(source, 0, 1), parseHeadings(source); !slices.Equal(got, want) {
			t.Fatalf("%q has the headings %+v, and in stretches %+v", source, want, got)
		}
	}
}

// BenchmarkEditedSection asks about a text that changes in one place each time, and whose sections all differ.
func BenchmarkEditedSection(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10, 4 << 20} {
		var content []byte
		for n := 0; len(content) < size; n++ {
			content = fmt.Appendf(content, "## Task %d\n%s", n, strings.Repeat("- [ ] T1234 write the part of the plan that concerns this team\n", 15))
		}
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			for b.Loop() {
				at := rand.IntN(len(content))
				for content[at] < 'a' {
					at = rand.IntN(len(content))
				}
				content[at] = 'a' + (content[at]-'a'+1)%26
				Of(readgate.Document{Exists: true, Content: content}).Ask("section=Task 2")
			}
		})
	}
}
