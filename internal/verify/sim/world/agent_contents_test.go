package world

import (
	"net/http"
	"testing"

	"readgate"
	"readgate/internal/verify/history"
)

func TestAnAppendThatIsResentAfterA410HasOneRightResult(t *testing.T) {
	put := func(text string) []history.Write {
		return []history.Write{{Shard: "x", After: history.Sum([]byte(text))}}
	}
	remove := []history.Write{{Shard: "x", Delete: true}}
	for name, c := range map[string]struct {
		between history.Op
		want    string // empty if the history cannot tell
	}{
		"on the version that was planned on": {history.Op{Kind: history.Reset, Status: http.StatusNoContent}, "first+"},
		"on a later one":                     {history.Op{Kind: history.Commit, Writes: put("second"), Status: http.StatusOK, Position: 2}, "second+"},
		"on a lost commit's that was read":   {history.Op{Shard: "x", Content: put("second")[0].After, Status: http.StatusOK, Version: 2}, "second+"},
		"as a creation":                      {history.Op{Kind: history.Commit, Writes: remove, Status: http.StatusOK, Position: 2}, "+"},
		"after a delete that may have been":  {history.Op{Kind: history.Commit, Writes: remove, Status: history.NoAnswer}, ""},
	} {
		var known contents
		known.keep([]byte("first"))
		known.keep([]byte("second"))
		p := plan{writes: []readgate.Write{{Shard: "x", Kind: readgate.Append, Content: []byte("+")}}, expected: []history.Write{{Shard: "x"}}}
		known.note(p)
		known.predict([]history.Op{
			{Kind: history.Commit, Writes: put("first"), Status: http.StatusOK, Position: 1},
			{Kind: history.Commit, Session: "ann", Writes: p.expected, Status: http.StatusGone},
			c.between,
			{Kind: history.Commit, Session: "ann", Writes: p.expected, Status: http.StatusOK, Position: 3, EndNanos: 1},
		})
		var want history.Digest
		if c.want != "" {
			want = history.Sum([]byte(c.want))
		}
		if got := p.expected[0].After; got != want {
			t.Errorf("%s: predicted %v, want %q %v", name, got, c.want, want)
		}
	}
}
