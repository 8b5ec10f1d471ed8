package main

import (
	"fmt"
	"testing"
)

// up and cluster init hand their flags on to nodes as arguments.
func TestMountsSurviveBeingPassedOn(t *testing.T) {
	given, passed := newTuning(), newTuning()
	if err := given.flags.Parse([]string{"--mount", "/docs", "--mount", "http://Wiki.test/pages/=wiki"}); err != nil {
		t.Fatal(err)
	}
	if err := passed.flags.Parse(givenArguments(given.flags)); err != nil {
		t.Fatal(err)
	}
	if got, want := fmt.Sprint(passed.mounts.parsed), "[{ /docs/ } {wiki.test /pages/ wiki/}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if passed.flags.Set("mount", "/docs/=other/") == nil {
		t.Error("one path was mounted twice")
	}
}
