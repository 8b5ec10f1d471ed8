package patch

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPatchClashesOnlyWithAChangeThatItThrowsAway(t *testing.T) {
	const read, newer = `{"a": 1, "b": 1, "list": [1]}`, "\ufeff" + `{"a": 2, "b": 1.0, "list": [1, 2]}`
	for operation, want := range map[string]bool{
		`{"op": "replace", "path": "/a", "value": 3}`:  true,
		`{"op": "remove", "path": "/list"}`:            true,
		`{"op": "copy", "from": "/b", "path": "/a"}`:   true,
		`{"op": "replace", "path": "/a", "value": 2}`:  false,
		`{"op": "replace", "path": "/b", "value": 3}`:  false,
		`{"op": "add", "path": "/list/-", "value": 3}`: false,
		`{"op": "move", "from": "/a", "path": "/c"}`:   false,
	} {
		p, err := Parse([]byte("["+operation+"]"), false)
		if err != nil {
			t.Fatal(err)
		}
		patched, err := p.Apply(t.Context(), []byte(newer))
		if err != nil || p.Clashes([]byte(read), []byte(newer), patched) != want {
			t.Errorf("%s gave %s and %v; want a clash: %t", operation, patched, err, want)
		}
	}
}

func TestAChangeIsFollowedWhereAPatchMovesIt(t *testing.T) {
	const read = `{"draft": {"owners": [1], "gone": 1, "n": 1}, "box": {}, "k": 1}`
	const newer = `{"draft": {"owners": [1, 2], "n": 1}, "box": {}, "k": 2, "new": {}, "list": []}`
	carry := func(op, from, to string) string {
		return fmt.Sprintf(`{"op": %q, "from": %q, "path": %q},`, op, from, to)
	}
	do := func(op, path string, value int) string {
		return fmt.Sprintf(`{"op": %q, "path": %q, "value": %d},`, op, path, value)
	}
	publish := carry("move", "/draft", "/final")
	for _, c := range []struct {
		operations string
		clashes    bool
	}{
		{publish + do("replace", "/final/owners", 0), true},
		{publish + do("add", "/final/owners", 0), true},
		{publish + do("add", "/final/gone", 0), true},
		{publish + do("remove", "/final", 0), true},
		{publish + carry("copy", "/box", "/final"), true},
		{publish + carry("move", "/final/n", "/final"), true},
		{publish + carry("move", "/final/owners", "/box/o") + do("replace", "/box", 0), true},
		{carry("copy", "/draft", "/final") + do("replace", "/final/owners", 0), true},
		{carry("move", "/new", "/box") + do("remove", "/box", 0), true},
		{carry("move", "/new", "/box") + carry("move", "/box", "/x") + do("remove", "/x", 0), true},
		{carry("move", "/draft", "/new/d") + do("add", "/new/d/gone", 0), true},
		{do("test", "/k", 2) + do("replace", "/k", 3), true},
		{do("replace", "/k", 2) + do("replace", "/k", 3), true},
		{publish + do("replace", "/final/n", 0), false},
		{publish + do("add", "/final/owners/-", 3), false},
		{publish + do("add", "/draft", 0), false},
		{carry("move", "/draft", "/draft") + do("test", "/k", 2), false},
		{carry("move", "/draft", "/new/d") + carry("move", "/box", "/new/b"), false},
		{carry("move", "/draft", "/list/-") + carry("move", "/box", "/list/-"), false},
	} {
		p, err := Parse([]byte("["+strings.TrimSuffix(c.operations, ",")+"]"), false)
		if err != nil {
			t.Fatal(err)
		}
		patched, err := p.Apply(t.Context(), []byte(newer))
		if err != nil || p.Clashes([]byte(read), []byte(newer), patched) != c.clashes {
			t.Errorf("%s gave %s and %v; want a clash: %t", c.operations, patched, err, c.clashes)
		}
	}
}
