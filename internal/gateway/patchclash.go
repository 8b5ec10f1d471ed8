package gateway

// Rule 12 makes a patch on the text that its session's parallel commits have left. Like a whole write, it must not throw their work away.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/replica"
)

// clashingPatches returns a stale read for each composed patch that changes a value which a parallel commit has changed.
func (c *commit) clashingPatches(ctx context.Context) (stale []readgate.Stale, err error) {
	for _, t := range c.targets {
		s := t.subject
		if !t.isPatch() || c.Forced || !s.head.Own || s.head.Version <= s.Version {
			continue
		}
		if clashes, err := c.clashes(ctx, t); clashes || errors.Is(err, replica.ErrGone) {
			stale = append(stale, readgate.Stale{Read: readgate.Read{Subject: s.Clone(), Version: s.Version}, Current: s.head.Version, By: s.head.By})
		} else if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(stale, func(a, b readgate.Stale) int { return a.Compare(b.Subject) })
	return stale, nil
}

// clashes loads the version that the session had read, once the commit has paid for it, and compares.
func (c *commit) clashes(ctx context.Context, t *target) (clashes bool, err error) {
	c.beforeWaiting()
	var read content.Document
	defer func() { read.Release() }()
	if s := t.subject; s.head.Existed {
		if read, err = c.cache.Version(ctx, s.id, s.head.Before, content.NoContent); err != nil {
			return false, err
		}
	}
	c.bill.bases += read.Size() + searchesPerPatch*(read.Size()+t.base.Size()+len(t.made.Content))/searchesPerWork
	if err := c.pay(ctx); err != nil {
		return false, err
	}
	if read.Withheld() {
		read.Release()
		if read, err = c.cache.Version(ctx, t.subject.id, t.subject.head.Before, content.AnySize); err != nil {
			return false, err
		}
	}
	return compose.Clashes(t.madeAs, &read.Document, &t.base.Document, t.made.Content)
}
