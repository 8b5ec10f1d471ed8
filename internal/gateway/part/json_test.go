package part

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	used "github.com/goccy/go-json/jsontext"

	"readgate"
)

func TestOnePassTellsJSONFromWhatIsNot(t *testing.T) {
	const sound, alphabet = `{"a": {"b": [1, {"c": 2}], "c": "x"}, "b": [[]], "c": 3}`, `{}[]",:abc1 `
	rng := rand.New(rand.NewPCG(1, 1))
	for range 4000 {
		content := []byte(sound)
		for range 1 + rng.IntN(2) {
			at := rng.IntN(len(content) + 1)
			content = slices.Replace(content, at, min(len(content), at+rng.IntN(3)), []byte{alphabet[rng.IntN(len(alphabet))]}[:rng.IntN(2)]...)
		}
		want := jsontext.Value(content).IsValid()
		_, isOutlined := newText(content).members()
		pointer := []used.Pointer{"/a/b/1/c", "/a/c", "/b/0", "/c", "/d"}[rng.IntN(5)]
		if isAnswered := newText(content).value(pointer).Status != NotJSON; isAnswered != want || isOutlined != want || newText(content).validJSON() != want {
			t.Fatalf("%s is JSON: %t; but %s has an answer: %t, and it has an outline: %t", content, want, pointer, isAnswered, isOutlined)
		}
	}
}

func TestASeriesOfAdditionsFollowsTheDigitsAsTheyMove(t *testing.T) {
	type counts struct {
		A int64
		B struct{ C, D int64 }
	}
	var want, got counts
	var numbers Numbers
	rng, doc := rand.New(rand.NewPCG(2, 2)), readgate.Document{Exists: true, Content: []byte(`{"A":0,"B":{"C":0,"D":0}}`)}
	places := map[string]*int64{"/A": &want.A, "/B/C": &want.B.C, "/B/D": &want.B.D}
	numbers.Expect([]*readgate.Addition{{Pointer: "/A"}, {Pointer: "/B/D"}})
	for range 1000 {
		a := &readgate.Addition{Pointer: []string{"/A", "/B/C", "/B/D"}[rng.IntN(3)]}
		a.Amount = rng.Int64N(1<<rng.IntN(20)) - 5 - *places[a.Pointer]
		*places[a.Pointer] += a.Amount
		change, refusal := numbers.Add("s", doc, a)
		if refusal != nil {
			t.Fatal(refusal)
		}
		if doc.Content, _, _ = change.Apply(doc.Content, 0); json.Unmarshal(doc.Content, &got) != nil || got != want {
			t.Fatalf("the content is %s, want %+v", doc.Content, want)
		}
	}
}
