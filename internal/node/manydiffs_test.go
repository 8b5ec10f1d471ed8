package node_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/verify/knownbug"
)

func TestCancellationOfAnotherCallUndoesNoDiffs(t *testing.T) {
	for _, diffs := range []int{5, 12} {
		t.Run(fmt.Sprint(diffs, " diffs"), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				s.Run("owner put plan x => accepted v1 \n agent get plan call=1 => v1 x \n agent put notes x => accepted v2")
				for v := 3; v < 3+2*diffs; v += 2 {
					s.Run(fmt.Sprintf(`owner put plan %[1]d => accepted v%[1]d
						agent get plan diff-from=v%[2]d call=%[1]d => v%[1]d %[1]d
						agent put notes %[1]d => accepted v%[3]d`, v, v-2, v+1))
				}
				s.Do("agent get other call=99")
				s.Run("agent cancel 99")
				got := s.Do("agent put out x")
				if accepted := strings.HasPrefix(got, "accepted"); diffs > 8 {
					knownbug.Open(s.t, "other-cancellation-undoes-diffs", accepted, "the commit got %s", got)
				} else if !accepted {
					s.t.Errorf("the commit got %s", got)
				}
			})
		})
	}
}
