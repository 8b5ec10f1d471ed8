package event

import (
	"cmp"
	"slices"

	"readgate"
)

// Redacted returns the fact that is told again in place of one about a version that has been purged.
// It is stale for good, since a purge is never a shard's first version and no question has its answer.
func (f *Fact) Redacted() *Fact {
	return &Fact{Subject: readgate.Subject{Name: f.Subject.Name, Question: readgate.Line.Of("[purged]")}, Version: 1, Answer: "purged"}
}

// Redact takes the text of purged shards out of an outcome that was decided at a position, and reports whether it had any.
// Its verdict stays, and so do the shards that it names. purgedAt returns the position of a shard's purge, or 0.
func (o *Outcome) Redact(decided readgate.Position, purgedAt func(shard string) readgate.Position) (changed bool) {
	if f := o.Fact; f != nil && f.Subject.Quotes() && *f != *f.Redacted() && cmp.Or(f.Version, decided) < purgedAt(f.Subject.Name) {
		o.Fact, changed = f.Redacted(), true
	}
	for i := range o.Stale {
		if s := &o.Stale[i]; s.Quotes() && purgedAt(s.Name) != 0 {
			s.Question, changed = "", true
		}
	}
	if changed {
		o.Stale = slices.CompactFunc(o.Stale, func(a, b readgate.Stale) bool { return a.Subject == b.Subject })
	}
	return changed
}
