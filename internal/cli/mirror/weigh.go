package mirror

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"readgate/internal/base/lines"
	"readgate/internal/cli/worktree"
)

// vouchedAbsent stands in entry.vouched for a file that has gone.
var vouchedAbsent = sum{1}

// weigh completes the facts of a file that differs from its base and from its shard.
// It leaves no doubt only if the change is known to have been made on the base, and not to have reached the shard before.
// If the shard has had a text that the file is made from, that becomes the base.
func (b *batch) weigh(ctx context.Context, j *job, f *facts) (err error) {
	e := &j.entry
	// What git has taken away it may bring back, as with a stash that is popped. A file that has gone has got nothing back.
	again := e.conflict == switched && f.file.sum != absent && e.looked != "" && hasMoved(decode(e.looked), j.checkout.mark())
	if again {
		f.open = noCause
	} else if e.conflict.lasts(f.file) {
		return nil
	}
	if f.base, f.hasBytes, err = b.state.text(baseKey, j.name, e.base); err != nil {
		return err
	} else if !f.hasBytes && e.base != absent { // an import's, and the shard has changed too
		return nil
	}
	w := &weighing{b, j, f, &history{batch: b, job: j}}
	if e.vouched == f.file.sum && f.file.sum != absent || e.vouched == vouchedAbsent && f.file.sum == absent {
		return w.ownEdit(ctx)
	}
	if e.inward && e.moving != absent && (j.file.born == 0 || j.file.born != e.born) { // it may have been placed, and then edited
		f.doubt = interrupted
		return nil
	}
	if f.doubt, err = w.outOfReach(ctx); f.doubt != noCause || err != nil {
		return err
	}
	locked := f.file.sum == absent && j.checkout != nil && !j.checkout.first.Locked.IsZero()
	asked := worktree.File{Base: f.base.inGit(), Doubted: again || locked}
	if b.watched {
		asked.GoneAfter, asked.GoneBefore = b.watch.goneAfter(j.name, e.born), math.MaxInt64
		asked.Watched = asked.GoneAfter == 0 // an edit may have come right after git's unlink
	}
	if f.file.sum == absent && asked.GoneAfter == 0 {
		const restOfCommand = 400 * time.Millisecond
		asked.GoneAfter = b.disk.lastChangeAbove(j.name)
		asked.GoneBefore = asked.GoneAfter + int64(restOfCommand)
	}
	asked.Saved = b.watched && b.watch.renamedOver(j.name, e.born, j.file.born)
	origin, err := b.inquiries.origin(ctx, j, b.markOf(j), asked)
	if err != nil {
		return err
	} else if origin.Source == worktree.Foreign {
		f.doubt = switched
		return nil
	}
	switch f.file = fromGit(origin.Text); {
	case f.file.sum == f.base.sum, f.file.sum == f.shard.sum:
	case e.base == absent && f.shard.sum == absent && (j.stored.Never || j.stored.Version == 0):
	case origin.Source == worktree.Edited:
		err = w.ownEdit(ctx)
	default:
		err = w.gitsChange(ctx, origin)
	}
	if err == nil && f.doubt == noCause && f.file.sum != f.base.sum {
		f.doubt, err = w.goneBack(origin)
	}
	return err
}

func hasMoved(from, to worktree.Mark) bool {
	return from.Commit != to.Commit || from.Moves != to.Moves || from.Stash != to.Stash
}

// A weighing is one call of weigh.
type weighing struct {
	*batch
	job     *job
	facts   *facts
	history *history
}

// outOfReach returns why a change is in doubt, whatever git says of its text.
func (w *weighing) outOfReach(ctx context.Context) (cause, error) {
	j := w.job
	for key := range w.state.Marks {
		if j.file.sum == absent && j.checkout != nil && strings.HasPrefix(j.name, key) && len(key) > len(j.checkout.key) { // it has gone with its repository
			status, err := j.checkout.first.Status(ctx, j.checkout.inGit(strings.TrimSuffix(key, "/")))
			if err != nil || status != worktree.Untracked { // which is still a submodule, as after git submodule deinit
				return switched, err
			}
		}
	}
	if !j.entry.planted {
		return noCause, nil
	}
	ignored, err := w.git.ignored(ctx, []string{j.name})
	if ignored[j.name] {
		return private, err
	}
	return noCause, err
}

