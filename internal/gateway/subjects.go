package gateway

import (
	"cmp"
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/parallel"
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

// sift checks a large read set against replicas. The shards that have not moved go in the facts' ReadSet, unless they are written or copied.
func (v *surveyor) sift(ctx context.Context, all []session.Counted, atLeast readgate.Position) {
	//sim:probe large read set sifted
	since, atHand := v.g.atHand.Applied()
	if !atHand || since < max(atLeast, v.g.Sequencer.Horizon()) || len(all) > quickReads {
		v.request.beforeWaiting()
		since = max(atLeast, v.g.Directory.Stamp().Position)
	}
	ids := make([]readgate.ID, 0, len(all))
	for reads := range judge.ByShard(all) {
		ids = append(ids, reads[0].ID())
	}
	written := make(map[string]bool, len(v.in.Writes))
	for i := range v.in.Writes {
		written[v.in.Writes[i].Shard], written[v.in.Writes[i].From] = true, true
	}
	f := v.f
	versions := v.g.Partitions.Versions(ctx, ids, since)
	f.ReadSet = sequencer.NewReadSet(since, len(ids))
	i := 0
	for reads := range judge.ByShard(all) {
		oldest, id, version := &reads[0], ids[i], versions[i]
		i++
		//sim:plant unsifted-read-set true 1
		if version <= judge.OldestVersion(reads) && !oldest.Listing && !written[oldest.Name] {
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
