package syntax

import (
	"fmt"
	"strings"
	"testing"
)

func check(t *testing.T, valid func([]byte) error, cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		if err := valid([]byte(text)); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.80q: got %v, want %q", text, err, want)
		}
	}
}

func TestJSON(t *testing.T) {
	check(t, JSON, map[string]string{
		"\ufeff{\"a\": [1e999]}\r\n": "", "7": "",
		"": "no value", " \n": "no value", `{"a":-5,`: "line 1, column 9", "{\n \"a\": 1,\n}": "line 3", "{}\n{}": "line 2, column 1: text after",
		`{"a":1,"a":2}`: "duplicate", "\"\xff\"": "UTF-8", strings.Repeat("[", 1<<20): "depth",
	})
}

func TestYAML(t *testing.T) {
	aliases := "a0: &a0 [x, x]\n"
	for i := range 60 {
		aliases += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	check(t, YAML, map[string]string{
		"": "", "\ufeffa: 1\r\nb: !Ref c\r\n": "", "a: 1\n---\na: 2\n": "", "1: a\n'1': b\n? [c]\n: d\n": "", aliases: "",
		"a: 1\nb:\n  c: 1\n  c: 2\n": `line 4: the key "c" is already on line 3`, "a: 1\n---\nb: [\n": "line 4", "a:\n\t- b\n": "line 2",
		"%YAML 1.2\n---\na: 1\n...\n%YAML\t1.2 # new\r\n---\nb: 1\n": "", "\ufeff%YAML 1.2\n---\na: 1\n": "", "%YAML 2.0\n---\na: 1\n": "incompatible",
		"1: a\n01: b\n": "already", "16: a\n0x10: b\n": "already", "true: a\nTrue: b\n": "already", "~: a\nnull: b\n": "already", "&k a: 1\n*k : 2\n": "line 2: the key",
		"9400111899223197428490: a\n9400111899223197428491: b\n": "", "'<<': a\n'<<': b\n": "already",
		"1: a\n1.0: b\n'01': c\n'1': d\n": "",
		"a: *none\n":                      "none", "a: \xff": "UTF-8", strings.Repeat("[", 1<<20): "depth",
		"%TAG !e! tag:example.com,2000:\n--- !e!a b\n": "", "#\n%TAG !e! " + strings.Repeat("x", 257) + "\n--- !e!a b\n": "line 2: the prefix",
	})
}

func FuzzSyntax(f *testing.F) {
	f.Add([]byte("a: &x [1, {b: *x}]\n---\n? |\n  c\n: !!str 'd'\n"))
	f.Add([]byte(`{"a": [1, "\u00e9"]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, err := range []error{JSON(text), YAML(text)} {
			if err != nil && len(err.Error()) > 2000 {
				t.Errorf("an error of %d bytes", len(err.Error()))
			}
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	for _, size := range []int{15 << 10, 1 << 20} {
		for _, c := range []struct {
			name             string
			valid            func([]byte) error
			start, item, end string
		}{
			{"JSON", JSON, "[", "\n  {\n    \"title\": \"Write the plan for this part\",\n    \"cost\": 12.5,\n    \"done\": false\n  },", "0]"},
			{"YAML", YAML, "", "- title: Write the plan for this part\n  cost: 12.5\n  done: false\n", ""},
			{"dense YAML", YAML, "[", "0,", "0]"},
		} {
			text := []byte(c.start + strings.Repeat(c.item, size/len(c.item)) + c.end)
			b.Run(fmt.Sprint(c.name, "/", size), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := c.valid(text); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestYAMLKeysThatAreCollections(t *testing.T) {
	doubling := "? &a0 [x, x]\n"
	for i := range 60 {
		doubling += fmt.Sprintf("? &a%d [*a%d, *a%[2]d]\n", i+1, i)
	}
	check(t, YAML, map[string]string{
		"[a, 1]: x\n? - 'a'\n  - 01\n: y\n": "line 2: the key", "{a: 1, b: [2]}: x\n{b: [2], a: 1}: y\n": "already on line 1", "[]: x\n[]: y\n": "already",
		"a: &k [1]\n*k : x\n[1]: y\n": "already on line 2", "? &k [*k]\n? *k\n": "already", doubling + "? [*a59, *a59]\n": "already", doubling: "",
		"[a, b]: x\n[b, a]: y\n{a: b}: z\n{b: a}: z\n[[a], b]: z\n[]: z\n{}: z\n[1]: z\n['1']: z\n!t [1]: z\n": "", "? &k [*k]\n? [1]\n": "",
		"a: &a {x: 1}\nb:\n  <<: *a\n  <<: *a\n": "",
	})
}

func TestYAMLTakesAllOfJSON(t *testing.T) {
	check(t, YAML, map[string]string{
		`{"mood": "\ud83d\ude00"}`: "", `mood: "\uD83D\uDE00 \\ud83d"`: "", `mood: \ud83d`: "",
		`{"` + strings.Repeat("k", 2000) + `": "\/"}`: "", "{\"a\"\n: \"\x7f\"}": "",
		`mood: "\\ud83d\ude00"`: "escape", `mood: "\ud83d"`: "escape", "\"\\ud83d\\ude00\": 1\n\"😀\": 2": "already on line 1",
	})
}
