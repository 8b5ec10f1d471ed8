package convoy

import (
	"bytes"
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// A lane is a convoy's state for one shard: the version that it builds on, and the draft that its riders change.
type lane struct {
	id readgate.ID
	// version was current at asOf.
	version, asOf readgate.Position

	// draft began as a copy of that version, and is nil until a rider needs it. tip describes the draft
	// after the latest rider's write.
	draft *compose.Draft
	tip   content.Document
	// accepted is how many of the draft's changes that version has. shared is set once the draft has the gateway's text of it.
	accepted int
	shared   bool

	wants laneWants
}

// laneWants is what the next riders need of a lane.
type laneWants struct {
	// oldest and newest bound the versions that those riders were judged on. asOf is the latest position that any of them knows of.
	oldest, newest, asOf readgate.Position
	used, writes, asks   bool
}

func (w *laneWants) add(l *leg) {
	if !w.used {
		w.oldest = l.version
	}
	*w = laneWants{min(w.oldest, l.version), max(w.newest, l.version), max(w.asOf, l.asOf), true, w.writes || l.write != nil, w.asks || l.asks}
}

// lookUp finds the shard's version as of a position or later, and reports whether that is another than before.
func (l *lane) lookUp(ctx context.Context, n *maker.Node, atLeast readgate.Position) (moved bool, _ error) {
	head, err := n.Partitions.HeadOf(ctx, l.id, replica.Stranger, max(atLeast, l.asOf, l.wants.asOf))
	if err != nil {
		return false, err
	}
	if moved = l.asOf != 0 && l.version != head.Version; moved {
		l.drop()
	}
	l.version, l.asOf = head.Version, head.AsOf
	return moved, nil
}

func (l *lane) lacksContent() bool {
	return l.draft == nil && (l.wants.writes || l.wants.oldest != l.version)
}

// load makes the draft. If the cache already has a newer version than the lane's, load uses that
// and reports true, since the leader would send back any write on the older one.
func (l *lane) load(ctx context.Context, n *maker.Node) (moved bool, err error) {
	base := n.Cache.Cached(l.id)
	if base.Version < l.version {
		base.Release()
		if base, err = n.Cache.Version(ctx, l.id, l.version, content.AnySize); err != nil {
			return false, err
		}
	} else if moved = base.Version > l.version; moved {
		l.version, l.asOf = base.Version, base.AsOf
	}
	l.draft = new(compose.On(base.Document, base.Checksum))
	l.draft.Own()
	base.Release()
	l.tip, l.tip.Content, l.accepted, l.shared = base, l.draft.Content(), 0, false
	return moved, nil
}

// drop gives up the draft.
func (l *lane) drop() {
	if l.draft != nil {
		l.draft.Release()
		l.draft = nil
	}
}

// share gives an unchanged draft the gateway's shared part.Text of its version, so that it need not be parsed again.
func (l *lane) share(n *maker.Node) {
	if l.wants.asks && !l.shared && l.draft != nil && !l.changed() {
		l.shared = n.ShareText(l.draft, l.id, &l.tip) == nil // after a bug each rider meets the same, and goes back
	}
}

// changed reports whether a rider has changed the draft.
func (l *lane) changed() bool { return l.draft != nil && l.draft.Changes() > l.accepted }

// hasPartsOf reports whether each part that a rider has read of the shard is as it was when the rider was judged.
func (l *lane) hasPartsOf(s *judge.Subject) (same bool) {
	if s.Parts == nil || !l.changed() && l.version == s.Head.Version {
		return true
	}
	return pure.Do(func() { same = l.answersAsBefore(s) }) == nil && same
}

func (l *lane) answersAsBefore(s *judge.Subject) bool {
	//sim:probe rider's parts asked again
	text, questions := l.draft.Text(), maker.Questions(s)
	if part.WorkOn(l.draft.Content(), questions...) > maxRiddenWork { // the shard may have grown since the rider was judged
		return false
	}
	if s.Parts.Checked != nil && s.Parts.Version == s.Head.Version {
		return !slices.ContainsFunc(s.Parts.Checked, func(p judge.Part) bool { return text.Digest(p.Question(), questions) != p.Answer })
	}
	return !slices.ContainsFunc(s.Parts.Reads, func(r session.Counted) bool { return !part.Holds(r.Answer, text.Digest(r.Question, questions)) })
}

// bears reports whether a rider's claim on a declared shard holds here too. It changes no draft.
func (l *lane) bears(of *leg) bool {
	if of.merge == nil || of.write == nil && !l.changed() && l.version == of.version {
		return true
	} else if !l.tip.Exists {
		return false
	}
	//sim:probe rider's declared shard compared again
	var err error
	return pure.Do(func() { _, err = of.merge.On(l.draft.Declared(of.merge.Declaration())) }) == nil && err == nil
}

// advance notes that the draft is now the version that the rider in some seat has made.
func (l *lane) advance(v *maker.Version, seat int) {
	if v.Revision.Form != event.Delta { // the next write changes the draft
		if v.Content = bytes.Clone(v.Content); v.Revision.Form == event.Inline {
			v.Revision.Data = v.Content
		}
	}
	l.tip = content.Document{Body: replica.Describe(bundle.ByRider(seat), 0, &v.Revision)}
	l.tip.Content = l.draft.Content()
}

// placed notes that all that was composed on the draft has been accepted.
func (l *lane) placed() {
	if l.changed() {
		l.accepted, l.tip.Version, l.shared = l.draft.Changes(), l.version, false
	}
}
