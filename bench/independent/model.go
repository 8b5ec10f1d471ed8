package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// question is a part's or a search's, in the form of Op.Q.
func (s Stale) question() string {
	if s.Feed {
		return "feed"
	} else if s.Search != nil && s.Search["names_only"] == true {
		return fmt.Sprint("names=", s.Search["text"])
	} else if s.Search != nil {
		return fmt.Sprint("text=", s.Search["text"])
	}
	for k, v := range s.Part {
		if add, ok := v.(map[string]any); ok {
			return fmt.Sprintf("add=%s %v", fmt.Sprint(add["pointer"])[1:], add["amount"])
		}
		return fmt.Sprint(k, "=", v)
	}
	return ""
}

var flatMember = regexp.MustCompile(`"(\w+)":([^,}]*)`)

// member splits a flat JSON object around one value.
func member(text, key string) (before, value, after string) {
	for _, m := range flatMember.FindAllStringSubmatchIndex(text, -1) {
		if text[m[2]:m[3]] == key {
			return text[:m[4]], text[m[4]:m[5]], text[m[5]:]
		}
	}
	return text, "", ""
}

func applyMore(old string, w Write) ([]byte, bool) {
	switch w.Op {
	case "add":
		a, v, b := member(old, w.Key)
		n, err := strconv.Atoi(v)
		n += w.N
		return []byte(a + strconv.Itoa(n) + b), err == nil && (w.Max == 0 || n >= 0 && n <= w.Max)
	case "patch":
		a, v, b := member(old, w.Key)
		return []byte(a + w.Text + b), v != ""
	case "insert":
		lines := strings.SplitAfter(old, "\n")
		return []byte(strings.Join(slices.Insert(lines, min(w.N, len(lines)), w.Text), "")), w.N < len(lines)
	}
	e := w.Edits[0] // the take of a line
	return []byte(strings.Replace(old, e.Old, e.New, 1)), strings.Contains(old, e.Old)
}

// ask gives a question's answer in a text; it is empty if there is no such part.
func ask(text, q string) (out string) {
	kind, arg, _ := strings.Cut(q, "=")
	switch kind {
	case "pointer":
		_, out, _ = member(text, arg[1:])
		return out
	case "add":
		w := Write{Op: "add", Max: 10}
		_, _ = fmt.Sscan(arg, &w.Key, &w.N)
		_, fits := applyMore(text, w)
		return fmt.Sprint(fits)
	}
	in := false
	for l := range strings.Lines(text) {
		if strings.HasPrefix(l, "#") {
			in = l == "## "+arg+"\n"
		}
		if kind == "section" && in || kind == "lines" && strings.Contains(l, arg) || kind == "line" && l == arg+"\n" {
			out += l
		}
	}
	return out
}

// resolve spells out an accepted commit's takes and copies, from the state just before it.
func (w *world) resolve(c *commit, state map[string][]byte) []Write {
	from := func(to, from string) Write {
		v := w.version(from, c.pos-1)
		w.hold("source exists", v.exists, "%s at %d: %v", from, c.pos, c.op())
		return Write{Shard: to, Op: "put", Text: string(state[from]), CType: v.ctype}
	}
	for _, wr := range c.op().Writes {
		w.Notes["accepted writes: "+wr.Op]++
		switch wr.Op {
		case "copy":
			wr = from(wr.Shard, wr.From)
		case "take":
			source := wr.From + strings.TrimPrefix(c.taken, wr.Shard)
			c.made, wr = append(c.made, Write{Shard: source, Op: "delete"}), from(c.taken, source)
			for _, o := range c.attempts {
				w.hold("takes", !w.version(c.taken, c.pos-1).exists && (o.Hash == "" || o.Hash == hash(state[source])), "%v", o)
			}
		case "line":
			e := wr.Edits[0]
			line, _, _ := strings.Cut(ask(string(state[wr.Shard]), "lines="+e.Old), "\n")
			w.hold("takes", c.answer == nil || c.answer.Status != 200 || c.answer.Text == strings.Replace(line, e.Old, e.New, 1), "the first was %q: %v", line, c.answer)
		}
		c.made = append(c.made, wr)
	}
	return c.made
}
