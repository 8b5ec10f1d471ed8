package main

import (
	"fmt"
	"testing"

	"readgate/internal/server/httpapi"
)

// up and cluster init hand their flags on to nodes as arguments.
func TestMountsSurviveBeingPassedOn(t *testing.T) {
	given, passed := newTuning(), newTuning()
	if err := given.flags.Parse([]string{"--mount", "/docs", "--mount", "http://Wiki.test/pages/=wiki", "--post-replaces", "wiki.test/pages"}); err != nil {
		t.Fatal(err)
	}
	if err := passed.flags.Parse(givenArguments(given.flags)); err != nil {
		t.Fatal(err)
	}
	var c httpapi.Config
	err := (&nodeOptions{tuning: passed}).configureFixedURLs(&c)
	if got, want := fmt.Sprint(c.ShardMounts, err), "[{ /docs/  false} {wiki.test /pages/ wiki/ true}] <nil>"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if passed.postReplaces = []string{"/pages"}; (&nodeOptions{tuning: passed}).configureFixedURLs(&c) == nil {
		t.Error("--post-replaces took a path that is no mount")
	}
	if passed.flags.Set("mount", "/docs/=other/") == nil {
		t.Error("one path was mounted twice")
	}
}
