package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/cli/worktree"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// A job is one file's way through a batch.
type job struct {
	name  string
	entry entry
	// checkout is the file's, or nil.
	checkout *checkout
	file     file
	shard    text
	// stored describes the shard, as it was fetched or has been written.
	stored operator.Copy
	decision
	// unanswered is set if an earlier commit got no answer, and may yet be applied.
	unanswered bool
	// failure ends the job. If it is errMoved, the next try will be on newer facts.
	failure error
}

// A batch brings some files and their shards into step, with one commit if the cluster takes it.
// Each step is durable before the next, and a kill between any two leaves a state from which decide loses nothing.
type batch struct {
	*pass
	update *update
	writer *writer
	// inquiries are about the files of the jobs at hand.
	inquiries inquiries
}

// run does some files, in as many batches as their bytes need.
func (p *pass) run(ctx context.Context, names []string) error {
	b := &batch{pass: p, update: p.state.update(), writer: p.disk.writer()}
	var jobs []*job
	for held := 0; len(names) > 0 || len(jobs) > 0; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if len(names) > 0 && held < batchBytes {
			in, err := b.git.of(ctx, path.Dir(names[0])) // git is asked before the file is read
			if err != nil {
				return err
			}
			if j := b.read(names[0], in); j != nil {
				jobs, held = append(jobs, j), held+len(j.file.bytes)
			}
			names = names[1:]
			continue
		}
		copies, err := b.remote.fetch(ctx, b.origin, jobs)
		if err != nil {
			return err
		}
		for i, c := range copies {
			if jobs[i].stored, held = c, held-len(jobs[i].file.bytes); !c.Absent {
				jobs[i].shard = textOf(c.Content)
			}
		}
		if err := b.do(ctx, jobs[:len(copies)]); err != nil {
			return err
		}
		jobs = slices.Delete(jobs, 0, len(copies))
	}
	return b.update.commit()
}

// read returns a file's job, unless that is over without a look at the shard.
func (b *batch) read(name string, in *checkout) *job {
	j := &job{name: name, entry: b.state.entry(name), checkout: in}
	if !readgate.ValidShard(b.remote.prefix + name) {
		j.failure = fmt.Errorf("a shard's name is at most %d bytes of UTF-8", readgate.MaxNameBytes)
	} else {
		j.file, j.failure = b.disk.read(name)
	}
	e := &j.entry
	if j.failure == nil && j.file.sum != e.base {
		j.failure = b.checkSaved(j)
	}
	if j.failure == nil && (j.file.sum != e.base || b.versions[name] > e.version || e.unsettled()) {
		return j
	}
	b.finish(j)
	return nil
}

func (b *batch) do(ctx context.Context, jobs []*job) error {
	if err := b.checkFiles(ctx); err != nil { // the files have been read, and git may have been at work meanwhile
		return err
	}
	var sends []*job
	b.inquiries = inquiries{jobs: jobs}
	defer b.inquiries.close()
	for _, j := range jobs {
		if err := b.plan(ctx, j); err != nil {
			return err
		}
		if j.failure == nil && j.conflict == noCause && j.want.sum != j.shard.sum {
			sends = append(sends, j)
		}
	}
	if err := b.writer.flush(); err != nil {
		return err
	}
	if err := b.update.commit(); err != nil {
		return err
	}
	err := b.send(ctx, sends)
	if err == nil {
		err = errors.Join(b.update.commit(), b.checkFiles(ctx))
	}
	if err != nil {
		for _, j := range jobs {
			if j.failure == nil {
				b.notPlaced(j)
			}
		}
		return cmp.Or(b.update.commit(), err)
	}
	for _, removing := range []bool{true, false} { // a file may take the place of a folder
		for _, j := range jobs {
			if j.failure == nil && (j.want.sum == absent) == removing {
				if j.failure = b.place(ctx, j); j.failure != nil {
					b.notPlaced(j)
				}
			}
		}
	}
	if err := b.writer.flush(); err != nil {
		return err
	}
	for _, j := range jobs {
		b.finish(j)
	}
	return b.update.commit()
}

