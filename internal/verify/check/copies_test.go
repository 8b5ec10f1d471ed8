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
