package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/edit"
	"readgate/internal/replica"
)

// A write's base is the version that it follows. Every write needs to know whether its base
// exists, but only some need its content, which may be a million times the size of the write.
// So bases come in two steps: first each with its content only if that is small, and then, once
// the commit is known to need the large ones and has been charged for them, the rest.

// maxUnchargedBytes is the content that the first step may bring for all appends and edits together.
const maxUnchargedBytes = 1 << 20

// searchesPerPatch is how many searches of a text take as long as patching it.
const searchesPerPatch = 8

var errOvertaken = errors.New("the version to write over has been replaced")

func (t *target) changesBase() bool { return t.ChangesBase() }

func (t *target) isPatch() bool { return t.IsPatch() }

// needsBase reports whether the write cannot be judged without a look at its base's content.
func (t *target) needsBase() bool { return t.changesBase() || t.Doubts&readgate.MayBeBase64 != 0 }

// A Put needs that only to know whether it is text. So few such bases are held at once, and their sum is bounded only for the sake of time.
const maxProbedAtOnce, maxProbedBytes = 2, 256 << 20

// maxDiffedBytes returns the size of the largest base that is worth comparing with so much new content.
func maxDiffedBytes(size int) int { return 2*size + maxDeltaBytes }

// describeBases is the first step: it finds each write's base, with its content only if that is small.
func (c *commit) describeBases(ctx context.Context) error {
	var missing []*target
	for _, t := range c.targets {
		s := t.subject
		if t.base.Version == s.head.Version {
			continue
		}
		if base, ok := c.cache.VersionHere(s.id, s.head.Version, c.unchargedBytes(t), &t.base); ok {
			t.release()
			*t = target{Write: t.Write, subject: s, base: base}
		} else {
			missing = append(missing, t)
		}
	}
	if missing == nil {
		return nil
	}
	c.beforeAsking()
	return forEach(missing, func(t *target) error { return c.loadBase(ctx, t, c.unchargedBytes(t)) })
}

// unchargedBytes returns the most content that the first step may bring for a write.
func (c *commit) unchargedBytes(t *target) int {
	switch {
	case t.needsBase():
		return min(admission.SmallBytes, maxUnchargedBytes/len(c.targets))
	case t.Kind == readgate.Put && len(t.Content) > MaxInlineBytes && !c.OverDamage:
		return maxDiffedBytes(len(t.Content))
	}
	return content.NoContent
}

// completeBases is the second step: it charges the commit for the large bases that it needs, and loads
// them. It refuses a commit whose result would be too large, or whose edits would search too much text.
func (c *commit) completeBases(ctx context.Context) (*readgate.Refusal, error) {
	var withheld, probed []*target
	loaded, kept, searched, probedBytes := 0, 0, 0, 0
	for _, t := range c.targets {
		if !t.needsBase() {
			continue
		}
		if !t.changesBase() {
			if t.base.Exists && t.draft == nil {
				probed, probedBytes = append(probed, t), probedBytes+t.base.Size()
			}
			continue
		}
		if t.base.Withheld() && !t.subject.rides {
			withheld = append(withheld, t)
		}
		size := t.base.Size()
		inEdits, _ := edit.SearchedBytes(size, t.Edits)
		if t.isPatch() {
			inEdits = searchesPerPatch * (size + len(t.Content))
		} else if t.within != nil {
			inEdits = t.searchedInParts()
		}
		if !t.subject.rides { // a convoy's writes share one base
			loaded += t.base.Bytes()
		}
		kept, searched = kept+compose.LeastLeft(t.Write, size), searched+inEdits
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
	c.bill.bases = loaded + probedBytes + searched/searchesPerWork
	if err := c.pay(ctx); err != nil || withheld == nil && probed == nil {
		return nil, err
	}
	if withheld != nil || slices.ContainsFunc(probed, func(t *target) bool { return t.base.Withheld() }) {
		c.beforeWaiting()
	}
	if err := forEachOn(maxProbedAtOnce, probed, func(t *target) error { return c.probeBase(ctx, t) }); err != nil {
		return nil, err
	}
	return nil, forEach(withheld, func(t *target) error { return c.loadBase(ctx, t, content.AnySize) })
}

// probeBase notes whether a Put's base is text, and keeps the content only if that is worth comparing with the new one.
func (c *commit) probeBase(ctx context.Context, t *target) error {
	err := ctx.Err()
	if err == nil && t.base.Withheld() {
		err = c.loadBase(ctx, t, content.AnySize)
	}
	if err != nil {
		return err
	}
	t.openDraft()
	if t.draft.DropContent(); t.base.Size() > maxDiffedBytes(len(t.Content)) {
		t.base.Withhold()
	}
	return nil
}

// loadBase finds a write's base, and forgets what was worked out from any other.
func (c *commit) loadBase(ctx context.Context, t *target, maxBytes int) error {
	s := t.subject
	base, err := c.cache.Version(ctx, s.id, s.head.Version, maxBytes)
	if errors.Is(err, replica.ErrGone) {
		err = c.overtake(ctx, s)
	}
	t.release()
	*t = target{Write: t.Write, subject: s, base: base, blind: t.blind, within: t.within}
	return err
}

// overtake refreshes a subject whose version is no longer kept. It fails, with errOvertaken if the commit can be judged again.
func (c *commit) overtake(ctx context.Context, s *subject) error {
	if err := pause(ctx); err != nil {
		return err
	}
	return cmp.Or(c.refresh(ctx, []*subject{s}, c.Directory.Stamp().Position), errOvertaken)
}