// checkSaved fails if a program is in the middle of writing a file that has changed.
func (b *batch) checkSaved(j *job) error {
	const emptyFor = 2 * time.Second
	f, writer := j.file, b.disk.writerOf(j.name)
	switch {
	case len(f.bytes) == 0 && b.watch.isSaving(j.name):
		return errMoved
	case b.watched && j.entry.base != absent && f.born != j.entry.born && b.watch.hasYetToHear(j.name, f.born):
		return errMoved
	case writer == writerUnknown && f.sum != absent && len(f.bytes) == 0 && b.watch != nil && time.Since(f.changed) < emptyFor:
		return errWriting
	case writer != writerOpen:
		return nil
	}
	// A log may stay open for good. So only a file that is cut short waits for long.
	base, _, err := b.state.text(baseKey, j.name, j.entry.base)
	since := f.changed
	if len(base.bytes) == 0 {
		since = time.Unix(0, f.born)
	}
	if len(f.bytes) < len(base.bytes) || time.Since(since) < longestSave && (len(base.bytes) == 0 || !bytes.HasPrefix(f.bytes, base.bytes)) {
		return errWriting
	}
	return err
}

// plan decides for a job, and records what is about to be done.
func (b *batch) plan(ctx context.Context, j *job) (err error) {
	e := &j.entry
	if j.failure, err = j.checkout.holdsBack(ctx, j); j.failure != nil || err != nil {
		return err
	}
	// Vim makes an empty 4913 to try a folder.
	if e.base == absent && j.shard.sum == absent && (b.ignored[j.name] || path.Base(j.name) == "4913" && len(j.file.bytes) == 0) {
		j.file = file{}
	}
	if err := b.recover(ctx, j); err != nil {
		return err
	}
	settled := e.conflict != noCause && !b.disk.hasCopy(j.name)
	if settled {
		err = b.settle(ctx, j)
	} else if *e == (entry{}) && j.file.sum != absent && !j.stored.Never && j.stored.Version != 0 {
		b.adopt(j)
	}
	e.planted = e.planted || b.ignored[j.name] && j.shard.sum != absent
	if err == nil && (e.base != b.state.entry(j.name).base || settled) && j.file.sum != j.shard.sum { // the steps below read the state
		b.update.set(j.name, *e)
		err = b.update.commit()
	}
	f := facts{file: j.file.text, shard: j.shard, base: text{sum: e.base}, open: e.conflict}
	if err == nil && f.file.sum != f.base.sum && f.file.sum != f.shard.sum {
		err = b.weigh(ctx, j, &f)
	}
	if j.decision = decide(f); err != nil || j.conflict != noCause {
		return err
	}
	if j.file.sum != e.base && (j.want.sum != j.shard.sum || j.want.sum == j.file.sum) { // it will be the base
		if j.failure = b.writer.keep(j.name); j.failure != nil {
			return nil
		}
	}
	switch {
	case j.file.sum == j.shard.sum:
		return nil
	case j.want.sum == j.shard.sum:
		b.update.intend(j.name, e, j.want, true)
	default:
		j.unanswered = e.moving != absent && !e.inward
		if b.update.intend(j.name, e, j.file.text, false); j.shard.sum == e.base { // the commit can only be among the later versions
			e.version = j.stored.Version
		}
	}
	e.mark, e.unfinished = encode(b.markOf(j)), true
	b.update.set(j.name, *e)
	return nil
}

// adopt gives a file the base that an export or an import has recorded, if there is one.
func (b *batch) adopt(j *job) {
	e := &j.entry
	if copy(e.base[:], b.exported[b.remote.prefix+j.name]); e.base == absent {
		return
	}
	if b.update.remember(j.name, e, e.base); j.shard.sum == e.base {
		b.update.rebase(j.name, e, j.shard, false)
	}
	if e.unfinished = true; j.checkout != nil {
		e.mark = encode(j.checkout.first.MarkAt(b.exportedAt))
	}
}

