package cluster

import (
	"strings"
	"testing"
)

func TestAGlobIsNoNewPrefix(t *testing.T) {
	for text, good := range map[string]bool{"*.json": false, "a/,plans/*.json": false, "plans/**/x=json": false, "*": true, "*=json, plans/": true} {
		for _, name := range []string{Valid, Parts} {
			if text = map[string]string{Valid: text, Parts: strings.ReplaceAll(text, "=json", "")}[name]; (Choices{name: text}.Check() == nil) != good {
				t.Errorf("--%s %s: taken is %v", name, text, !good)
			}
		}
	}
	if _, err := (Settings{}).With(Choices{Valid: "*.json"}); err != nil {
		t.Errorf("one that is stored or backed up no longer loads: %v", err)
	}
}

func TestTheLongestPrefixChoosesAFormat(t *testing.T) {
	s, err := Settings{}.With(Choices{Valid: "plans/, plans/raw/=YAML,year=2027/,b=json,*"})
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]Format{
		"plans/a.JSON": JSON, "plans/a.yml": YAML, "plans/a.md": "", "plans/raw/a.json": YAML, "year=2027/a.yaml": YAML, "budget": JSON, "x.json": JSON, "x.json/y": "",
	} {
		if got := s.Rules.Valid.Of(name); got != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
	if got := Formats("plans/").Of("x.json"); got != "" {
		t.Errorf("outside the prefixes: got %q", got)
	}
	for _, text := range []string{"a/=toml", "=json", "a/=", "a/,a/=json", "a/*=json", "a//"} {
		if _, err := (Settings{}).With(Choices{Valid: text}); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
