package history_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/verify/history"
)

func TestEveryDiffOfTheServersGivesItsVersion(t *testing.T) {
	rng, pieces := rand.New(rand.NewPCG(1, 1)), []string{"\n", "\n", "a\n", "b\r\n", "-- c\n", "\\", "@@ -1 @@", strings.Repeat("same\n", 20)}
	text := func() (s string) {
		for range rng.IntN(8) {
			s += pieces[rng.IntN(len(pieces))]
		}
		return s
	}
	for range 5000 {
		old, next := text(), text()
		diff, _ := api.Unified("s", readgate.ShownDocument{Content: []byte(old)}, readgate.ShownDocument{Content: []byte(next)})
		if got := (&history.JSONChange{Diff: diff}).On(old); diff != "" && got != next {
			t.Fatalf("%q on %q makes %q, and not %q", diff, old, got, next)
		}
	}
	if got := (&history.JSONChange{Diff: "---\n+++\n@@ -1 +1 @@\n-a\n+b\n"}).On("c\n"); got == "b\n" {
		t.Error("a diff was made on another text")
	}
}
