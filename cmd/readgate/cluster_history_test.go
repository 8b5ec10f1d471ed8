package main

import (
	"strings"
	"testing"

	"readgate/internal/node"
	"readgate/internal/replica"
)

func TestTheStatusClaimsEveryOldVersionOnlyIfNoneIsInDoubt(t *testing.T) {
	whole := replica.Reach{Whole: true}
	for want, c := range map[string]struct {
		other      replica.Reach
		lastHolder bool
	}{
		"Every old version is kept.":  {whole, false},
		"only on the nodes [4]":       {whole, true},
		"only on a node that is down": {replica.Reach{Whole: true, Away: true}, false},
		"on no replica":               {replica.Reach{Whole: true, Lost: true}, false},
	} {
		s := node.Status{Nodes: []node.Summary{{ID: 4, LastHolder: c.lastHolder}}, Usage: node.Usage{History: shorterReach(whole, c.other)}}
		var out strings.Builder
		printHistory(&out, &s, nil)
		if got := out.String(); !strings.Contains(got, want) || strings.Contains(got, "Every") != strings.Contains(want, "Every") {
			t.Errorf("got %q, want %q", got, want)
		}
		if got := obstacleToRemoval(&s); strings.Contains(got, "[4]") != c.lastHolder {
			t.Errorf("a removal says %q", got)
		}
	}
}

func TestTheStatusNamesTheCommandThatGivesUpALastHoldersVersions(t *testing.T) {
	s := node.Status{Nodes: []node.Summary{{ID: 4, LastHolder: true, Leaving: true}}}
	if got := obstacleToRemoval(&s); !strings.Contains(got, "cluster give-up-versions NODE") {
		t.Errorf("a removal says %q", got)
	}
}
