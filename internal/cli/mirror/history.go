package mirror

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"readgate"
	"readgate/internal/base/lines"
	"readgate/internal/cli/worktree"
	"readgate/internal/server/operator"
)

// These bound what is fetched of one shard's history. What lies beyond is not known.
const (
	maxRecalled      = 256
	maxRecalledBytes = 64 << 20
)

// A history is the earlier versions of a job's shard. It asks the cluster only for what is needed.
type history struct {
	*batch
	job   *job
	past  *operator.Past // through the version that the job has fetched
	texts map[int]text   // by their places in past
	bytes int
}

func (h *history) list(ctx context.Context) ([]operator.PastVersion, error) {
	if h.past == nil {
		past, err := h.remote.past(ctx, h.origin, h.job.name)
		if err != nil {
			return nil, err
		}
		past.Versions = slices.DeleteFunc(past.Versions, func(v operator.PastVersion) bool { return v.Version > h.job.stored.Version })
		h.past, h.texts = &past, map[int]text{0: h.job.shard}
	}
	return h.past.Versions, nil
}

// text returns the version at a place in the list. The place after the last is before the shard was made.
func (h *history) text(ctx context.Context, i int) (_ text, known bool, err error) {
	if i == len(h.past.Versions) {
		return text{}, h.past.Whole, nil
	}
	v := h.past.Versions[i]
	if found, ok := h.texts[i]; ok || v.Deleted {
		return found, true, nil
	}
	if len(h.texts) > maxRecalled || h.bytes > maxRecalledBytes {
		return text{}, false, nil
	}
	found, known, err := h.remote.version(ctx, h.origin, h.job.name, v.Version)
	if known {
		h.texts[i], h.bytes = found, h.bytes+v.Bytes
	}
	return found, known, err
}

// held reports whether the shard is known to have had a text, after some version.
func (h *history) held(ctx context.Context, t worktree.Text, after readgate.Position) (bool, error) {
	if h.job.stored.Version == after {
		return false, nil
	}
	versions, err := h.list(ctx)
	for i, v := range versions {
		if v.Version > after && v.Deleted != t.Exists && (v.Deleted || v.Bytes == len(t.Bytes)) {
			if found, known, err := h.text(ctx, i); err != nil || known && found.inGit().Like(t) {
				return err == nil, err
			}
		}
	}
	return false, err
}

// wasSent reports whether a sync or an import is known to have made every change from one text to the next, since the base.
func (h *history) wasSent(ctx context.Context, from, next text) (bool, error) {
	versions, err := h.list(ctx)
	for i, v := range versions {
		if v.Version <= h.job.entry.version || !v.ByPerson {
			continue
		}
		after, hasAfter, err := h.text(ctx, i)
		before, hasBefore, failure := h.text(ctx, i+1)
		if err = cmp.Or(err, failure); err != nil || !hasAfter || !hasBefore {
			return false, err
		} else if includes(after, from, next) && !includes(before, from, next) {
			return true, nil
		}
	}
	return false, err
}

// steps is what some versions of a shard have done.
type steps struct {
	made lines.Set
	// lately has those of made that came after the text on which the change in question was made. Only they can be that very change.
	lately lines.Set
	// written has the lines that they added, but for those with which a sync or an import made the shard.
	written map[string]bool
	// complete is set if no version that counts is missing.
	complete bool
	// whole is set if none at all is.
	whole bool
}

// step adds the version at a place in the list, if it and the one before are known.
func (h *history) step(ctx context.Context, i int, into *steps) (known bool, err error) {
	after, known, err := h.text(ctx, i)
	if !known {
		return false, err
	}
	before, known, err := h.text(ctx, i+1)
	changes := lines.Changes(before.bytes, after.bytes)
	if known {
		into.made.Add(changes)
	}
	isCopy := known && i == len(h.past.Versions)-1 && h.past.Versions[i].ByPerson
	for _, c := range changes {
		if c.Added && !isCopy {
			into.written[c.Line] = true
		}
	}
	return known, err
}

// peoplesSteps returns what syncs and imports have done since the base.
func (h *history) peoplesSteps(ctx context.Context) (steps, error) {
	s := steps{made: lines.Set{}, written: map[string]bool{}}
	s.lately = s.made
	versions, err := h.list(ctx)
	if err != nil {
		return s, err
	}
	for i, v := range versions {
		if v.Version <= h.job.entry.version {
			s.complete = true
			return s, nil
		} else if v.ByPerson {
			if known, err := h.step(ctx, i, &s); !known {
				return s, err
			}
		}
	}
	s.complete = h.past.Whole
	return s, nil
}

// allSteps returns all that is known to have been done. That is complete if it goes back to the text on which git's commits were made.
func (h *history) allSteps(ctx context.Context, origin worktree.Origin, base text) (steps, error) {
	s := steps{made: lines.Set{}.Add(lines.Changes(base.bytes, h.job.shard.bytes)), written: map[string]bool{}}
	versions, err := h.list(ctx)
	if err != nil {
		return s, err
	}
	s.lately = s.made
	dated := false
	for i, v := range versions {
		found, known, err := h.text(ctx, i)
		if known && origin.Fork.Exists && found.inGit().Like(origin.Fork) {
			if s.complete = true; !dated && v.Time.Before(origin.Made) { // or else the shard has gone back to it since
				dated, s.lately = true, maps.Clone(s.made)
			}
		}
		if known {
			known, err = h.step(ctx, i, &s)
		}
		if !known {
			return s, err
		}
	}
	s.whole = h.past.Whole
	s.complete = s.complete || s.whole
	return s, nil
}