// settle ends a conflict whose copy has been removed. By the word of whoever did that, the file is now made from the copy, unless git has replaced it since.
func (b *batch) settle(ctx context.Context, j *job) error {
	e := &j.entry
	shown, err := b.state.shownInConflict(j.name)
	if err != nil {
		return err
	}
	if e.looked == "" { // as in format 1
		e.looked = encode(b.markOf(j))
	}
	var kept int64
	if e.born == 0 { // it had gone before
		kept = math.MaxInt64
	}
	origin, err := b.inquiries.origin(ctx, j, decode(e.looked), worktree.File{Base: shown.inGit(), GoneAfter: kept, GoneBefore: math.MaxInt64})
	switch {
	case shown.sum == absent && len(j.file.bytes) == 0: // the copy of a deletion is empty
		shown = j.file.text
	case origin.Source != worktree.Edited, origin.AsIndexed:
		e.mark = e.looked
	case j.file.sum == absent:
		e.vouched = vouchedAbsent
	default:
		e.vouched = j.file.sum
	}
	b.update.rebase(j.name, e, shown, true)
	b.update.endConflict(j.name, e)
	e.version, e.unfinished = max(e.version, e.shown), true
	return err
}

// recover makes the base of what was on its way when a pass was cut short, if the side that it was going to has it, or the shard has had it.
// Otherwise it would be made again, or a further edit of the same line would conflict with it. What is left on its way, weigh doubts.
func (b *batch) recover(ctx context.Context, j *job) error {
	e, target := &j.entry, j.shard
	if e.moving == absent {
		return nil
	} else if e.inward {
		target = j.file.text
	}
	if target.sum == e.moving || target.sum == absent && e.moving == removal {
		b.update.rebase(j.name, e, target, e.inward)
		return nil
	}
	base, hasBase, err := b.state.text(baseKey, j.name, e.base)
	moving, hasMoving, failure := b.state.text(movingKey, j.name, e.moving)
	if e.moving == removal {
		moving, hasMoving = text{}, true
	}
	if err = errors.Join(err, failure); err != nil || !hasBase || !hasMoving {
		return err
	}
	arrived := includes(target, base, moving)
	if !arrived && !e.inward && e.conflict == noCause && j.stored.Version != e.version {
		h := &history{batch: b, job: j}
		if arrived, err = h.wasSent(ctx, base, moving); !arrived && err == nil && j.file.sum == base.sum {
			// The file has taken it back, which would pass for no change. So in doubt it has arrived, and weigh sees the file go back.
			var since steps
			since, err = h.peoplesSteps(ctx)
			arrived = err == nil && !since.complete
		}
	}
	if arrived {
		b.update.rebase(j.name, e, moving, e.inward)
	}
	return err
}

// notPlaced records that what a job was to put into its file has not arrived.
func (b *batch) notPlaced(j *job) {
	if j.conflict == noCause && j.want.sum != j.file.sum && j.entry.inward {
		b.update.endMove(j.name, &j.entry)
		b.update.set(j.name, j.entry)
	}
}

// send commits what the jobs want. If the cluster refuses that, it finds those whose fault it is, and commits the rest.
func (b *batch) send(ctx context.Context, jobs []*job) error {
	if len(jobs) == 0 {
		return nil
	}
	var copies []operator.Copy
	total := 0
	for _, j := range jobs {
		c := j.stored
		c.WasAbsent, c.Absent, c.Content = c.Absent, j.want.sum == absent, j.want.bytes
		if c.Never, c.Merge = false, true; c.WasAbsent {
			c.ContentType = transfer.TypeOfNew(j.name, c.Content)
		}
		copies, total = append(copies, c), total+len(c.Content)+len(j.shard.bytes) // which goes to the trash
	}
	if total <= 2*batchBytes || len(jobs) == 1 {
		done, err := b.remote.commit(ctx, b.origin, copies)
		switch code := codeOf(err); {
		case err == nil:
			for _, j := range jobs {
				b.sent(j, done.Position, slices.Contains(done.Merged, j.stored.Shard))
			}
			return nil
		case errors.As(err, new(outage)), code == "", code == api.Unauthorized:
			return err
		case len(jobs) == 1:
			if jobs[0].failure = err; code == readgate.PreconditionFailed {
				jobs[0].failure = errMoved
			}
			b.refused(ctx, jobs[0])
			return nil
		}
	}
	if err := b.send(ctx, jobs[:len(jobs)/2]); err != nil {
		return err
	}
	return b.send(ctx, jobs[len(jobs)/2:])
}

