package api

import (
	"testing"

	"github.com/go-json-experiment/json"
)

func TestAListingIsWrittenAsTheLibraryWould(t *testing.T) {
	for _, l := range []Listing{{}, {Shards: []string{"a"}}, {Shards: []string{`plans/"é"\x`, "two\nlines\x01"}, Next: new("Yg")}} {
		want, err := json.Marshal(l)
		if got := l.AppendJSON(nil); err != nil || string(got) != string(want) {
			t.Errorf("got %s, want %s: %v", got, want, err)
		}
	}
}
