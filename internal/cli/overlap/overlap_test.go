package overlap

import "testing"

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
		{"a phrase in common", "Book the hall for the day of the party.", "Order food at the end of the week, and pay later.", false},
		{"nothing in common", "old", "bad", false},
	} {
		index := NewIndex[string]()
		index.Add("doc", Of([]byte(c.gained)))
		if _, found := index.Holders(Of([]byte(c.lost)))["doc"]; found != c.found {
			t.Errorf("%s: found is %v", c.name, found)
		}
	}
}

func TestTextThatStaysIsNotLost(t *testing.T) {
	const kept = "Pay the deposit by Friday at noon\n"
	index := NewIndex[string]()
	index.Add("doc", Of([]byte(kept)))
	if found := index.Holders(Of([]byte(kept + "Book the hall\n")).Without(Of([]byte(kept)))); len(found) > 0 {
		t.Errorf("found %v", found)
	}
}
