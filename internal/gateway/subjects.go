package gateway

import (
	"cmp"
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/commit"
	"readgate/internal/replica"
)

// A surveyor finds out what has become of a commit's subjects: their versions and writers, and the answers to its session's questions.
type surveyor struct {
	g       *Gateway
	request *witness // whose arrival says what is parallel to the commit, and who pays
	in      *judge.Intent
	f       *judge.Facts
	searching
}

// maxCheckedReads is the most reads that the sequencer is asked to check one by one.
// It is the default of Config.MaxCheckedReads.
const maxCheckedReads = 64

// quickReads is the most that a commit checks on a goroutine that it shares.
const quickReads = 1000

// adoptView lists the subjects of the witness's view, if that is new.
func (v *surveyor) adoptView(ctx context.Context) {
	if v.request.hasNewView() {
		v.findSearches()
		v.list(ctx, 0)
	}
}

// list gives the facts the subjects of the view and the writes. Of a large read set it lists only those
// that need attention, as of atLeast or later, and the rest become one claim.
func (v *surveyor) list(ctx context.Context, atLeast readgate.Position) {
	f, reads := v.f, v.f.View.Reads
	if isSearch := func(r session.Counted) bool { return r.IsSearch() }; slices.ContainsFunc(reads, isSearch) {
		reads = slices.DeleteFunc(slices.Clone(reads), isSearch)
	}
	if f.DropSubjects(); len(reads) > cmp.Or(v.g.MaxCheckedReads, maxCheckedReads) {
		v.sift(ctx, reads, atLeast)
	} else {
		for reads := range judge.ByShard(reads) {
			f.Subjects = append(f.Subjects, judge.NewSubject(reads, reads[0].ID()))
		}
	}
	f.AddTargets(v.in)

	// This node's own replicas are cheap to ask, and spare some commits the staging of their bodies.
	horizon := v.g.Sequencer.Horizon()
	for i := range f.Subjects {
		if s := &f.Subjects[i]; !s.Listing && (!s.Known || s.Head.AsOf < horizon || v.g.Partitions.MayHaveMoved(s.ID, s.Head.AsOf)) {
			if head, ok := v.g.Partitions.LocalHead(s.ID); ok && head.AsOf >= s.Head.AsOf {
				s.Head, s.Known = judge.Head(head), true
			}
		}
	}
}

// sift checks a large read set. The shards that have not moved go in the facts' ReadSet, unless they are written or copied.
func (v *surveyor) sift(ctx context.Context, all []session.Counted, atLeast readgate.Position) {
	//sim:probe large read set sifted
	written := make(map[string]bool, len(v.in.Writes))
	for i := range v.in.Writes {
		written[v.in.Writes[i].Shard], written[v.in.Writes[i].From] = true, true
	}
	if len(all) > quickReads {
		v.request.beforeWaiting()
	}
	f := v.f
	ids, versions, since := v.versionsOf(ctx, all, atLeast)
	f.ReadSet = sequencer.NewReadSet(since, len(ids))
	i := 0
	for reads := range judge.ByShard(all) {
		oldest, id, version := &reads[0], ids[i], versions[i]
		i++
		//sim:plant unsifted-read-set true 1
		if version <= judge.OldestVersion(reads) && version <= since && !oldest.Listing && !written[oldest.Name] {
			f.ReadSet.Add(id)
			continue
		}
		if len(f.Subjects) == cap(f.Subjects) { // append would copy a long list five times over
			f.Subjects = slices.Grow(f.Subjects, min(3*len(f.Subjects), len(ids)-i)+len(written))
		}
		s := judge.NewSubject(reads, id)
		if version != replica.Unknown && version >= s.Head.Version && !oldest.Listing {
			s.Head = judge.Head{Version: version, AsOf: max(since, version)}
		}
		f.Subjects = append(f.Subjects, s)
	}
}

// versionsOf returns the ID and the version of each shard among some reads, as of a position or later. That is atLeast or later.
// It asks replicas only about those that the writes which this node has heard of do not show to be current.
func (v *surveyor) versionsOf(ctx context.Context, all []session.Counted, atLeast readgate.Position) (ids []readgate.ID, versions []readgate.Position, since readgate.Position) {
	ids, versions = make([]readgate.ID, 0, len(all)), make([]readgate.Position, 0, len(all))
	var asked []readgate.ID
	list := func(through readgate.Position, unwritten func(sequencer.Check) bool) {
		since = through
		for reads := range judge.ByShard(all) {
			oldest, version := sequencer.Check{Subject: reads[0].ID(), AsOf: reads[0].AsOf}, judge.OldestVersion(reads)
			for i := range reads {
				oldest.AsOf = min(oldest.AsOf, reads[i].AsOf)
			}
			//sim:plant heard-write-overlooked false 2
			if !reads[0].Listing && !unwritten(oldest) {
				asked, version = append(asked, oldest.Subject), replica.Unknown
			}
			ids, versions = append(ids, oldest.Subject), append(versions, version)
		}
	}
	applied, atHand := v.g.atHand.Applied()
	if atHand = atHand && applied >= max(atLeast, v.g.Sequencer.Horizon()); !v.g.sessions.Sift(atLeast, list) {
		if !atHand {
			applied = max(atLeast, v.g.Directory.Stamp().Position)
		}
		list(applied, func(sequencer.Check) bool { return false })
	}
	if asked == nil {
		return ids, versions, since
	} else if !atHand || applied < since {
		v.request.beforeWaiting()
	}
	answers := v.g.Partitions.Versions(ctx, asked, since)
	for i := range versions {
		if versions[i] == replica.Unknown {
			versions[i], answers = answers[0], answers[1:]
		}
	}
	return ids, versions, since
}

