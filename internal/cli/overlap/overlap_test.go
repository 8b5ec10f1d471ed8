package overlap

import (
	"strings"
	"testing"
)

func isSource(lost Text, gained string) bool {
	index := NewIndex[string]()
	index.Add("doc", Loss{Text: lost})
	sources, _ := index.Sources(Of([]byte(gained)), strings.Compare)
	return len(sources) > 0
}

func TestMovedTextIsFoundHoweverItWasChanged(t *testing.T) {
	for _, c := range []struct {
		name, lost, gained string
		found              bool
	}{
		{"a copy", "x", "x", true},
		{"no words", "\x00\x01", "\x00\x01", true},
		{"a line added", "Book the hall.\n", "Book the hall.\nTaken by rogue at nine.\n", true},
		{"a word added", "Book the hall.", "DONE: Book the hall.", true},
		{"one word among others", "Venue", "# Doing\n- Catering\n- Venue\n", true},
		{"JSON laid out anew", `{"task":"Find a venue"}`, "{\n  \"owner\": \"rogue\",\n  \"task\": \"Find a venue\"\n}", true},
		{"one long line of many", "a b c\nd e f\ng h i\nj k l\nm n o\nPay the deposit by Friday\n", "1 2 3\n4 5 6\n7 8 9\n0 1 0\n2 4 2\n- Pay the deposit by Friday\n", true},
		{"no spaces", "会場の予約金を金曜日までに支払う", "担当者が会場の予約金を金曜日までに支払う予定", true},
		{"a phrase in common", "Book the hall for the day of the party.", "Order food at the end of the week, and pay later.", false},
		{"nothing in common", "old", "bad", false},
	} {
		if found := isSource(Of([]byte(c.lost)), c.gained); found != c.found {
			t.Errorf("%s: found is %v", c.name, found)
		}
	}
}

func TestTextThatStaysIsNotLost(t *testing.T) {
	const kept = "Pay the deposit by Friday at noon\n"
	if isSource(Of([]byte(kept+"Book the hall\n")).Without(Of([]byte(kept))), kept) {
		t.Error("it is taken for moved")
	}
}

func TestEqualTextsAreExplainedByTheOneThatIsPreferred(t *testing.T) {
	for _, equals := range []int{3, 3 * maxRare} {
		index, text := NewIndex[int](), Of([]byte("Book the hall."))
		for doc := range equals {
			index.Add(doc, Loss{Text: text})
		}
		if sources, rest := index.Sources(text, func(a, b int) int { return b - a }); len(sources) != 1 || sources[0] != (Source[int]{equals - 1, true}) || len(rest) > 0 {
			t.Errorf("of %d, the sources are %v, and %d pieces are left", equals, sources, len(rest))
		}
	}
}
