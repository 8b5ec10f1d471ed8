package check_test

import (
	"net/http"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

// showing has a rejection show each of its stale reads at the current version.
func (o op) showing(receipt string) op {
	o.Asks, o.Receipt = true, receipt
	for _, s := range o.Stale {
		o.Shown = append(o.Shown, history.Shown{Shard: s.Shard, Version: s.Current, Content: text(s.Current)})
	}
	return o
}

func (o op) asking() op                { o.Asks = true; return o }
func (o op) echoing(receipt string) op { o.Asks, o.Echo = true, receipt; return o }

func copyOf(session, from string, only ...string) op {
	h := &history.Handoff{From: from, Names: only, All: only == nil}
	return op{Op: history.Op{Kind: history.Copy, Session: session, Status: http.StatusOK, Handoff: h}}
}

func keep(session string, names ...string) op {
	o := reset(session)
	o.Handoff = &history.Handoff{Names: names}
	return o
}

func TestReceiptsAndHandoffs(t *testing.T) {
	shown, third := rejected.showing("r"), put("bob", 3, "x")
	garbled := rejected.showing("r")
	garbled.Shown[0].Content = text(9)
	for name, c := range map[string]struct {
		want   check.Kind
		script []op
	}{
		"an echo replaces and permits":        {"", moved(shown, put("ann", 3, "x").echoing("r"))},
		"a blind retry passes":                {check.StaleAccepted, moved(shown, put("ann", 3, "y"))},
		"another receipt passes":              {check.StaleAccepted, moved(shown, put("ann", 3, "y").echoing("s"))},
		"an echo passes a later version":      {check.StaleAccepted, moved(shown, third, put("ann", 4, "y").echoing("r"))},
		"a rejected echo has advanced a read": {"", moved(shown, put("ann", 3, "x", "z").echoing("r").notYourTurn("x"), put("ann", 4, "x"))},
		"an echo is overlooked":               {check.UnjustifiedRejection, moved(shown, rejected.echoing("r"))},
		"an echo outlives a reset":            {check.UnreadAccepted, moved(shown, reset("ann"), put("ann", 3, "x").echoing("r"))},
		"a change is wrong":                   {check.WrongContent, moved(garbled)},
		"a fetch replaces a change":           {check.StaleAccepted, moved(shown, third, get("ann", "x", 3), put("ann", 4, "y"))},
		"a change outlasts a fetch":           {"", moved(shown, third, get("ann", "x", 3), put("ann", 4, "y").stale("x", 2, 3))},
		"so may one that was not shown":       {"", moved(rejected.asking(), third, get("ann", "x", 3), put("ann", 4, "y").stale("x", 2, 3))},
		"unless none was asked for":           {check.UnjustifiedRejection, moved(rejected, third, get("ann", "x", 3), put("ann", 4, "y").stale("x", 2, 3))},

		"a copy rejects":            {"", moved(copyOf("kid", "ann"), put("kid", 3, "y").stale("x", 1, 2))},
		"so may a copy of a copy":   {"", moved(copyOf("kid", "ann"), copyOf("tot", "kid"), put("tot", 3, "y").stale("x", 1, 2))},
		"so may one that is lost":   {"", moved(copyOf("kid", "ann").lost(), put("kid", 3, "y").stale("x", 1, 2))},
		"a copy is missing":         {check.StaleAccepted, moved(copyOf("kid", "ann"), put("kid", 3, "y"))},
		"a copy was not asked for":  {check.UnjustifiedRejection, moved(copyOf("kid", "ann", "z"), put("kid", 3, "y").stale("x", 1, 2))},
		"a copy permits":            {check.UnreadAccepted, both(copyOf("kid", "ann"), put("kid", 2, "x"))},
		"a copy replaces":           {check.StaleAccepted, moved(rejected, copyOf("ann", "bob"), put("ann", 3, "y"))},
		"a copy decides":            {check.StaleAccepted, moved(copyOf("ann", "bob"), get("ann", "x", 2), put("ann", 3, "y"))},
		"a parent is not another":   {check.StaleAccepted, []op{list("ann", "d/"), copyOf("kid", "ann"), put("ann", 1, "d/x"), put("kid", 2, "y")}},
		"nor is an earlier child":   {check.StaleAccepted, []op{list("ann", "d/"), put("kid", 1, "d/x"), reset("kid"), copyOf("kid", "ann"), put("kid", 2, "y")}},
		"a copy from after a reset": {check.UnjustifiedRejection, []op{reset("kid"), list("ann", "d/"), copyOf("kid", "ann"), put("kid", 1, "d/x"), put("kid", 2, "y").stale("d/", 0, 1)}},
		"pruning does not spread":   {check.PrunedJudged, []op{put("ann", 1, "x").pruned(), copyOf("kid", "ann"), put("kid", 1, "y")}},
		"a kept read rejects":       {"", moved(keep("ann", "x"), rejected)},
		"a kept read ends":          {check.StaleAccepted, moved(keep("ann", "x"), put("ann", 3, "y"))},
		"another read is kept":      {check.UnjustifiedRejection, moved(keep("ann", "z"), rejected)},
		"a kept read permits":       {check.UnreadAccepted, both(keep("ann", "x"), put("ann", 2, "x"))},
		"a reset that keeps, mends": {check.PrunedJudged, []op{put("ann", 1, "x").pruned(), keep("ann"), put("ann", 1, "y")}},
	} {
		report := check.Ops(history.Header{Scope: readgate.ScopeSession}, schedule(c.script), check.Options{Strict: true})
		if report.OK() != (c.want == "") || c.want != "" && report.Found[c.want] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestOnlyAForgottenSessionIsRejectedForItsOwnCreate(t *testing.T) {
	created, copied, refused := put("kid", 1, "d/x"), copyOf("kid", "ann"), put("kid", 2, "y").stale("d/", 0, 1)
	for name, c := range map[string]struct {
		forgets, fine bool
		script        []op
	}{
		"before the copy":         {true, true, []op{list("ann", "d/"), created, copied, refused}},
		"where none is forgotten": {false, false, []op{list("ann", "d/"), created, copied, refused}},
		"before the listing":      {true, false, []op{created, list("ann", "d/", "d/x"), copied, refused}},
		"after the copy":          {true, false, []op{list("ann", "d/"), copied, created, refused}},
	} {
		report := check.Ops(history.Header{Scope: readgate.ScopeSession}, schedule(c.script), check.Options{Strict: true, Prunes: true, Forgets: c.forgets})
		if report.OK() != c.fine || !c.fine && report.Found[check.UnjustifiedRejection] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestOnlyACopyInReserveOutlastsAWrite(t *testing.T) {
	gone := []op{put("bob", 1, "x"), get("ann", "x", 1), put("ann", 2, "z"), remove("bob", 3, "x"), get("ann", "x", 3).fails(history.NoAnswer, "")}
	absent := get("kid", "x", 3)
	absent.Status, absent.Content = http.StatusNotFound, history.Digest{}
	forked, created := copyOf("kid", "ann"), put("kid", 4, "x")
	for name, c := range map[string]struct {
		fine   bool
		script []op
	}{
		"a read that was stale at the write":  {true, []op{forked, created, put("kid", 5, "y").stale("x", 1, 4)}},
		"the version that the write replaced": {false, []op{forked, created, put("kid", 5, "y").stale("x", 3, 4)}},
		"with no copy":                        {false, []op{created, put("kid", 5, "y").stale("x", 1, 4)}},
		"after a fetch and the write":         {false, []op{forked, absent, created, put("kid", 5, "y").stale("x", 1, 4)}},
		"after the write and a fetch":         {false, []op{forked, created, get("kid", "x", 4), put("kid", 5, "y").stale("x", 1, 4)}},
		"after a reset":                       {false, []op{forked, created, reset("kid"), put("kid", 5, "y").stale("x", 1, 4)}},
	} {
		report := check.Ops(history.Header{Scope: readgate.ScopeSession}, schedule(slices.Concat(gone, c.script)), check.Options{Strict: true})
		if report.OK() != c.fine || !c.fine && report.Found[check.UnjustifiedRejection] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}
