package check_test

import (
	"testing"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func (o op) changing(change history.Change) op {
	o.Writes[0].After, o.Writes[0].Change = history.Digest{}, &change
	return o
}

func TestCopiesAndInsertsAreHeldToTheirRules(t *testing.T) {
	copyBy := func(session string) op { return put(session, 3, "z").changing(history.Change{From: "x"}) }
	insert := func() op {
		return put("ann", 3, "x").changing(history.Change{Edits: []history.Edit{{Old: "2", New: "02"}}})
	}
	second := put("ann", 2, "x").changing(history.Change{Content: "2"})
	for name, c := range map[string]struct {
		script []op
		want   check.Kind
	}{
		"a copy of a fetched shard":        {script: both(copyBy("ann"), get("cy", "z", 3).holding(1))},
		"with other content":               {both(copyBy("ann"), get("cy", "z", 3)), check.WrongContent},
		"of a shard that was glanced at":   {both(head("cy", "x", 1), copyBy("cy")), check.UnreadAccepted},
		"of one that is absent":            {[]op{get("cy", "x", 0), copyBy("cy")}, check.WrongContent},
		"rejected for an unread absence":   {script: []op{copyBy("cy").unread("x")}},
		"rejected for a written source":    {both(copyBy("bob").unread("x")), check.UnjustifiedRejection},
		"refused, which shows the absence": {[]op{copyBy("cy").fails(422, "edit_mismatch")}, check.IncompleteRejection},
		"an insert":                        {script: both(second, insert())},
		"in the wrong place":               {both(second, insert(), get("cy", "x", 3).holding(20)), check.WrongContent},
		"on a parallel commit's text":      {both(insert().uploading(1), second), check.StaleAccepted},
	} {
		if report := play(readgate.ScopeSession, c.script); (len(report.Violations) > 0) != (c.want != "") || c.want != "" && report.Found[c.want] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestOnlyAParallelCopyOfUnseenTextMakesItsTargetUnread(t *testing.T) {
	script := func(fetchedMs, copiedMs int64) []op {
		return []op{
			put("bob", 1, "x").sent(1000, 1), put("ann", 2, "z").sent(2000, 1), get("ann", "x", 1).sent(fetchedMs, 1),
			put("ann", 3, "z").changing(history.Change{From: "x"}).sent(copiedMs, 1), edit("ann", 0, "z").unread("z").sent(5000, 500).pendingAt(5050),
		}
	}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"its source was fetched too late": {options: calm, fine: true, script: script(5100, 5200)},
		"it was fetched in time":          {options: calm, script: script(3000, 5200)},
		"the copy was not parallel":       {options: calm, script: script(3000, 4000)},
	})
}

func TestAnUnreadTargetTellsNothingOfAMovesSource(t *testing.T) {
	move := put("ann", 0, "z").changing(history.Change{From: "x"}).unread("z")
	move.Shards = append(move.Shards, "x")
	move.Writes = append(move.Writes, history.Write{Shard: "x", Delete: true})
	for name, c := range map[string]struct {
		gone string
		last op
		want check.Kind
	}{
		"accepted once the source has gone": {gone: "x", last: put("ann", 3, "y")},
		"rejected then":                     {"x", put("ann", 0, "y").stale("x", 1, 2), check.UnjustifiedRejection},
		"accepted once the target has":      {"z", put("ann", 3, "y"), check.StaleAccepted},
	} {
		report := play(readgate.ScopeSession, []op{put("bob", 1, "x", "z"), move, remove("bob", 2, c.gone), c.last})
		if report.OK() != (c.want == "") || c.want != "" && report.Found[c.want] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}