// floor returns the cluster's, or 0 before the node has a map.
func (c *Config) floor() readgate.Position {
	if m := c.Directory.Map(); m != nil {
		return m.Settings.Floor
	}
	return 0
}

// writesAfter asks the sequencer for all the writes after a position.
func (c *Config) writesAfter(after readgate.Position) (*sequencer.Writes, error) {
	if c.Directory.Version() < 9 {
		return nil, errUnavailable
	} else if c.Directory.Stamp().Position <= after { // which lets an idle cluster's log rest
		return &sequencer.Writes{After: after, Through: after}, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), timing.AnswerWithin)
	defer cancel()
	answer, err := c.Sequencer.Submit(ctx, &sequencer.Op{Commit: &sequencer.Commit{WritesAfter: after}}, nil)
	if err == nil && answer.Writes == nil {
		err = errShed
	}
	return answer.Writes, err
}

// followPack learns what the sequencer's answer says of the view's packed reads. If one may have moved, they are all looked at.
func (v *surveyor) followPack(a *commit.Attempt) {
	p, claim := v.f.View.Packed, a.Judgement.Claims.Pack
	if p == nil || claim == nil || a.Status != sequencer.Placed && a.Status != sequencer.Moved {
		return
	}
	if p.Kept != a.PackKept {
		p.Kept = a.PackKept
		v.g.sessions.NoteKept(v.in.SessionID, p)
	}
	if a.ReadSetMoved && claim.Hashes == nil && !a.PackKept { // it has lost them, and so has found nothing
		//sim:probe pack sent again
		a.ReadSetMoved = false
	} else if a.ReadSetMoved {
		//sim:probe pack sent back
		v.f.View.Unpack()
	}
}

// listAsOf is list, but knows every subject as of a position.
func (v *surveyor) listAsOf(ctx context.Context, atLeast readgate.Position) error {
	v.list(ctx, atLeast)
	var behind []int
	for i := range v.f.Subjects {
		if v.f.Subjects[i].Head.AsOf < atLeast {
			behind = append(behind, i)
		}
	}
	return v.refresh(ctx, behind, atLeast)
}

// findHeads is refresh, but asks only for those heads that this node does not have at hand.
func (v *surveyor) findHeads(ctx context.Context, subjects []int, atLeast readgate.Position) error {
	for ; len(subjects) > 0; subjects = subjects[1:] {
		s := &v.f.Subjects[subjects[0]]
		var head *replica.Head
		if !s.Listing && len(subjects) <= maxCheckedReads {
			head = v.g.atHand.Head(s.ID, v.request.asker(s.Read), max(atLeast, s.Head.AsOf))
		}
		if head == nil {
			v.request.beforeAsking()
			return v.refresh(ctx, subjects, atLeast)
		}
		s.SetHead(judge.Head(*head), v.f.At)
	}
	return nil
}

// refresh asks the replicas of some subjects for their versions, as of atLeast or later.
func (v *surveyor) refresh(ctx context.Context, subjects []int, atLeast readgate.Position) error {
	goroutines := parallel.Max
	if len(subjects) > parallel.Max && v.g.Partitions.HoldsAll() {
		goroutines = 1 // no answer waits for a peer, so more would only take the cores from other requests
	}
	return parallel.EachOn(goroutines, subjects, func(i int) error {
		if err := ctx.Err(); err != nil { // a local replica would answer all the same
			return err
		}
		s := &v.f.Subjects[i]
		head, err := v.g.Partitions.Head(ctx, s.Subject, v.request.asker(s.Read), max(atLeast, s.Head.AsOf))
		if err == nil {
			s.SetHead(judge.Head(*head), v.f.At)
		}
		return err
	})
}

// overtake refreshes a subject whose version is no longer kept. It fails, with commit.ErrOvertaken if the commit can be judged again.
func (v *surveyor) overtake(ctx context.Context, subject int) error {
	if err := pause(ctx); err != nil {
		return err
	}
	return cmp.Or(v.refresh(ctx, []int{subject}, v.g.Directory.Stamp().Position), commit.ErrOvertaken)
}

// catchUp refreshes whatever the sequencer has found to have moved.
func (v *surveyor) catchUp(ctx context.Context, answer *submit.Answer) (err error) {
	if err := v.catchUpSearches(ctx, answer); err != nil {
		return err
	}
	if answer.ReadSetMoved {
		//sim:probe large read set sifted again
		err = v.listAsOf(ctx, answer.Position)
	} else {
		//sim:probe checks refreshed
		for _, i := range answer.Moved {
			v.f.Subjects[i].SentBack = true
		}
		err = v.refresh(ctx, answer.Moved, answer.Position)
	}
	v.f.Checked = true
	return err
}

// findStreaks asks since when only the session's present memory has written some subjects.
func (v *surveyor) findStreaks(ctx context.Context, subjects []int) error {
	for _, i := range subjects {
		s := &v.f.Subjects[i]
		v.request.beforeAsking()
		asker := replica.Asker{Session: s.Head.By, Arrival: max(s.Oldest(), v.f.View.Inherited, v.f.View.Reset)}
		head, err := v.g.Partitions.Head(ctx, s.Subject, asker, s.Head.AsOf)
		if err != nil {
			return err
		} else if s.Streak = (judge.Streak{}); head.Own {
			s.Streak = judge.Streak{After: head.Before, Through: s.Head.Version}
		}
	}
	return nil
}
