package compose_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/gateway/compose"
	"readgate/internal/storage/delta"
)

const plain, latin1, jsonType = "text/plain; charset=utf-8", "text/plain; charset=iso-8859-1", "application/json"

func doc(contentType, content string) readgate.Document {
	return readgate.Document{Exists: true, ContentType: contentType, Content: []byte(content)}
}

func write(kind readgate.WriteKind, content string) compose.Write {
	return compose.Write{Write: &readgate.Write{Shard: "s", Kind: kind, Content: []byte(content)}}
}

func edit(kind readgate.WriteKind, old, text string, within ...readgate.Question) compose.Write {
	return compose.Write{Write: &readgate.Write{Shard: "s", Kind: kind, Edits: []readgate.Replacement{{Old: old, New: text}}}, Within: within}
}

func add(amount int64) compose.Write {
	return compose.Write{Write: &readgate.Write{Shard: "s", Kind: readgate.Add, Add: &readgate.Addition{Pointer: "/n", Amount: amount, Min: new(int64)}}}
}

func with(w compose.Write, change func(*compose.Write)) compose.Write {
	change(&w)
	return w
}

// show returns a result's type and content, or else its code or error.
func show(r compose.Result) string {
	refusal, _ := errors.AsType[*readgate.Refusal](r.Mismatch)
	switch {
	case refusal != nil:
		return "mismatch " + string(refusal.Code)
	case r.Mismatch != nil:
		return r.Mismatch.Error()
	case r.Refusal != nil:
		return "refusal " + string(r.Refusal.Code)
	}
	return fmt.Sprintf("%s|%s", r.ContentType, r.Content)
}

func TestEachKindOfWrite(t *testing.T) {
	blind := func(w *compose.Write) { w.Blind = true }
	source := doc(jsonType, "[]")
	for name, c := range map[string]struct {
		base  readgate.Document
		write compose.Write
		want  string
	}{
		"put creates":             {readgate.Document{}, write(readgate.Put, "a"), plain + "|a"},
		"put keeps the type":      {doc(jsonType, "1"), write(readgate.Put, "2"), jsonType + "|2"},
		"put is too large":        {doc(plain, ""), write(readgate.Put, strings.Repeat("x", readgate.MaxShardBytes+1)), "refusal too_large"},
		"put may be base64":       {doc("image/png", "\xff"), with(write(readgate.Put, "/w=="), func(w *compose.Write) { w.Doubts = readgate.MayBeBase64 }), "refusal ambiguous_write"},
		"copy":                    {doc(plain, "a"), compose.Write{Write: compose.Copy(&readgate.Write{Shard: "s", From: "t"}, &source)}, jsonType + "|[]"},
		"delete":                  {doc(plain, "a"), write(readgate.Delete, ""), "|"},
		"append creates":          {readgate.Document{}, write(readgate.Append, "a"), plain + "|a"},
		"append converts":         {doc(latin1, "\xe9"), write(readgate.Append, "ü"), plain + "|éü"},
		"blind append to JSON":    {doc(jsonType, "{}"), with(write(readgate.Append, "x"), blind), "refusal wrong_format"},
		"insert":                  {doc(plain, "a\nc\n"), with(write(readgate.Insert, "b\n"), func(w *compose.Write) { w.Line = 1 }), plain + "|a\nb\nc\n"},
		"edit":                    {doc(plain, "a b"), edit(readgate.Edit, "b", "cd"), plain + "|a cd"},
		"edit of a repeated text": {doc(plain, "b b"), edit(readgate.Edit, "b", "c"), "mismatch edit_mismatch"},
		"edit within a part":      {doc(jsonType, `{"m":1,"n":1}`), edit(readgate.Edit, "1", "2", readgate.Pointer.Of("/n")), jsonType + `|{"m":1,"n":2}`},
		"add":                     {doc(jsonType, `{"n": 9}`), add(1), jsonType + `|{"n": 10}`},
		"add out of bounds":       {doc(jsonType, `{"n": 0}`), add(-1), compose.ErrOutOfBounds.Error()},
		"add meets a bug":         {doc(jsonType, `{"n": 0}`), write(readgate.Add, ""), "mismatch internal_error"},
		"take of a line":          {doc(plain, "1 done\n2 open\n3 open\n"), edit(readgate.TakeLine, "open", "ann"), plain + "|1 done\n2 ann\n3 open\n"},
		"no line to take":         {doc(plain, "1 done\n"), edit(readgate.TakeLine, "open", "ann"), compose.ErrNoLine.Error()},
		"merge patch":             {doc(jsonType, `{"m": 1, "n": 1}`), write(readgate.Merge, `{"n":2}`), jsonType + `|{"m": 1, "n": 2}`},
		"patch of a missing path": {doc(jsonType, `{}`), write(readgate.Patch, `[{"op":"remove","path":"/n"}]`), "mismatch edit_mismatch"},
	} {
		before := bytes.Clone(c.base.Content)
		d := compose.On(c.base, 0)
		if got := show(d.Apply(t.Context(), c.write)); got != c.want {
			t.Errorf("%s: got %.80q, want %q", name, got, c.want)
		}
		if d.Release(); !bytes.Equal(c.base.Content, before) {
			t.Errorf("%s: the base became %q", name, c.base.Content)
		}
	}
}

