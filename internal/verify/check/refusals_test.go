package check_test

import (
	"net/http"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func TestARefusalIsARead(t *testing.T) {
	unread, misfit := put("ann", 0, "x").unread("x"), edit("ann", 0, "x").fails(http.StatusUnprocessableEntity, "edit_mismatch")
	created, deleted := put("bob", 1, "x"), remove("bob", 2, "x")
	gone, take, part := remove("bob", 2, "x"), put("ann", 0).key("t").fails(http.StatusConflict, "nothing_to_take"), get("ann", "x", 0).lost()
	gone.Writes = append(gone.Writes, history.Write{Shard: "y", Delete: true})
	take.Take, part.Part = &history.Take{From: "open/", To: "doing/"}, history.Question{Kind: history.Outline}
	replayed := func(named readgate.Position) []op {
		return []op{created, put("bob", 2, "x"), unread.key("k"), unread.key("k").replayed(), remove("bob", 3, "x"), put("ann", 0, "y").stale("x", named, 3)}
	}
	for name, c := range map[string]struct {
		script []op
		want   check.Kind
		fine   bool
	}{
		"accepted once the shard has gone":          {script: []op{created, unread, deleted, put("ann", 3, "y")}, want: check.StaleAccepted},
		"rejected once it has":                      {script: []op{created, unread, deleted, put("ann", 0, "y").stale("x", 1, 2)}, fine: true},
		"accepted while it is there":                {script: []op{created, unread, put("bob", 2, "x"), put("ann", 3, "y")}, fine: true},
		"accepted with a write of it":               {script: []op{created, unread, deleted, put("ann", 3, "x")}, fine: true},
		"accepted after a fetch":                    {script: []op{created, unread, get("ann", "x", 1), put("ann", 2, "x"), put("ann", 3, "y")}, fine: true},
		"accepted once an edit might fit":           {script: []op{created, deleted, misfit, put("bob", 3, "x"), put("ann", 4, "y")}, want: check.StaleAccepted},
		"a repeat from before the refusal":          {script: []op{put("bob", 1, "x", "y"), put("ann", 3, "y").unread("y"), unread, gone, put("ann", 3, "y")}, fine: true},
		"a repeat from after it":                    {script: []op{put("bob", 1, "x", "y"), unread, put("ann", 3, "y").unread("y"), gone, put("ann", 3, "y")}, want: check.StaleAccepted},
		"another write than was refused":            {script: []op{put("bob", 1, "x", "y"), put("ann", 9, "y").unread("y"), unread, gone, put("ann", 3, "y")}, want: check.StaleAccepted},
		"accepted after an unrelated take":          {script: []op{created, unread, take, deleted, put("ann", 3, "y")}, want: check.StaleAccepted},
		"accepted though it later read a part":      {script: []op{created, unread, deleted, put("ann", 3, "y"), part}, want: check.StaleAccepted},
		"rejected for what a replay told":           {script: replayed(2), fine: true},
		"rejected for an earlier version than that": {script: replayed(1), want: check.UnjustifiedRejection},
		"rejected for what it was not told":         {script: []op{created, deleted, misfit, put("bob", 3, "x"), put("ann", 0, "y").stale("x", 1, 3)}, want: check.UnjustifiedRejection},
	} {
		if report := play(readgate.ScopeSession, c.script); report.OK() != c.fine || !c.fine && report.Found[c.want] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestARefusalsReadEndsOnlyByAnAnswerThatTellsSomethingElse(t *testing.T) {
	told, request := put("ann", 0, "x").unread("x"), put("ann", 3, "y")
	first, gone := request.unread("y"), remove("bob", 2, "x")
	gone.Writes = append(gone.Writes, history.Write{Shard: "y", Delete: true})
	for name, c := range map[string]struct {
		between []op
		fine    bool
	}{
		"it is told again after the first copy":  {between: []op{told, first, told}},
		"by a replay":                            {between: []op{told.key("k"), first, told.key("k").replayed()}},
		"a write of the shard is turned away":    {between: []op{told, told.fails(http.StatusTooManyRequests, "overloaded")}},
		"one has no answer":                      {[]op{told, told.lost()}, true},
		"it is told twice after the first copy":  {[]op{first, told, told}, true},
		"that copy had no answer":                {[]op{request.lost(), told}, true},
		"it came after a reset":                  {[]op{reset("ann"), first, told}, true},
		"it was an earlier memory's":             {between: []op{first, reset("ann"), told}},
		"and this one has it replayed":           {[]op{first.key("k"), reset("ann"), first.key("k").replayed(), told}, true},
		"but only after it was told":             {between: []op{first.key("k"), reset("ann"), told, first.key("k").replayed()}},
		"and had no answer":                      {between: []op{request.lost().uploading(0), reset("ann"), told}},
		"it may have been held up until a reset": {[]op{request.lost(), reset("ann"), told}, true},
	} {
		report := play(readgate.ScopeSession, slices.Concat([]op{put("bob", 1, "x", "y")}, c.between, []op{gone, request}))
		if report.OK() != c.fine || !c.fine && report.Found[check.StaleAccepted] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestARejectionForAnotherShardEndsNoRefusalsRead(t *testing.T) {
	for name, rejected := range map[string][]op{
		"stale_read":     {get("ann", "z", 1), put("bob", 3, "z"), put("ann", 0, "x").stale("z", 1, 3), get("ann", "z", 3)},
		"with a version": {get("ann", "z", 1), put("bob", 3, "z"), put("ann", 0, "x").restingOn(2).stale("z", 1, 3), get("ann", "z", 3)},
		"unread_target":  {put("ann", 0, "x", "z").unread("z")},
		"not_your_turn":  {put("ann", 0, "x").notYourTurn("x")},
	} {
		script := slices.Concat([]op{put("bob", 1, "x", "z"), put("ann", 0, "x").unread("x"), remove("bob", 2, "x")}, rejected, []op{put("ann", 4, "y")})
		if report := play(readgate.ScopeSession, script); report.Found[check.StaleAccepted] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestARefusalJustifiesNoOtherRejection(t *testing.T) {
	changed := func(by op) []op {
		return []op{put("bob", 1, "x").sent(1000, 1), put("ann", 0, "x").unread("x").sent(2000, 1), by.sent(3000, 1), put("ann", 0, "y").stale("x", 1, 2).sent(4000, 1)}
	}
	unproved := func(others ...op) []op {
		return append(others, put("bob", 1, "x").sent(1000, 1), get("cy", "y", 0).sent(1500, 1), put("ann", 0, "y").unread("y").sent(4000, 3000))
	}
	unread, misfit := put("ann", 0, "x").unread("x"), edit("ann", 0, "z").fails(http.StatusUnprocessableEntity, "edit_mismatch")
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"the shard has gone":                            {options: calm, fine: true, script: changed(remove("bob", 2, "x"))},
		"it has only changed":                           {options: calm, script: changed(put("bob", 2, "x"))},
		"a refusal only added to a slow commit's reads": {options: calm, script: unproved(unread.sent(5000, 1))},
		"so did a 422":                                  {options: calm, script: unproved(misfit.sent(5000, 1))},
		"and one after another shard's":                 {options: calm, script: unproved(unread.sent(2000, 1), misfit.sent(5000, 1))},
		"a refusal replaced an earlier one":             {options: calm, fine: true, script: unproved(unread.sent(2000, 1), unread.sent(5000, 1))},
		"its own copy's did, which overtook it": {options: calm, fine: true, script: []op{
			get("cy", "z", 0).sent(1500, 1), misfit.sent(2000, 1), misfit.key("k").lost().sent(4000, 3000), misfit.key("k").sent(4100, 1), edit("ann", 0, "z").key("k").unread("z").replayed().sent(7100, 1),
		}},
		"or had no read to replace": {options: calm, script: []op{
			get("cy", "z", 0).sent(1500, 1), misfit.key("k").lost().sent(4000, 3000), misfit.key("k").sent(4100, 1), edit("ann", 0, "z").key("k").unread("z").replayed().sent(7100, 1),
		}},
		"its own copy overtook none": {options: calm, script: []op{
			get("cy", "z", 0).sent(1500, 1), misfit.sent(2000, 1), misfit.key("k").sent(4100, 1), edit("ann", 0, "z").key("k").unread("z").sent(7100, 1),
		}},
		"the refusal came before that commit": {options: calm, script: unproved(put("ann", 0, "x").unread("x").sent(2000, 1))},
		"a 400 is no read":                    {options: calm, script: unproved(put("ann", 0, "x").fails(http.StatusBadRequest, "bad_request").sent(5000, 1))},
	})
}
