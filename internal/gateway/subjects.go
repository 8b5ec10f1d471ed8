package gateway

import (
	"cmp"
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/base/wait"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/commit"
	"readgate/internal/gateway/sessioncache"
	"readgate/internal/replica"
)

// A surveyor finds out what has become of a commit's subjects: their versions and writers, and the answers to its session's questions.
type surveyor struct {
	g       *Gateway
	request *witness // whose arrival says what is parallel to the commit, and who pays
	in      *judge.Intent
	f       *judge.Facts
	searching
	// givingWay counts the times that it has been sent back though nothing had moved, as for another's ticket.
	givingWay wait.Backoff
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
//
// Mostly the writes that this node has heard of show a read to be current. For a read from before those, they
// leave only its version at their start to be asked for, which a replica can tell though it lags.
func (v *surveyor) versionsOf(ctx context.Context, all []session.Counted, atLeast readgate.Position) (ids []readgate.ID, versions []readgate.Position, since readgate.Position) {
	ids, versions = make([]readgate.ID, 0, len(all)), make([]readgate.Position, 0, len(all))
	var old, doubtful []int
	var oldAsOf readgate.Position
	list := func(heard sessioncache.Heard) {
		oldAsOf, since = heard.After, heard.Through
		for reads := range judge.ByShard(all) {
			id, asOf := reads[0].ID(), reads[0].AsOf
			for i := range reads {
				asOf = min(asOf, reads[i].AsOf)
			}
			//sim:plant heard-write-overlooked true
			spared := heard.Spares(id, max(asOf, heard.After))
			if !spared && !reads[0].Listing {
				doubtful = append(doubtful, len(ids))
			} else if asOf < heard.After && !reads[0].Listing {
				//sim:plant old-read-taken-for-current skip
				old = append(old, len(ids))
			}
			ids, versions = append(ids, id), append(versions, judge.OldestVersion(reads))
		}
	}
	applied, atHand := v.g.atHand.Applied()
	atHand = atHand && applied >= max(atLeast, v.g.Sequencer.Horizon())
	switch writes := v.g.sessions; {
	case writes.WithWrites(atLeast, list):
	case atHand:
		list(sessioncache.Heard{Through: applied})
	default:
		v.request.beforeWaiting()
		if writes.Hear(ctx, atLeast); !writes.WithWrites(atLeast, list) {
			list(sessioncache.Heard{Through: max(atLeast, v.g.Directory.Stamp().Position)})
		}
	}
	ask := func(shards []int, asOf readgate.Position, versionsOf func(context.Context, []readgate.ID, readgate.Position, func()) []readgate.Position) {
		if len(shards) == 0 {
			return
		}
		asked := make([]readgate.ID, len(shards))
		for i, shard := range shards {
			asked[i] = ids[shard]
		}
		beforeAsking := func() {
			if !atHand || applied < asOf {
				v.request.beforeWaiting()
			}
		}
		for i, version := range versionsOf(ctx, asked, asOf, beforeAsking) {
			versions[shards[i]] = version
		}
	}
	ask(old, oldAsOf, v.g.sessions.OlderVersions)
	ask(doubtful, since, func(ctx context.Context, shards []readgate.ID, asOf readgate.Position, beforeAsking func()) []readgate.Position {
		beforeAsking()
		return v.g.Partitions.Versions(ctx, shards, asOf)
	})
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
func (c *Config) writesAfter(ctx context.Context, after readgate.Position) (*sequencer.Writes, error) {
	if c.Directory.Stamp().Position <= after { // which lets an idle cluster's log rest
		return &sequencer.Writes{After: after, Through: after}, nil
	}
	answer, err := c.Sequencer.Submit(ctx, &sequencer.Op{Commit: &sequencer.Commit{WritesAfter: after}}, nil)
	if err == nil && answer.Writes == nil {
		err = errShed
	}
	return answer.Writes, err
}

// followPack learns what the sequencer's answer says of the view's packed reads. If one may have moved, they are all looked at.
// It reports whether the sequencer had lost their hashes. It has then checked none, and the commit has to be sent again as it is.
func (v *surveyor) followPack(a *commit.Attempt) (lost bool) {
	p, claim := v.f.View.Packed, a.Judgement.Claims.Pack
	if p == nil || claim == nil || a.Status != sequencer.Placed && a.Status != sequencer.Moved {
		return false
	}
	if p.Kept != a.PackKept {
		p.Kept = a.PackKept
		v.g.sessions.NoteKept(v.in.SessionID, p)
	}
	if a.ReadSetMoved && claim.Hashes == nil && !a.PackKept {
		//sim:probe pack sent again
		return true
	} else if a.ReadSetMoved {
		//sim:probe pack sent back
		v.f.View.Unpack()
	}
	return false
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
	return v.refreshMany(ctx, behind, atLeast)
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

// refreshMany is refresh, but may leave out the writers. It asks for many versions in a few calls.
//
// Replicas that lag leave those unknown. The commit then waits for a few of them, and asks for the rest
// again. A call for each would bury the replicas just when they are behind.
func (v *surveyor) refreshMany(ctx context.Context, subjects []int, atLeast readgate.Position) error {
	const awaited = 4
	var others []int // which need a call each
	for len(subjects) > cmp.Or(v.g.MaxCheckedReads, maxCheckedReads) {
		//sim:probe many subjects refreshed together
		ids := make([]readgate.ID, len(subjects))
		for i, subject := range subjects {
			ids[i] = v.f.Subjects[subject].ID
		}
		var left []int
		for i, version := range v.g.Partitions.Versions(ctx, ids, atLeast) {
			switch s := &v.f.Subjects[subjects[i]]; {
			case s.Listing || !s.Known || version < s.Head.Version:
				others = append(others, subjects[i])
			case version == replica.Unknown:
				left = append(left, subjects[i])
			case version > s.Head.Version:
				//sim:plant batch-overlooks-a-write insert version = s.Head.Version
				s.Head = judge.Head{Version: version, AsOf: max(atLeast, version)}
			default:
				s.Head.AsOf = max(s.Head.AsOf, atLeast)
			}
		}
		few := min(len(left), awaited)
		if err := v.refresh(ctx, left[:few], atLeast); err != nil {
			return err
		}
		subjects = left[few:]
	}
	return v.refresh(ctx, append(others, subjects...), atLeast)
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
		v.givingWay.Pause(ctx, v.request.beforeWaiting)
		before := v.sumOfVersions(answer.Moved)
		err = v.refreshMany(ctx, answer.Moved, answer.Position)
		v.givingWay.Note(answer.Written == nil && v.sumOfVersions(answer.Moved) == before)
	}
	v.f.Checked = true
	return err
}

func (v *surveyor) sumOfVersions(subjects []int) (sum readgate.Position) {
	for _, i := range subjects {
		sum += v.f.Subjects[i].Head.Version
	}
	return sum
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
