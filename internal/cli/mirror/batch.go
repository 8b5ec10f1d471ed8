package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// A job is one file's way through a batch.
type job struct {
	name  string
	entry entry
	file  file
	shard text
	// stored describes the shard, as it was fetched or has been written.
	stored operator.Copy
	decision
	// failure ends the job. If it is errMoved, the next try will be on newer facts.
	failure error
}

// A batch brings some files and their shards into step, with one commit if the cluster takes it.
// Each step is durable before the next, and a kill between any two leaves a state from which decide loses nothing.
type batch struct {
	*pass
	update *update
	writer *writer
}

// run does some files, in as many batches as their bytes need.
func (p *pass) run(ctx context.Context, names []string) error {
	b := &batch{p, p.state.update(), p.disk.writer()}
	var jobs []*job
	for held := 0; len(names) > 0 || len(jobs) > 0; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if len(names) > 0 && held < batchBytes {
			if j := b.read(names[0]); j != nil {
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
func (b *batch) read(name string) *job {
	j := &job{name: name, entry: b.state.entry(name)}
	if !readgate.ValidShard(b.remote.prefix + name) {
		j.failure = fmt.Errorf("a shard's name is at most %d bytes of UTF-8", readgate.MaxNameBytes)
	} else {
		j.file, j.failure = b.disk.read(name)
	}
	e := &j.entry
	if j.failure == nil && (j.file.sum != e.base || b.versions[name] > e.version || e.unfinished || e.conflict != noCause) {
		return j
	}
	b.finish(j)
	return nil
}

func (b *batch) do(ctx context.Context, jobs []*job) error {
	if err := b.checkFiles(); err != nil { // the files have been read, and git may have been at work meanwhile
		return err
	}
	var sends []*job
	for _, j := range jobs {
		if err := b.plan(j); err != nil {
			return err
		}
		if j.conflict == noCause && j.want.sum != j.shard.sum {
			sends = append(sends, j)
		}
	}
	if err := b.update.commit(); err != nil {
		return err
	}
	if err := b.send(ctx, sends); err != nil {
		return err
	}
	if err := errors.Join(b.update.commit(), b.checkFiles()); err != nil {
		return err
	}
	for _, removing := range []bool{true, false} { // a file may take the place of a folder
		for _, j := range jobs {
			if j.failure == nil && (j.want.sum == absent) == removing {
				j.failure = b.place(j)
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

// plan decides for a job, and records what is about to be done.
func (b *batch) plan(j *job) (err error) {
	e := &j.entry
	if err := b.recover(j); err != nil {
		return err
	}
	settled := e.conflict != noCause && !b.disk.hasCopy(j.name)
	if settled { // by the word of whoever removed the copy, the file is now made from that
		shown, err := b.state.shownInConflict(j.name)
		if err != nil {
			return err
		}
		b.update.rebase(j.name, e, shown, true)
		b.update.endConflict(j.name, e)
		if e.vouched = j.file.sum; j.file.sum == absent {
			e.vouched = vouchedAbsent
		}
	}
	if e.base != b.state.entry(j.name).base || settled { // the steps below read the state
		b.update.set(j.name, *e)
		if err := b.update.commit(); err != nil {
			return err
		}
	}
	f := facts{file: j.file.text, shard: j.shard, base: text{sum: e.base}, open: e.conflict}
	if *e == (entry{}) && j.file.sum != absent && j.shard.sum != absent {
		copy(f.base.sum[:], b.exported[b.remote.prefix+j.name])
	}
	if f.file.sum != f.base.sum && f.file.sum != f.shard.sum {
		if f.doubt, err = b.doubt(j); err == nil && f.shard.sum != f.base.sum {
			f.base, f.hasBytes, err = b.state.text(baseKey, j.name, f.base.sum)
		}
	}
	j.decision = decide(f)
	if f.doubt == noCause && f.file.sum != f.base.sum && f.file.sum != f.shard.sum && len(f.file.bytes) == 0 && b.watch.isSaving(j.name) {
		j.decision, j.failure = decision{want: j.shard}, errMoved
		return err
	}
	switch {
	case j.conflict != noCause || j.file.sum == j.shard.sum:
		return err
	case j.want.sum == j.shard.sum:
		b.update.intend(j.name, e, j.want, true)
	default:
		b.update.intend(j.name, e, j.file.text, false)
	}
	e.unfinished = true
	b.update.set(j.name, *e)
	return err
}

// recover makes the base of what was on its way when a pass was cut short, if the side that it was going to has it.
// Otherwise a further edit of the same line would conflict with its own earlier one.
func (b *batch) recover(j *job) error {
	e, target := &j.entry, j.shard
	if e.moving == absent {
		return nil
	} else if e.inward {
		target = j.file.text
	}
	if target.sum == e.moving {
		b.update.rebase(j.name, e, target, e.inward)
		return nil
	}
	base, hasBase, err := b.state.text(baseKey, j.name, e.base)
	moving, hasMoving, failure := b.state.text(movingKey, j.name, e.moving)
	if hasBase && hasMoving && includes(target, base, moving) {
		b.update.rebase(j.name, e, moving, e.inward)
	}
	return errors.Join(err, failure)
}

// vouchedAbsent stands in entry.vouched for a file that has gone.
var vouchedAbsent = sum{1}

// doubt returns why a file that has changed may not have been made from its base.
func (b *batch) doubt(j *job) (cause, error) {
	e, gone := &j.entry, j.file.sum == absent
	switch {
	case gone && e.vouched == vouchedAbsent, !gone && e.vouched == j.file.sum:
		return noCause, nil
	case (e.base != absent || e.pulls > 0) && b.switched != nil && b.switched(j.name):
		return switched, nil
	case gone && b.empty:
		return emptied, nil
	}
	pulls, older, err := b.state.past(j.name, j.file.sum)
	switch {
	case older && pulls < e.pulls:
		return wentBack, err
	case older && e.base != absent: // to bring back what it has deleted itself undoes nothing
		return tookBack, err
	}
	return noCause, err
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
		if c.WasAbsent {
			c.ContentType = transfer.TypeOfNew(j.name, c.Content)
		}
		copies, total = append(copies, c), total+len(c.Content)+len(j.shard.bytes) // which goes to the trash
	}
	if total <= 2*batchBytes || len(jobs) == 1 {
		position, err := b.remote.commit(ctx, b.origin, copies)
		switch code := codeOf(err); {
		case err == nil:
			for _, j := range jobs {
				b.sent(j, position)
			}
			return nil
		case errors.As(err, new(outage)), code == "", code == api.Unauthorized:
			return err
		case len(jobs) == 1:
			if jobs[0].failure = err; code == readgate.PreconditionFailed {
				jobs[0].failure = errMoved
			}
			return nil
		}
	}
	if err := b.send(ctx, jobs[:len(jobs)/2]); err != nil {
		return err
	}
	return b.send(ctx, jobs[len(jobs)/2:])
}

// sent records a commit. After a merge the file is the base, since the shard is now made from it.
func (b *batch) sent(j *job, version readgate.Position) {
	b.update.rebase(j.name, &j.entry, j.file.text, false)
	switch {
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
func (b *batch) place(j *job) error {
	e := &j.entry
	if j.conflict != noCause {
		if e.conflict == noCause { // the copy then stays as it is, since its reader will say that the file is made from it
			if err := b.writer.setCopy(j.name, textOf(j.shard.bytes)); err != nil {
				return err
			}
			b.update.showInConflict(j.name, j.shard)
		}
		e.conflict = j.conflict
		return nil
	}
	if j.want.sum != j.file.sum {
		if err := b.writer.replace(j.name, j.file, j.want); err != nil {
			return err
		}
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
		if e.stamp, e.vouched = 0, absent; j.file.sum == e.base {
			e.stamp = j.file.stamp
		}
	}
	// A file that is only here, and has never been sent, is found again by the next scan.
	e.unfinished = j.failure != nil && (before != entry{} || b.versions[j.name] != 0)
	if *e != before {
		b.update.set(j.name, *e)
	}
	b.ended(j)
}
