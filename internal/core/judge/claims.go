package judge

import (
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
)

// claim makes the claims that the judgement rests on. One that decides nothing must rest on the truth too.
func (t *trial) claim() {
	c, d, m := &t.j.Claims, &t.j.Decision, &t.j.memory
	c.Session, c.Fenced = sequencer.Check{Subject: t.in.SessionID, AsOf: t.At}, t.Span.Closed() || t.policy == Force
	c.Key, c.Rules, c.Fetches = sequencer.Check{Subject: t.in.Key, AsOf: t.KeyAt}, sequencer.Under(t.Rules), m.fetches

	// A stale read stays stale. So a rejection is checked only once, to find any other stale reads that it should name.
	if t.j.Outcome.Verdict != readgate.StaleRead || !t.Checked {
		for i := range t.Subjects {
			m.checks = append(m.checks, sequencer.Check{Subject: t.Subjects[i].ID, AsOf: t.Subjects[i].Head.AsOf})
		}
		c.Checks, c.ReadSet, c.Folders = m.checks, t.ReadSet, t.Folders
		//sim:plant packed-reads-unclaimed false
		if t.View.Packed != nil {
			c.Pack = claimOf(t.View.Packed)
		}
		if t.Checked && t.policy == Observe {
			t.waiveChecks()
		}
	}
	if t.j.Kind == Reject || t.j.Kind == Accept {
		c.Revokes, c.Divides = t.in.Revokes, t.PrecedesReset()
		c.Retires = d.Effect == event.AcceptedOnly && d.View == t.At && !t.View.TakenBack
		if t.leaderMayReject() {
			t.showReads()
		}
	}
}

// claimOf returns the claim that some packed reads are current.
func claimOf(p *session.Packed) *sequencer.Pack {
	claim := &sequencer.Pack{Since: p.Since, ID: p.ID, Except: p.Out}
	if !p.Kept {
		claim.Hashes = p.Hashes
	}
	return claim
}

// leaderMayReject reports whether the leader may reject the commit by itself if a read has moved, which saves a round. It may not where
// the rules are less simple, as in observe mode or with a wide span. Its rejection is always remembered, and records no versions that it tells.
func (t *trial) leaderMayReject() bool {
	simple := len(t.j.Claims.Checks) > 0 && t.ReadSet == nil && !t.Span.Wide() && !t.Partial && t.policy != Observe
	return simple && t.j.Decision.Remembered && ToldVersions(t.in, &t.j.Outcome) == nil
}

// showReads gives the leader the versions of the counted reads, whose subjects come first.
func (t *trial) showReads() {
	m := &t.j.memory
	for i := range t.Subjects {
		if s := &t.Subjects[i]; s.Parts != nil || s.Counted() && s.Reads[0].Holding != nil { // only a gateway can tell whether a write has changed them
			m.seen = append(m.seen, sequencer.Seen{Version: math.MaxInt64})
			//sim:plant leader-rejects-parts insert m.seen[i].Version = s.Parts.Oldest
		} else if s.Counted() {
			m.seen = append(m.seen, sequencer.Seen{Version: s.Version, Carried: s.Carried})
		}
	}
	t.j.Claims.Seen = m.seen
}

// A ToldVersion is the current version that a stale_read shows for a write, by its index, which named another.
type ToldVersion struct {
	Write int
	Shown readgate.Position
}

// ToldVersions returns those of an outcome. Each is a read (rule 1).
func ToldVersions(in *Intent, o *event.Outcome) (told []ToldVersion) {
	if o.Verdict != readgate.StaleRead || in.Policy == RejectOnly || in.Policy == Force {
		return nil
	}
	for i := range in.Writes {
		if w := &in.Writes[i]; w.RestsOn != nil {
			if at := slices.IndexFunc(o.Stale, func(s readgate.Stale) bool { return s.Subject == readgate.Subject{Name: w.Shard} }); at >= 0 {
				told = append(told, ToldVersion{i, o.Stale[at].Current})
			}
		}
	}
	return told
}