// refused records that a job's change is no longer on its way, unless another copy of it may have come first, as from a proxy.
func (b *batch) refused(ctx context.Context, j *job) {
	if j.unanswered {
		return
	}
	past, err := b.remote.past(ctx, b.origin, j.name)
	if err == nil && !slices.ContainsFunc(past.Versions, func(v operator.PastVersion) bool { return v.ByPerson && v.Version > j.stored.Version }) {
		b.update.endMove(j.name, &j.entry)
		b.update.set(j.name, j.entry)
	}
}

// sent records a commit. After a merge the file is the base, since the shard is now made from it.
// If the node has merged it, the next try fetches the result.
func (b *batch) sent(j *job, version readgate.Position, byNode bool) {
	b.update.rebase(j.name, &j.entry, j.file.text, false)
	j.entry.born, j.entry.mark, j.entry.planted = j.file.born, encode(j.checkout.mark()), false
	switch {
	case byNode:
		j.failure = errMoved
		b.report(Event{Kind: Merged, Name: j.name})
	case j.want.sum != j.file.sum:
		b.update.intend(j.name, &j.entry, j.want, true)
		b.report(Event{Kind: Merged, Name: j.name})
	case j.want.sum == absent:
		b.report(Event{Kind: DeletedShard, Name: j.name})
	default:
		b.report(Event{Kind: Sent, Name: j.name})
	}
	j.stored.Version = version
	b.update.set(j.name, j.entry)
}

// place makes the changes on the disk.
func (b *batch) place(ctx context.Context, j *job) error {
	e := &j.entry
	if j.conflict != noCause {
		if e.conflict == noCause { // the copy then stays as it is, since its reader will say that the file is made from it
			if err := b.writer.setCopy(j.name, textOf(j.shard.bytes)); err != nil {
				return err
			}
			b.update.showInConflict(j.name, j.shard)
			e.shown = j.stored.Version
		}
		e.mark = encode(b.markOf(j))
		e.conflict, e.born, e.looked = j.conflict, j.file.born, encode(j.checkout.mark())
		return nil
	}
	if j.want.sum != j.file.sum {
		if err := b.git.guard(ctx, j.name); err != nil {
			return err
		}
		if err := b.writer.replace(j.name, j.file, j.want, j.want.sum == absent || b.thinning.keeps(j.name, j.file.sum)); err != nil {
			return err
		}
		if j.file.sum != absent && j.want.sum == j.shard.sum {
			b.thinning.received(j.name, j.want.sum)
		}
		b.update.remember(j.name, e, j.file.sum)
		switch j.want.sum {
		case absent:
			b.report(Event{Kind: DeletedFile, Name: j.name})
		case j.shard.sum:
			b.report(Event{Kind: Received, Name: j.name})
		}
	}
	if e.conflict != noCause {
		b.update.endConflict(j.name, e)
		_ = b.writer.setCopy(j.name, text{}) // one that stays is replaced at the next conflict
	}
	b.update.rebase(j.name, e, j.want, j.want.sum != e.base)
	e.version = j.stored.Version
	return nil
}

// finish records how a job has ended.
func (b *batch) finish(j *job) {
	e, before := &j.entry, b.state.entry(j.name)
	if j.failure == nil && j.conflict == noCause {
		if j.file.sum != e.base && e.base != absent { // it has just been written
			j.file, _ = b.disk.read(j.name)
		}
		if e.stamp, e.vouched, e.born = 0, absent, 0; j.file.sum == e.base {
			time.Sleep(min(worktree.Tick, worktree.Tick-time.Since(time.Unix(0, j.file.born)))) // so that the next file of this name is born later
			e.stamp, e.born = j.file.stamp, j.file.born
		}
		if e.mark = ""; *e != (entry{}) && j.checkout.mark() != b.state.Marks[j.checkout.name()] {
			e.mark = encode(j.checkout.mark())
		}
	}
	// A file that is only here, and has never been sent, is found again by the next scan.
	unfinished := j.failure != nil && (before != entry{} || b.versions[j.name] != 0 || j.conflict != noCause)
	if unfinished {
		e.mark = encode(b.markOf(j))
	}
	e.unfinished = unfinished
	if *e != before {
		b.update.set(j.name, *e)
	}
	b.ended(j)
}