// A convoy relies on this: what a draft remembers between writes changes no result, and a delta or the earlier content is always at hand.
func TestWritesOnOneDraftGiveWhatEachGivesByItself(t *testing.T) {
	const text = "{\"n\": 3,\n\"a\": \"open 1\",\n\"b\": \"open 2\",\n\"c\": \"x\"}\n"
	writes := []compose.Write{
		add(7), add(-4), add(-1), write(readgate.Append, "\n"), write(readgate.Append, "é"), write(readgate.Put, text), write(readgate.Put, text),
		edit(readgate.TakeLine, "open", "ann"), edit(readgate.TakeLine, "ann", "öpen open"), edit(readgate.Edit, `"x`, `"xx`), edit(readgate.Edit, "é", ""),
		edit(readgate.Edit, `"x`, `"xy`, readgate.Pointer.Of("/c")), write(readgate.Merge, `{"d": 1}`), write(readgate.Insert, " \n"),
	}
	questions := []readgate.Question{readgate.Lines.Of("open"), readgate.Pointer.Of("/n")}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		now := doc([]string{jsonType, "text/plain", latin1}[seed%3], text)
		d := compose.On(now, 0)
		for range 30 {
			w, alone, earlier := writes[r.IntN(len(writes))], compose.On(now, 0), d.Content()
			want, got := alone.Apply(t.Context(), w), d.Apply(t.Context(), w)
			if show(got) != show(want) || !reflect.DeepEqual(got.Line, want.Line) || !reflect.DeepEqual(got.Intact, want.Intact) {
				t.Fatalf("seed %d: %+v on %q gives %s, and %s by itself", seed, w.Write, now.Content, show(got), show(want))
			} else if !got.Made() {
				continue
			}
			if rebuilt := make([]byte, len(got.Content)); got.Delta == nil && !bytes.Equal(earlier, now.Content) {
				t.Fatalf("seed %d: %+v has no delta, and has changed its base", seed, w.Write)
			} else if got.Delta != nil && (delta.Apply(rebuilt, now.Content, got.Delta) != nil || !bytes.Equal(rebuilt, got.Content)) {
				t.Fatalf("seed %d: the delta of %+v gives %q", seed, w.Write, rebuilt)
			}
			now = doc(got.ContentType, string(got.Content))
			fresh := compose.On(now, 0)
			if q := questions[r.IntN(len(questions))]; r.IntN(2) == 0 && d.Text().Digest(q, nil) != fresh.Text().Digest(q, nil) {
				t.Fatalf("seed %d: after %+v the draft has another answer to %s than %q", seed, w.Write, q, now.Content)
			}
		}
		d.Release()
	}
}
