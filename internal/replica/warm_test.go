package replica

import (
	"slices"
	"testing"
)

func TestChainAdoptsOnlyWhatItLacks(t *testing.T) {
	// Version 1 is history, and version 4 was applied after the database was read.
	ch := chain{links: []link{{version: 2}, {version: 3}, {4, 0, 4}}, cached: []byte("four")}
	for range 2 {
		ch.adopt(1, []byte("one"))
		ch.adopt(2, []byte("two"))
		ch.adopt(3, []byte("three"))
	}
	var got []string
	for _, l := range ch.links {
		got = append(got, string(ch.cached[l.from:l.to]))
	}
	if want := []string{"two", "three", "four"}; !slices.Equal(got, want) || len(ch.cached) != len("twothreefour") {
		t.Errorf("it has %q in %q, want %q", got, ch.cached, want)
	}
}
