package check_test

import (
	"net/http"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func TestARefusedEditTellsOnlyOfThePartsThatPermittedIt(t *testing.T) {
	q := history.Question{Kind: history.Pointer, Text: "/n"}
	part, misfit := get("ann", "x", 2).sent(2000, 1), edit("ann", 0, "x").fails(http.StatusUnprocessableEntity, "edit_mismatch").sent(4010, 1)
	part.Part = q
	glance := part
	glance.Kind = history.Head
	for name, c := range map[string]struct {
		scope      readgate.Scope
		early, end op
	}{
		"a reset":   {readgate.ScopeSession, reset("ann"), reset("ann")},
		"an accept": {readgate.ScopeCommit, put("ann", 3, "v"), put("ann", 4, "w")},
	} {
		told := func(fine bool, version readgate.Position, by ...op) timedCase {
			rejected := edit("ann", 0, "x").stale("x", version, 5).sent(6000, 1)
			rejected.Stale[0].Part = q
			return timedCase{calm, c.scope, fine, slices.Concat(by, []op{
				put("bob", 1, "x").sent(1000, 1), get("bob", "x", 1).sent(1100, 1), put("bob", 2, "x").sent(1200, 1),
				c.end.sent(4000, 100), get("bob", "x", 2).sent(4900, 1), put("bob", 5, "x").sent(5000, 1), rejected,
			})}
		}
		checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
			name + " beside the refusal":            told(true, 2, part, misfit),
			name + " beside an edit with no answer": told(true, 2, part, misfit.unavailable()),
			name + " had ended the part's read":     told(false, 2, part, c.early.sent(3000, 1), get("ann", "x", 2).sent(3500, 1), misfit),
			name + ", and an older version":         told(false, 1, part, misfit),
			name + ", and a HEAD of the part":       told(false, 2, glance, get("ann", "x", 2).sent(3500, 1), misfit),
		})
	}
}
