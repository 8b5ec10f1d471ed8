package api_test

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"readgate"
	"readgate/internal/server/api"
)

const sample = `{"writes": [
	{"shard": "é", "content": "a\r\n\u00e9\ud83d\ude00", "content_type": "text/markdown"},
	{"shard": "b", "append": "", "content": null, "edits": null, "delete": false},
	{"shard": "c", "edits": [{"old": "x", "new": ""}]},
	{"shard": "d", "delete": true}
]}`

func TestDecodeWrites(t *testing.T) {
	want := []readgate.Write{
		{Shard: "é", Kind: readgate.Put, Content: []byte("a\r\né😀"), ContentType: "text/markdown", Text: true},
		{Shard: "b", Kind: readgate.Append, Content: []byte{}},
		{Shard: "c", Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "x"}}},
		{Shard: "d", Kind: readgate.Delete},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	if err != nil {
		t.Fatal(err)
	}
	for _, body := range []string{sample, "\ufeff" + sample, strings.ReplaceAll(sample+"\n", "\n", "\r\n"), utf16} {
		if got, _, p := api.DecodeWrites([]byte(body)); p != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v, %v", body, got, p)
		}
	}
}

func TestDecodeWritesNamesTheCause(t *testing.T) {
	for body, cause := range map[string]string{
		``:                             "unexpected EOF",
		`[]`:                           "wrong type",
		`{"writes": {}}`:               "must be an array",
		`{"writes": []} {}`:            "at byte 15",
		`{"writes": [{"shard": "a"}]}`: "exactly one of",
		`{"writes": [{"shard": "a", "content": "", "delete": true}]}`:     "exactly one of",
		`{"writes": [{"shard": "a", "content": {"b": 1}}]}`:               `"/writes/0/content" must be a string`,
		`{"writes": [{"shard": 1}]}`:                                      `"/writes/0/shard" is of the wrong type`,
		`{"writes": [{"shard": "a", "if_version": 3}]}`:                   `"/writes/0/if_version" is not a known member`,
		`{"writes": [{"shard": "a", "content": "", "content": "b"}]}`:     "duplicate",
		`{"writes": [{"shard": "a", "edits": [{"old": "b"}]}]}`:           `lacks "old" or "new"`,
		`{"writes": [{"shard": "a", "content": "\ud83d"}]}`:               "surrogate",
		"\ufeff{\"writes\": [{\"shard\": \"a\", \"content\": \"\xe9\"}]}": "invalid UTF-8",
		`{"writes": [` + strings.Repeat(`{"delete": true},`, 1001):        "too_large",
	} {
		if _, _, p := api.DecodeWrites([]byte(body)); p == nil || !strings.Contains(p.Error(), cause) {
			t.Errorf("%.80q: got %v, want %s", body, p, cause)
		}
	}
}

func FuzzDecodeWrites(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, body []byte) {
		writes, _, p := api.DecodeWrites(body)
		if p != nil && (writes != nil || p.Status != 400 && p.Status != 413) || len(writes) > readgate.MaxCommitWrites {
			t.Errorf("got %d writes and %v", len(writes), p)
		}
	})
}

func BenchmarkDecodeWrites(b *testing.B) {
	body := []byte(`{"writes": [{"shard": "a", "content": "` + strings.Repeat(`A line of a plan, about as long as those that agents write, \"quoted\".\n`, 210) + `"}]}`)
	b.SetBytes(int64(len(body)))
	b.ReportAllocs()
	for b.Loop() {
		if _, _, p := api.DecodeWrites(body); p != nil {
			b.Fatal(p)
		}
	}
}
