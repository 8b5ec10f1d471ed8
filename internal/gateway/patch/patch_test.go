package patch

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"readgate/internal/gateway/syntax"
)

// patched takes an array for a JSON Patch, and anything else for a merge patch.
func patched(tb testing.TB, text, patch string) (string, error) {
	p, err := Parse([]byte(patch), !strings.HasPrefix(patch, "["))
	if err != nil {
		return "", err
	}
	result, err := p.Apply(tb.Context(), []byte(text))
	return string(result), err
}

func op(name, path, rest string) string {
	return fmt.Sprintf(`[{"op":%q,"path":%q%s}]`, name, path, rest)
}

func TestAPatchKeepsTheLayout(t *testing.T) {
	const plan = "{\n  \"z\": 1.50,\n\n  \"tags\": [\"a\", \"b\"],\n  \"rows\": [\n    {\"n\": 1}\n  ],\n  \"e\": {}\n}\n"
	in := func(old, changed string) string { return strings.Replace(plan, old, changed, 1) }
	for _, c := range [][3]string{
		{plan, `{}`, plan},
		{plan, `[]`, plan},
		{plan, `{"rows":[{"n":1}],"gone":null}`, plan},
		{plan, `{"z":12345678901234567890.10}`, in("1.50", "12345678901234567890.10")},
		{plan, `{"z":null}`, in("\"z\": 1.50,\n\n  ", "")},
		{plan, `{"e":null}`, in(",\n  \"e\": {}", "")},
		{plan, `{"tags":["<é\u00e9>",null]}`, in(`"a", "b"`, `"<é\u00e9>", null`)},
		{plan, `{"e":{"y":[1],"x":{"no":null}}}`, in("{}", "{\n    \"y\": [\n      1\n    ],\n    \"x\": {}\n  }")},
		{plan, op("add", "/tags/0", `,"value":0`), in(`["a"`, `[0, "a"`)},
		{plan, op("remove", "/tags/0", ""), in(`"a", `, "")},
		{plan, op("add", "/rows/-", `,"value":{"n":2,"m":3}`), in("1}", "1},\n    {\"n\": 2, \"m\": 3}")},
		{plan, op("remove", "/rows/0", ""), in("\n    {\"n\": 1}\n  ", "")},
		{plan, op("copy", "/e/r", `,"from":"/rows"`), in("{}", "{\n    \"r\": [\n      {\"n\": 1}\n    ]\n  }")},
		{plan, op("move", "/z", `,"from":"/z"`), plan},
		{plan, op("test", "/z", `,"value":15e-1`), plan},
		{"\ufeff{\r\n\t\"a\": 1\r\n}\r\n", `{"b":{"c":2}}`, "\ufeff{\r\n\t\"a\": 1,\r\n\t\"b\": {\r\n\t\t\"c\": 2\r\n\t}\r\n}\r\n"},
		{`{"b":1}`, `{"a": {"y": 1, "x": [2, 3]}}`, `{"b":1,"a":{"y":1,"x":[2,3]}}`},
		{`{ "b": 1 }`, `{"a":[2,3]}`, `{ "b": 1, "a": [2, 3] }`},
		{`{"\u0061/~":1,"":2}`, op("move", "/", `,"from":"/a~1~0"`), `{"":1}`},
		{`[1,2,3]`, op("move", "/2", `,"from":"/0"`), `[2,3,1]`},
		{`[1]`, `{"a":1}`, `{"a":1}`},
		{`{"a":1}`, `null`, `null`},
		{`{"a":1}`, op("replace", "", `,"value":[null]`), `[null]`},
		{`{"a":[null],"b":1}`, op("test", "", `,"value":{"b":1,"a":[null]}`), `{"a":[null],"b":1}`},
	} {
		if got, err := patched(t, c[0], c[1]); got != c[2] || err != nil {
			t.Errorf("%s on %q:\n got %q, %v\nwant %q", c[1], c[0], got, err, c[2])
		}
	}
}

func TestAPatchThatDoesNotFitSaysWhy(t *testing.T) {
	doubling := "[" + strings.Repeat(`{"op":"copy","from":"/a","path":"/a/-"},`, 40) + `{"op":"remove","path":"/a"}]`
	for patch, want := range map[string]string{
		``:                                 "not JSON",
		`{"a":1,"a":2}`:                    "repeated keys",
		`{"a":NaN}`:                        "column 6: invalid character 'N'",
		`{} {}`:                            "goes on after",
		`[1]`:                              "not an array of objects",
		op("inc", "/n", ""):                `needs an "op"`,
		op("add", "/n", ""):                `no "value"`,
		op("remove", "n", ""):              "JSON pointer",
		op("copy", "/n", ""):               `"from"`,
		op("remove", "", ""):               "no document",
		op("remove", "/a/-", ""):           "nothing at",
		op("remove", "/a/01", ""):          "has 2 items",
		op("add", "/a/3", `,"value":1`):    "has 2 items",
		op("add", "/x/y", `,"value":1`):    `nothing at "/x"`,
		op("add", "/n/y", `,"value":1`):    "no object or array",
		op("test", "/x", `,"value":null`):  "nothing at",
		op("test", "/a", `,"value":[2,1]`): "is another",
		op("move", "/a/0", `,"from":"/a"`): "into itself",
		op("test", "/n", `,"value":9007199254740992`): "is another",
		doubling: "bytes added",
		strings.Repeat(`{"a":`, 65) + "1" + strings.Repeat("}", 65): "64 levels",
		"[" + strings.Repeat("{},", MaxOperations) + "{}]":          "1000 operations",
	} {
		if _, err := patched(t, `{"a":[1,2],"n":9007199254740993}`, patch); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.80s: got %v, want %q", patch, err, want)
		}
	}
	if _, err := patched(t, "["+strings.Repeat("0,", maxOpened)+"0]", op("remove", "/0", "")); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a very long array: got %v", err)
	}
}

