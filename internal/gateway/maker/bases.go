package maker

// A write's base is the version that it follows. Every write needs to know whether its base
// exists, but only some need its content, which may be a million times the size of the write.
// So bases come in two steps: first each with its content only if that is small, and then, once
// the commit is known to need the large ones and has been charged for them, the rest.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/edit"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

const (
	// maxUnchargedBytes is the content that the first step may bring for all appends and edits together.
	maxUnchargedBytes = 1 << 20
	// A Put needs its base only to know whether it is text. So few such bases are held at once, and their sum is bounded only for the sake of time.
	maxProbedAtOnce, maxProbedBytes = 2, 256 << 20
	// searchesPerWork is how many bytes edits search in one unit of work, and searchesPerPatch how many searches of a text take as long as patching it.
	searchesPerWork, searchesPerPatch = 8, 8
)

// needsBase reports whether the write cannot be judged without a look at its base's content.
func (w *write) needsBase() bool { return w.ChangesBase() || w.Doubts&readgate.MayBeBase64 != 0 }

// maxDiffedBytes returns the size of the largest base that is worth comparing with so much new content.
func maxDiffedBytes(size int) int { return 2*size + MaxDeltaBytes }

// BaseOf describes a version for the judge.
func BaseOf(doc *content.Document) judge.Base {
	return judge.Base{Version: doc.Version, Exists: doc.Exists, Size: doc.Size()}
}

// describeBases is the first step: it finds each write's base, with its content only if that is small.
func (m *Maker) describeBases(ctx context.Context) (err error) {
	var missing []*write
	for i := range m.writes {
		w := &m.writes[i]
		if s := m.subject(w); w.base.Version == s.Head.Version {
			continue
		} else if base, ok := m.node.Cache.VersionHere(s.ID, s.Head.Version, m.unchargedBytes(w), &w.base); ok {
			w.rebase(base)
		} else {
			missing = append(missing, w)
		}
	}
	if missing != nil {
		m.BeforeAsking()
		err = parallel.Each(missing, func(w *write) error { return m.loadBase(ctx, w, m.unchargedBytes(w)) })
	}
	for i := range m.writes {
		m.Facts.Targets[i].Base = BaseOf(&m.writes[i].base)
	}
	return err
}

// unchargedBytes returns the most content that the first step may bring for a write.
func (m *Maker) unchargedBytes(w *write) int {
	switch {
	case w.needsBase():
		return min(admission.SmallBytes, maxUnchargedBytes/len(m.writes))
	case w.Kind == readgate.Put && len(w.Content) > MaxInlineBytes && !m.OverDamage:
		return maxDiffedBytes(len(w.Content))
	}
	return content.NoContent
}

// completeBases is the second step: it charges the commit for the large bases that it needs, and loads
// them. It refuses a commit whose result would be too large, or whose edits would search too much text.
func (m *Maker) completeBases(ctx context.Context, permits []judge.Permit) (*readgate.Refusal, error) {
	var withheld, probed []*write
	loaded, kept, searched, probedBytes := 0, 0, 0, 0
	for i := range m.writes {
		switch w := &m.writes[i]; {
		case w.ChangesBase():
			kept, searched = kept+compose.LeastLeft(w.Write, w.base.Size()), searched+m.searchedBytes(w, permits[i].Within)
			if m.subject(w).Rides { // a convoy's writes share one base
				continue
			} else if loaded += w.base.Bytes(); w.base.Withheld() {
				withheld = append(withheld, w)
			}
		case w.needsBase() && w.base.Exists && !w.probed:
			probed, probedBytes = append(probed, w), probedBytes+w.base.Size()
		}
	}
	switch {
	case kept > readgate.MaxCommitBytes:
		return commitTooLarge(), nil
	case searched > edit.MaxSearchedBytes:
		return tooLarge("The edits would have to search %d MiB of text, and the limit is %d; send fewer or shorter edits in one commit, or each shard's whole content.",
			searched>>20, edit.MaxSearchedBytes>>20), nil
	case probedBytes > maxProbedBytes:
		return tooLarge(`Nothing was written, because these texts could be base64, and the shards that they replace are over %d MiB together: give each write "encoding": "literal", or "base64".`,
			maxProbedBytes>>20), nil
	}
	m.bill.bases = loaded + probedBytes + searched/searchesPerWork
	if err := m.pay(ctx); err != nil || withheld == nil && probed == nil {
		return nil, err
	}
	if withheld != nil || slices.ContainsFunc(probed, func(w *write) bool { return w.base.Withheld() }) {
		m.BeforeWaiting()
	}
	if err := parallel.EachOn(maxProbedAtOnce, probed, func(w *write) error { return m.probeBase(ctx, w) }); err != nil {
		return nil, err
	}
	return nil, parallel.Each(withheld, func(w *write) error { return m.loadBase(ctx, w, content.AnySize) })
}

// searchedBytes returns about how much text a write goes through. If it must stay within some parts, each edit
// searches all of those, which may overlap, and their questions are then asked of what the edits have added.
func (m *Maker) searchedBytes(w *write, within []readgate.Question) (searched int) {
	if w.IsPatch() {
		return searchesPerPatch * (w.base.Size() + len(w.Content))
	} else if within == nil {
		searched, _ = edit.SearchedBytes(w.base.Size(), w.Edits)
		return searched
	}
	for _, p := range m.subject(w).CheckedParts() {
		searched += p.SearchedBytes * len(w.Edits)
	}
	passes := part.Work(within...)
	for _, e := range w.Edits {
		searched += passes * len(e.New)
	}
	return searched
}

// probeBase lets a Put's draft look at its base, and keeps the content only if that is worth comparing with the new one.
func (m *Maker) probeBase(ctx context.Context, w *write) error {
	err := ctx.Err()
	if err == nil && w.base.Withheld() {
		err = m.loadBase(ctx, w, content.AnySize)
	}
	if err != nil {
		return err
	}
	w.draft, w.probed = compose.On(w.base.Document, w.base.Checksum), true
	if w.draft.DropContent(); w.base.Size() > maxDiffedBytes(len(w.Content)) {
		w.base.Withhold()
	}
	return nil
}

func (m *Maker) loadBase(ctx context.Context, w *write, maxBytes int) error {
	base, err := m.loadHead(ctx, m.Facts.Targets[w.index].Subject, maxBytes)
	w.rebase(base)
	return err
}

// loadHead returns the version that the facts have of a subject.
func (m *Maker) loadHead(ctx context.Context, subject, maxBytes int) (content.Document, error) {
	s := &m.Facts.Subjects[subject]
	doc, err := m.node.Cache.Version(ctx, s.ID, s.Head.Version, maxBytes)
	if errors.Is(err, replica.ErrGone) {
		err = m.Overtake(ctx, subject)
	}
	return doc, err
}
