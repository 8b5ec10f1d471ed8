package cluster

import (
	"slices"
	"testing"
)

func TestTheLongestPrefixOfEachFlagDeclaresAShard(t *testing.T) {
	choices := Choices{Merge: "team/=list\n*=log\nteam/budget=numbers:0.5%", MergeID: "team/=T[0-9]{1,3}", Deal: "team/board=: open;=>: offered *;"}
	s, err := Settings{}.With(choices)
	if err != nil {
		t.Fatal(err)
	}
	for shard, want := range map[string]Declaration{
		"notes": {Kind: "log"}, "team/budget.json": {Kind: "numbers:0.5%", ID: "T[0-9]{1,3}"}, "team/board.md": {Kind: "list", ID: "T[0-9]{1,3}", Deal: ": open;=>: offered *;"},
	} {
		if got := s.Rules.Merges.Of(shard); got != want || !s.Rules.Merges.Declare(shard) {
			t.Errorf("%s has %+v", shard, got)
		}
	}
	if flags := s.Stored().Flags(); !slices.Contains(flags, "--merge=team/=list") || !slices.Contains(flags, "--merge=*=log") {
		t.Errorf("the flags are %q", flags)
	}
}

func TestMistakenDeclarationsAreRefused(t *testing.T) {
	for name, values := range map[string][]string{
		Merge:      {"board", "board=", "=log", "board=table", "a=log,b=list", "*.md=list", "a=log\na=list", "a=numbers", "a=numbers:1", "a=numbers:100%", "a=numbers:NaN%", "a=log:1%"},
		MergeID:    {"a=T[", "a=T*"},
		MergeStamp: {"a= "},
		MergeDrops: {"a=-1", "a=some"},
		Deal:       {"a=[ ]", "a=[ ]=>[offered]", "a=[ ]=>[ ] *.", "a=[ ]=>*"},
	} {
		for _, value := range values {
			if (Choices{name: value}).Check() == nil {
				t.Errorf("--%s=%q passed", name, value)
			}
		}
	}
}