// repeated returns a JSON Patch with as many copies of another's operation as are allowed.
func repeated(patch string) string {
	return "[" + strings.Repeat(patch[1:len(patch)-1]+",", MaxOperations-1) + patch[1:]
}

func TestARuinousPatchIsRefused(t *testing.T) {
	blank, deepest := strings.Repeat(" ", 100_000), `{"a":`+strings.Repeat("[", 9999)+strings.Repeat("]", 9999)+"}"
	var wide strings.Builder
	for i := range 40_000 {
		fmt.Fprintf(&wide, `"%d":null,`, i)
	}
	members := "{" + wide.String() + `"the last":null}`
	const deepen = `{"op":"copy","from":"/a","path":"/a/0/0/0"}`
	for name, c := range map[string][2]string{
		"too deep at its end":  {deepest, "[" + deepen + "]"},
		"too deep on its way":  {deepest, "[" + deepen + `,{"op":"copy","from":"/a","path":"/b"},{"op":"remove","path":"/b/0"}]`},
		"long indentation":     {`{"a":1,` + blank + `"b":{}}`, `{"b":` + members + "}"},
		"a long value, often":  {`{"a":[` + blank + `]}`, repeated(op("replace", "/a", `,"value":[]`))},
		"a wide object, often": {members, repeated(op("test", "/the last", `,"value":null`))},
	} {
		if _, err := patched(t, c[0], c[1]); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func values(depth int) *rapid.Generator[any] {
	plain := rapid.SampledFrom([]any{nil, true, 1.5, "", `a": ,`})
	if depth == 0 {
		return plain
	}
	inner := values(depth - 1)
	object := rapid.MapOfN(rapid.SampledFrom([]string{"a", "b", "", "é\"", "<"}), inner, 0, 3).AsAny()
	return rapid.OneOf(plain, rapid.SliceOfN(inner, 0, 3).AsAny(), object, object)
}

func mergeValues(target, patch any) any {
	changes, ok := patch.(map[string]any)
	if !ok {
		return patch
	}
	merged, ok := target.(map[string]any)
	if !ok {
		merged = map[string]any{}
	}
	for name, change := range changes {
		if merged[name] = mergeValues(merged[name], change); change == nil {
			delete(merged, name)
		}
	}
	return merged
}

func TestAMergeOfTextsIsTheMergeOfTheirValues(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var text [2][]byte
		var decoded [3]any
		for i := range text {
			v := values(3).Draw(r, "value")
			if text[i], _ = json.Marshal(v); rapid.Bool().Draw(r, "indented") {
				text[i], _ = json.MarshalIndent(v, "", "\t")
			}
			_ = json.Unmarshal(text[i], &decoded[i])
		}
		got, err := patched(t, string(text[0]), " "+string(text[1]))
		if err != nil || json.Unmarshal([]byte(got), &decoded[2]) != nil || !reflect.DeepEqual(decoded[2], mergeValues(decoded[0], decoded[1])) {
			r.Fatalf("%s on %s: got %s, %v", text[1], text[0], got, err)
		}
	})
}

func BenchmarkPatch(b *testing.B) {
	for _, tasks := range []int{130, 34_000} {
		all := map[string]any{}
		for i := range tasks {
			all[fmt.Sprint("t", i)] = map[string]any{"title": fmt.Sprint("Write the plan for part ", i), "cost": float64(i) + 0.25, "done": false}
		}
		text, _ := json.MarshalIndent(map[string]any{"tasks": all}, "", "  ")
		for _, c := range [][2]string{{"replace", op("replace", "/tasks/t100/done", `,"value":true`)}, {"merge", `{"tasks":{"t100":{"done":true}}}`}} {
			b.Run(fmt.Sprint(c[0], "/", len(text)), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					p, _ := Parse([]byte(c[1]), c[0] == "merge")
					if got, err := p.Apply(b.Context(), text); err != nil || len(got) != len(text)-1 {
						b.Fatal(len(got), err)
					}
				}
			})
		}
	}
}

func FuzzPatch(f *testing.F) {
	const text = "{\r\n\t\"a\": [1, {\"b\": null}],\r\n\t\"c\": {}\r\n}"
	f.Add(text, `{"a":{"x":[1,{}]},"c":{"d":null,"e":[2]}}`)
	f.Add(text, `[{"op":"move","from":"/a/1","path":"/c/d"},{"op":"copy","from":"","path":"/a/0"},{"op":"add","path":"/a/-","value":[{}]},{"op":"test","path":"/c","value":{"d":{"b":null}}},{"op":"remove","path":"/c"}]`)
	f.Fuzz(func(t *testing.T, text, patch string) {
		if syntax.JSON([]byte(text)) != nil {
			return
		}
		if got, err := patched(t, text, patch); err == nil && syntax.JSON([]byte(got)) != nil || errors.Is(err, errTooDeep) && len(text+patch) < 10_000 {
			t.Errorf("%q on %q gives %q, %v", patch, text, got, err)
		}
	})
}
