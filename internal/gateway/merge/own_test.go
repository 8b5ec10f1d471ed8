package merge

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/core/cluster"
)

func TestWhatASessionKeepsOfAnEntryIsBoundedInBytes(t *testing.T) {
	d := Declare(cluster.Declaration{Kind: "sections", ID: "[0-9]+"})
	var different strings.Builder
	for n := range 20_000 {
		fmt.Fprintln(&different, n)
	}
	for name, ids := range map[string]string{"repeated": strings.Repeat("1 2 3\n", 20_000), "different": different.String()} {
		if kept := d.Recall("", false).Wrote(nil, d.Parse([]byte("## Samples\n"+ids))); len(kept) > 32<<10 || (kept == Lost()) != (name == "different") {
			t.Errorf("of %s ids it keeps %d bytes", name, len(kept))
		}
	}
}