// ownEdit weighs a person's edit. If that has been committed, it may have come through a colleague's clone already.
// If it was on its way when a pass was cut short, it may have come from here.
func (w *weighing) ownEdit(ctx context.Context) error {
	j, f := w.job, w.facts
	if j.stored.Version == j.entry.version || j.entry.version == 0 && f.shard.sum == f.base.sum && f.base.sum != absent {
		return nil
	}
	if f.base.sum == absent && f.shard.sum == absent {
		f.doubt = revived
		return nil
	}
	committed, err := w.inquiries.committed(ctx, j, w.markOf(j), f.base)
	if wasSending := j.entry.moving != absent && !j.entry.inward; err != nil || !committed && !wasSending {
		return err
	}
	steps, err := w.history.peoplesSteps(ctx)
	w.applyOnce(steps, committed)
	return err
}

// gitsChange weighs a change that git has had a part in.
func (w *weighing) gitsChange(ctx context.Context, origin worktree.Origin) error {
	f := w.facts
	isHead := origin.Head.Like(f.file.inGit())
	after := w.job.entry.version
	if f.base.sum == absent && origin.Fork.Exists && !origin.Fork.Like(origin.Head) { // a pull that changes a deleted file makes it again
		after = 0
	} else if after == 0 && f.base.sum != absent { // an import's base, whose version is not known
		after = w.job.stored.Version
	}
	if isHead || origin.OnHead && origin.Source == worktree.Brought {
		later, err := w.history.held(ctx, origin.Head, after)
		if err != nil || later {
			if f.base, f.hasBytes = fromGit(origin.Head), true; isHead {
				f.base = f.file
			}
			return err
		}
	}
	if origin.Source == worktree.Replaced {
		f.doubt = switched
		return nil
	}
	steps, err := w.history.allSteps(ctx, origin, f.base)
	if origin.Restores { // the cluster may have removed that line long ago
		steps.complete = steps.whole
	}
	want := w.applyOnce(steps, isHead && !origin.Restores)
	if f.doubt != noCause || want.sum == f.shard.sum {
		return err
	}
	// Whoever made the commits may have lost those lines in a merge.
	byGit := lines.Set{}.Add(lines.Changes(origin.Fork.Bytes, origin.Head.Bytes))
	overrules := func(c lines.Change) bool {
		return !c.Added && c.HasWords() && byGit.Has(c) && steps.written[c.Line]
	}
	if f.base.sum == absent && f.shard.sum == absent {
		f.doubt = revived
	} else if slices.ContainsFunc(lines.Changes(f.shard.bytes, want.bytes), overrules) {
		f.doubt = overruled
	}
	return err
}

// applyOnce doubts a change that the shard may have had before, and returns what the shard would hold otherwise.
// If the shard has had all of it, and mayDrop is set, there is nothing to send.
func (w *weighing) applyOnce(s steps, mayDrop bool) (want text) {
	f := w.facts
	all := lines.Changes(f.base.bytes, f.file.bytes)
	if mayDrop && f.file.sum != absent && len(all) > 0 && !slices.ContainsFunc(all, func(c lines.Change) bool { return !s.lately.Has(c) }) {
		f.base = f.file
	}
	d := decide(*f)
	if d.conflict != noCause || d.want.sum == f.shard.sum {
		return f.shard
	}
	changes := lines.Changes(f.shard.bytes, d.want.bytes)
	if slices.ContainsFunc(changes, lines.Change.HasWords) {
		changes = slices.DeleteFunc(changes, func(c lines.Change) bool { return !c.HasWords() })
	}
	if slices.ContainsFunc(changes, s.made.Has) {
		f.doubt = repeated
	} else if !s.complete {
		f.doubt = untraced
	}
	return d.want
}

// goneBack returns why a file may be an earlier one, by whatever means it has come.
func (w *weighing) goneBack(origin worktree.Origin) (cause, error) {
	e, f := &w.job.entry, w.facts
	if f.file.sum == absent && w.empty {
		return emptied, nil
	}
	pulls, older, err := w.state.past(w.job.name, f.file.sum)
	switch {
	case older && pulls < e.pulls:
		return wentBack, err
	case older && !bytes.HasPrefix(f.file.bytes, f.base.bytes): // to bring back what it has deleted or cut off itself undoes nothing
		return tookBack, err
	case !older && origin.AsIndexed:
		return switched, err
	}
	return noCause, err
}
