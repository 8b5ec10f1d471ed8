package gateway

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"readgate"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// maxCheckedReads is the most reads that the sequencer is asked to check one by one.
// It is the default of Config.MaxCheckedReads.
const maxCheckedReads = 64

// gather lists the subjects of the view and the writes. Of a large read set it lists only those
// that need attention, as of atLeast or later, and the rest become one claim.
func (c *commit) gather(ctx context.Context, atLeast readgate.Position) {
	if len(c.targets) == 0 {
		c.targets = c.room.lists.Make(len(c.Writes))
		for i := range c.Writes {
			c.targets[i] = c.room.targets.New()
			c.targets[i].Write = &c.Writes[i]
		}
		c.sources = sourcesOf(c.targets)
	}
	c.setAsideChosen()
	c.checked, c.readSet = false, nil
	if len(c.unsearched) > cmp.Or(c.MaxCheckedReads, maxCheckedReads) {
		c.subjects = c.sift(ctx, atLeast)
	} else {
		c.subjects = c.room.subjects.Make(len(c.unsearched) + len(c.Writes) + len(c.sources))[:0]
		for reads := range byShard(c.unsearched) {
			c.subjects = append(c.subjects, subjectOf(reads, reads[0].ID()))
		}
	}
	c.gatherTargets()
	c.gatherSources()

	// This node's own replicas are cheap to ask, and spare some commits the staging of their bodies.
	horizon := c.Sequencer.Horizon()
	for i := range c.subjects {
		if s := &c.subjects[i]; !s.Listing && (!s.known || s.head.AsOf < horizon || c.Partitions.MayHaveMoved(s.id, s.head.AsOf)) {
			if head, ok := c.Partitions.LocalHead(s.id); ok && head.AsOf >= s.head.AsOf {
				s.head, s.known = head, true
			}
		}
	}
}

// bySubject yields the reads of each subject in turn.
func bySubject(reads []session.Counted) iter.Seq[[]session.Counted] {
	return runs(reads, func(a, b *session.Counted) bool { return a.Subject == b.Subject })
}

// byShard is bySubject, but takes a shard and its parts together.
func byShard(reads []session.Counted) iter.Seq[[]session.Counted] {
	return runs(reads, func(a, b *session.Counted) bool { return a.Name == b.Name && a.Listing == b.Listing })
}

func runs(reads []session.Counted, together func(a, b *session.Counted) bool) iter.Seq[[]session.Counted] {
	return func(yield func([]session.Counted) bool) {
		for from, to := 0, 1; to <= len(reads); to++ {
			if to < len(reads) && together(&reads[from], &reads[to]) {
				continue
			}
			if !yield(reads[from:to]) {
				return
			}
			from = to
		}
	}
}

func subjectOf(reads []session.Counted, id readgate.ID) subject {
	oldest, whole := &reads[0], len(reads)
	for whole > 0 && reads[whole-1].Question != "" {
		whole--
	}
	s := subject{
		Read: oldest.Read, id: id, counted: whole > 0, reads: reads[:whole],
		head: replica.Head{Version: oldest.Version, AsOf: oldest.AsOf}, known: true,
	}
	if whole < len(reads) {
		s.Question = ""
		s.addParts(reads[whole:])
	}
	return s
}

// gatherTargets gives each write its subject. c.subjects must have room for one more for each.
func (c *commit) gatherTargets() {
	read := c.subjects
	for _, t := range c.targets {
		shard := readgate.Subject{Name: t.Shard}
		i, found := slices.BinarySearchFunc(read, shard, func(s subject, shard readgate.Subject) int { return s.Compare(shard) })
		if !found {
			i, c.subjects = len(c.subjects), append(c.subjects, subject{Read: readgate.Read{Subject: shard}, id: shard.ID()})
		}
		t.subject = &c.subjects[i]
		//sim:plant parallel-overwrites false
		t.subject.replaced = t.ReplacesWhole()
		t.subject.vacant = c.Take != nil && t.From != ""
	}
}

// sift checks a large read set against replicas. It puts the shards that have not moved in
// c.readSet, unless they are written or copied, and returns the other subjects.
func (c *commit) sift(ctx context.Context, atLeast readgate.Position) (subjects []subject) {
	//sim:probe large read set sifted
	c.beforeWaiting()
	ids := make([]readgate.ID, 0, len(c.unsearched))
	for reads := range byShard(c.unsearched) {
		ids = append(ids, reads[0].ID())
	}
	written := make(map[string]bool, len(c.Writes))
	for i := range c.Writes {
		written[c.Writes[i].Shard], written[c.Writes[i].From] = true, true
	}
	since := max(atLeast, c.Directory.Stamp().Position)
	versions := c.Partitions.Versions(ctx, ids, since)
	c.readSet = sequencer.NewReadSet(since, len(ids))
	i := 0
	for reads := range byShard(c.unsearched) {
		oldest, id, version := &reads[0], ids[i], versions[i]
		i++
		//sim:plant unsifted-read-set true 1
		if version <= oldestVersion(reads) && !oldest.Listing && !written[oldest.Name] {
			c.readSet.Add(id)
			continue
		}
		if len(subjects) == cap(subjects) { // append would copy a long list five times over
			subjects = slices.Grow(subjects, min(3*len(subjects), len(ids)-i)+len(c.Writes))
		}
		s := subjectOf(reads, id)
		if version != replica.Unknown && version >= s.head.Version && !oldest.Listing {
			s.head = replica.Head{Version: version, AsOf: max(since, version)}
		}
		subjects = append(subjects, s)
	}
	return slices.Grow(subjects, len(c.Writes)+len(c.sources))
}

// siftAgain brings all that is known of a large read set up to a position.
func (c *commit) siftAgain(ctx context.Context, atLeast readgate.Position) error {
	//sim:probe large read set sifted again
	err := c.gatherAsOf(ctx, atLeast)
	c.checked = true
	return err
}

// gatherAsOf is gather, but knows every subject as of a position.
func (c *commit) gatherAsOf(ctx context.Context, atLeast readgate.Position) error {
	c.gather(ctx, atLeast)
	var behind []*subject
	for i := range c.subjects {
		if s := &c.subjects[i]; s.head.AsOf < atLeast {
			behind = append(behind, s)
		}
	}
	return c.refresh(ctx, behind, atLeast)
}
