package main

import (
	_ "embed"
	"errors"
)

// auditedPlants are looked for with the audit of skips in every seed; see README.md.
var auditedPlants = []string{
	"register-has-no-flags", "unchecked-flags", "heard-copy-has-no-flag", "mark-passes-unparsed-input", "mark-hides-other-copy", "late-mark-passes",
	"marks-stand-for-notices", "marks-stand-for-take-backs", "own-watch-is-not-asked", "new-view-keeps-shortlist", "report-follows-gap", "report-does-not-look",
}

var (
	//go:embed testdata/audit.go.txt
	auditFile string
	//go:embed testdata/audited.go.txt
	auditedFile string
)

const (
	arrivalPackage  = "readgate/internal/core/arrival"
	registerPackage = "readgate/internal/core/register"
	rollcallPackage = "readgate/internal/gateway/rollcall"
)

// auditEdits call the audit, and note for it when any node came to know of a copy or a notice, and when each position was first answered.
var auditEdits = []edit{
	{gatewayPackage, "for i := range w.found.Doubts {", "w.beginAudit(); for i := range w.found.Doubts {"},
	{gatewayPackage, "if w.bill.pass.Logged(", "w.finishAudit(ctx); if w.bill.pass.Logged("},
	after(gatewayPackage, "type inquest struct {", "audit *rollcall.Asking"),
	after(rollcallPackage, "type Shortlist struct {", "SimOutrunsFiling bool"),
	after(rollcallPackage, "\t\tcase hasPassed:\n", "list.SimOutrunsFiling = list.SimOutrunsFiling || own.Filed < list.need.upTo;"),
	after(registerPackage, "NoteAnswered(position readgate.Position) {", "for readgate.Position(len(SimAnswered)) <= min(position, 1<<20) { SimAnswered = append(SimAnswered, time.Now()) };"),
	{registerPackage, "func (r *Register) wake()", "var SimAnswered []time.Time; func (r *Register) wake()"},
	{arrivalPackage, "all := h.under(d.Tag, now)", "SimLastHeard[d.Tag], SimLastNotice[d.Call] = t.Time(now), t.Time(now); all := h.under(d.Tag, now)"},
	{arrivalPackage, "t.keysOf[session][key] = struct{}{}", "t.keysOf[session][key], SimLastUndecided[key] = struct{}{}, time.Now()"},
	{arrivalPackage, "import \"readgate\"\n\n// noteUndecided", "import (\"readgate\"; \"time\")\n\n// noteUndecided"},
	{arrivalPackage, "func NewTable(", "var SimLastHeard, SimLastUndecided = map[Tag]time.Time{}, map[readgate.ID]time.Time{}; func NewTable("},
	{arrivalPackage, "var unknown Digest\n", "var unknown Digest; if _, has := t.named.Get(key); !has { SimLastEntered[Tag{ID: key}] = time.Now() }\n"},
	{arrivalPackage, "t.putClue(c, span)", "if _, has := t.clues.Get(c); !has { SimLastEntered[c] = time.Now() }; t.putClue(c, span)"},
	{arrivalPackage, "func (d *Doubt) IsShared(", "var SimLastNotice, SimLastEntered = map[event.CallID]time.Time{}, map[Tag]time.Time{}; func (d *Doubt) IsShared("},
	{"readgate/internal/server/edge", "notices = append(notices, arrival.Doubt{", "arrival.SimLastNotice[call] = time.Now(); notices = append(notices, arrival.Doubt{"},
	{rollcallPackage, "b.all[session] = append(b.all[session], &item)", "b.all[session], SimLastAdded[session] = append(b.all[session], &item), time.Now()"},
	{rollcallPackage, "func (r *Roll) others()", "var SimLastAdded = map[readgate.ID]time.Time{}; func (r *Roll) others()"},
}

func (s *sources) auditSkips() error {
	var err error
	for _, e := range auditEdits {
		err = errors.Join(err, s.apply(e))
	}
	return errors.Join(err, s.add(gatewayPackage, "audit_simulated", auditFile), s.add(rollcallPackage, "audit_simulated", auditedFile))
}
