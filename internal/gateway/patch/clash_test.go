package patch

import "testing"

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
