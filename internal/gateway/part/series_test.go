package part

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/storage/delta"
)

func freshDigest(content []byte, question readgate.Question) readgate.Digest {
	answer := newText(bytes.Clone(content)).Ask(question)
	return answer.Digest()
}

func TestASeriesAnswersAsAFreshTextWould(t *testing.T) {
	lines := rapid.SampledFrom([]string{"the first task is open", "the second task is open", "the first task is mine", "the second task is mine", "\ufeffopen", "mine"})
	endings := rapid.SampledFrom([]string{"\n", "\n", "\r\n", ""})
	rapid.Check(t, func(t *rapid.T) {
		var content []byte
		for range rapid.IntRange(0, 12).Draw(t, "lines") {
			content = append(content, lines.Draw(t, "line")+endings.Draw(t, "ending")...)
		}
		s := newText(bytes.Clone(content)).Follow(content)
		splice := func(change delta.Splice) {
			s.Splice(change, func() []byte { content, _, _ = change.Apply(content, 0); return content })
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				splice(delta.Splice{From: len(content), To: len(content), Text: []byte(lines.Draw(t, "line") + endings.Draw(t, "ending"))})
			},
			"take": func(t *rapid.T) {
				if change, question, answer, _ := s.Take("board", readgate.Replacement{Old: "open", New: "mine"}); change != nil {
					if splice(*change); answer != freshDigest(content, question) {
						t.Fatalf("the take of %q has another answer in %q", question, content)
					}
				}
			},
			"": func(t *rapid.T) {
				for range searchesPerIndex {
					question := rapid.SampledFrom([]readgate.QuestionKind{readgate.Line, readgate.Line, readgate.Lines}).Draw(t, "kind").Of(lines.Draw(t, "asked"))
					if s.Digest(question, nil) != freshDigest(content, question) {
						t.Fatalf("%q has another answer in %q", question, content)
					}
				}
			},
		})
	})
}

func TestASharedTextFindsTheValuesThatAFreshOneWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		padding := strings.Repeat(" ", rapid.SampledFrom([]int{0, 300, 3000}).Draw(t, "padding")) // which decides how many values it may keep
		content := fmt.Appendf(nil, "\ufeff"+`{"a": {"a": [1, {"b": 2}], "b": "x", "": {"a": 3}},%s "b": [[4], 5], "a/b": {"0": null}}`, padding)
		shared := newText(content)
		for range 20 {
			steps := rapid.SliceOfN(rapid.SampledFrom([]string{"/a", "/b", "/0", "/1", "/", "/a~1b"}), 1, 4).Draw(t, "pointer")
			question := readgate.Pointer.Of(strings.Join(steps, ""))
			if answer := shared.Ask(question); answer.Digest() != freshDigest(content, question) {
				t.Fatalf("%q gave %q", question, answer.Text)
			}
		}
	})
}
