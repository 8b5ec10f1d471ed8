package maker

// Rule 12 makes a patch on the text that its session's parallel commits have left. Like a whole write, it must not throw their work away.

import (
	"context"
	"errors"

	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/replica"
)

// findClashes notes which of some composed patches change a value that a parallel commit has changed. In doubt one does.
func (m *Maker) findClashes(ctx context.Context, writes []int) error {
	for _, i := range writes {
		clashes, err := m.clashes(ctx, &m.writes[i])
		if m.Facts.Targets[i].Clashes = clashes || err != nil; err != nil && !errors.Is(err, replica.ErrGone) {
			return err
		}
	}
	return nil
}

// clashes loads the version that the session had read, once the commit has paid for it, and compares.
func (m *Maker) clashes(ctx context.Context, w *write) (clashes bool, err error) {
	m.BeforeWaiting()
	var read content.Document
	defer func() { read.Release() }()
	s := m.subject(w)
	if s.Head.Existed {
		if read, err = m.node.Cache.Version(ctx, s.ID, s.Head.Before, content.NoContent); err != nil {
			return false, err
		}
	}
	m.bill.bases += read.Size() + searchesPerPatch*(read.Size()+w.base.Size()+len(w.made.Content))/searchesPerWork
	if err := m.pay(ctx); err != nil {
		return false, err
	}
	if read.Withheld() {
		read.Release()
		if read, err = m.node.Cache.Version(ctx, s.ID, s.Head.Before, content.AnySize); err != nil {
			return false, err
		}
	}
	return compose.Clashes(w.madeAs, &read.Document, &w.base.Document, w.made.Content)
}
