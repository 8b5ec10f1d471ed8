package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAParallelEditDecodesNoSiblingsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		r.put("doc", letters)
		for i := range 2000 {
			r.script.Do(fmt.Sprint("ann get library/", i))
		}
		r.script.Do("ann get doc")
		for i := range letters[:8] {
			r.script.Do(fmt.Sprint("ann arrive at", i))
		}
		var costs []int
		for i, letter := range letters[:8] {
			costs = append(costs, allocatedBy(func() {
				if got := r.script.Do(fmt.Sprintf("ann edit doc %c - arrival=at%d", letter, i)); !strings.HasPrefix(got, "accepted") {
					t.Fatalf("edit %d: %s", i, got)
				}
			}))
		}
		// The cheaper of two leaves out the node's own work.
		if few, many := min(costs[1], costs[2]), min(costs[6], costs[7]); many > 2*few {
			t.Errorf("an edit allocates %d bytes after one sibling, and %d after six", few, many)
		}
	})
}
