package gateway_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"readgate"
)

func TestAPanicInAWriteCostsOnlyItsCommit(t *testing.T) {
	// A large shard's write is made in a convoy first.
	for _, content := range []string{`{"n": 1}`, `{"n": 1, "x": "` + strings.Repeat("x", 1<<17) + `"}`} {
		synctest.Test(t, func(t *testing.T) {
			r := newReader(t)
			r.put("count", content)
			if _, err := r.commit(t.Context(), readgate.Write{Shard: "count", Kind: readgate.Add}); codeOf(err) != readgate.InternalError { // it has no addition
				t.Errorf("it got %v", err)
			}
			outcome, err := r.commit(t.Context(), readgate.Write{Shard: "count", Kind: readgate.Add, Add: &readgate.Addition{Pointer: "/n", Amount: 1}})
			if doc, _ := r.Peek(t.Context(), "count", outcome.Position); err != nil || string(doc.Content) != strings.Replace(content, "1", "2", 1) {
				t.Errorf("the next got %v, and left %.20q", err, doc.Content)
			}
		})
	}
}
