package gateway

// A commit that is turned down can still tell its agent of a shard which it has not read: that it exists, that a
// condition fails, that an edit does not fit. That is a read, recorded before the answer (rule 1). It permits no write.
// An unread_target answers only the question whether the shard exists, and a take that passes over every line tells only
// of those lines. Any other refusal is a read of the whole.
//
// Such an answer asks the agent to fetch the shard or to correct its write, and neither may cost a further attempt:
//
//   - The read counts as decided, so the next fetch of the shard replaces it.
//   - It does not count for a commit that writes the shard, which is tested against the shard as it is by then.
//

import (
	"context"
	"crypto/rand"
	"math"
	"slices"

	"readgate/internal/base/parallel"
	"readgate/internal/core/judge"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/part"
)

// keepsReads reports whether the reads in the commit's view can stand for what its answer tells. They cannot in
// scope commit, where a parallel accept retires them and no later read, nor if a reset may have ended them.
func (t *teller) keepsReads() bool {
	return t.request.scope() == readgate.ScopeSession && !t.request.precedesReset()
}

// revealedBy returns what an unread_target tells of the shards that the commit writes. It tells nothing of a copy's source.
func (t *teller) revealedBy(o *event.Outcome) (news []event.Fact) {
	if o.Verdict != readgate.UnreadTarget || t.in.Policy == judge.RejectOnly {
		return nil
	}
	named := make(map[string]bool, len(o.Shards))
	for _, shard := range o.Shards {
		named[shard] = true
	}
	for i := range t.in.Writes { // even if the commit moves it
		delete(named, t.in.Writes[i].From)
	}
	for i := range t.in.Writes {
		if w := &t.in.Writes[i]; named[w.Shard] && !t.needsNoRead(w) {
			news = append(news, part.Existence(w.Shard, t.facts.SubjectOf(i).Head.Version))
		}
	}
	return news
}

// noteVersions has an unread_target keep the versions of its shards. They may have left the history by the time of a replay.
func (t *teller) noteVersions(ctx context.Context, o *event.Outcome) {
	if o.Verdict != readgate.UnreadTarget {
		return
	}
	places := make(map[string]*readgate.Position, len(o.Shards))
	o.Versions = make([]readgate.Position, len(o.Shards))
	for i, shard := range o.Shards {
		places[shard] = &o.Versions[i]
	}
	for i := range t.facts.Targets {
		if s := t.facts.SubjectOf(i); places[s.Name] != nil {
			*places[s.Name] = s.Head.Version
		}
	}
	if !t.request.view.Partial {
		return
	}
	t.request.beforeWaiting()
	_ = parallel.Each(o.Shards, func(shard string) error { // rejectUnproved names absent shards too
		if version := places[shard]; !t.existed(ctx, readgate.ShardID(shard), *version) {
			*version = 0
		}
		return nil
	})
}

// existed reports whether a version of a shard may have had content.
func (t *teller) existed(ctx context.Context, shard readgate.ID, version readgate.Position) bool {
	if version == 0 {
		return false
	}
	change, err := t.g.changeAt(ctx, shard, version)
	return err != nil || !change.Deleted
}

// revealUnread records what an unread_target tells, which is how its shards stood at its position. It returns
// those that did not exist, of which the answer must tell nothing. Only rejectUnproved names such shards.
func (t *teller) revealUnread(ctx context.Context, o *event.Outcome, at readgate.Position, replayed bool) (absent []string, err error) {
	news := t.revealedBy(o)
	if len(news) == 0 {
		return nil, nil
	}
	//sim:plant replay-names-no-version true
	if len(o.Versions) != len(o.Shards) {
		return t.revealUnversioned(ctx, news, at, replayed)
	}
	versions := make(map[string]readgate.Position, len(o.Shards))
	for i, version := range o.Versions {
		versions[o.Shards[i]] = version
	}
	existing := news[:0]
	for _, f := range news {
		if f.Version = versions[f.Subject.Name]; f.Version == 0 {
			absent = append(absent, f.Subject.Name)
		} else {
			existing = append(existing, f)
		}
	}
	return absent, t.reveal(ctx, existing, at)
}

// revealUnversioned is revealUnread for an outcome of version 8, whose versions have to be looked up.
func (t *teller) revealUnversioned(ctx context.Context, news []event.Fact, at readgate.Position, replayed bool) (absent []string, err error) {
	if !replayed && !t.request.view.Partial {
		return nil, t.reveal(ctx, news, at)
	}
	shards := make([]*namedShard, len(news))
	for i := range news {
		shards[i] = &namedShard{Fact: news[i], asOf: at}
	}
	if parallel.Each(shards, func(s *namedShard) error { return t.lookUp(ctx, s, replayed) }) != nil {
		return nil, errUnavailable
	}
	var later []event.Fact
	news = news[:0]
	for _, s := range shards {
		switch {
		case s.absent:
			absent = append(absent, s.Subject.Name)
		case s.asOf == at:
			news = append(news, s.Fact)
		default:
			later = append(later, s.Fact)
		}
	}
	if err := t.reveal(ctx, news, at); err != nil {
		return nil, err
	}
	return absent, t.revealAsOf(ctx, later, t.request.view.At, at)
}

// A namedShard is one of an unread_target.
type namedShard struct {
	event.Fact
	asOf   readgate.Position // at which the fact's version was current
	absent bool
}

// lookUp finds out whether a shard existed, and for a replay at which version. If that is not kept and the shard exists
// now, the replay is taken to tell of its present version. Failing that the position stands for the version, and is just as stale.
func (t *teller) lookUp(ctx context.Context, s *namedShard, replayed bool) error {
	shard := readgate.ShardID(s.Subject.Name)
	if replayed {
		head, err := t.g.Partitions.HeadOf(ctx, shard, stranger, max(s.asOf, t.request.view.At))
		if err != nil {
			return err
		}
		if head.Version <= s.asOf {
			s.Version = head.Version
		} else if then, err := t.g.changeAt(ctx, shard, s.asOf); err == nil {
			s.Version, s.absent = then.Version, then.Deleted
			return nil
		} else if now, err := t.g.changeAt(ctx, shard, t.request.view.At); err == nil && !now.Deleted {
			s.Version, s.asOf = now.Version, t.request.view.At // the same for all shards, so that one round records them
			return nil
		} else {
			s.Version = s.asOf
			return nil
		}
	}
	s.absent = !t.existed(ctx, shard, s.Version)
	return nil
}

// versionAt returns the version that a shard had at a position. If that is no longer kept it returns the position, which is just as stale.
func (t *teller) versionAt(ctx context.Context, shard readgate.ID, at readgate.Position) (readgate.Position, error) {
	head, err := t.g.Partitions.HeadOf(ctx, shard, stranger, at)
	if err != nil {
		return 0, err
	} else if head.Version <= at {
		return head.Version, nil
	}
	if change, err := t.g.changeAt(ctx, shard, at); err == nil {
		return change.Version, nil
	}
	return at, nil
}

// reveal records that the session is about to be told of some versions, which were current at a position.
// It fails with a 503, whose retry comes here again.
func (t *teller) reveal(ctx context.Context, news []event.Fact, asOf readgate.Position) error {
	return t.revealAsOf(ctx, news, asOf, asOf)
}

// revealAsOf is reveal for an answer that may have been decided before the versions were current.
func (t *teller) revealAsOf(ctx context.Context, news []event.Fact, asOf, decided readgate.Position) error {
	//sim:plant unrecorded-refusal true
	if len(news) == 0 {
		return nil
	}
	if parallel.Each(news, func(f event.Fact) error { return t.confirm(ctx, f, asOf) }) != nil {
		return errUnavailable
	}
	if t.in.Take == nil && news[0].Subject.Question == readgate.Exists.Of("") {
		t.request.addOccasions(news, decided)
	}
	record := func(facts []event.Fact, implied bool) error {
		if len(facts) == 0 {
			return nil
		} else if t.in.Take != nil {
			return t.revealOfTake(ctx, facts, asOf, implied)
		}
		return t.recordRefusal(ctx, &event.Glimpse{Shown: facts, AsOf: asOf, Refusal: true, Implied: implied})
	}
	news, implied := t.splitImplied(news)
	if err := record(news, false); err != nil {
		return err
	}
	return record(implied, true)
}

// splitImplied takes out the facts for which reads in the commit's view can stand. They become reads only if a reset that is in flight ends those.
func (t *teller) splitImplied(facts []event.Fact) (news, implied []event.Fact) {
	if !t.keepsReads() {
		return facts, nil
	}
	writes := make(map[string]int, len(t.in.Writes))
	for i := range t.in.Writes {
		writes[t.in.Writes[i].Shard] = i
	}
	isImplied := func(f *event.Fact) bool {
		i, written := writes[f.Subject.Name]
		if !written {
			return false
		}
		// A read of the whole from no later than the fact is stale whenever that would be.
		s := t.facts.SubjectOf(i)
		return s.Counted() && s.Version <= f.Version || i < len(t.permits) && slices.Contains(t.permits[i].Within, f.Subject.Question)
	}
	for _, f := range facts {
		if isImplied(&f) {
			implied = append(implied, f)
		} else {
			news = append(news, f)
		}
	}
	return news, implied
}

// revealMismatches records the versions that a stale_read shows for writes that named wrong ones. None need still be current at
// the rejection's position, since the sequencer does not check a stale_read twice. So each is recorded as of a position of its own.
func (t *teller) revealMismatches(ctx context.Context, o *event.Outcome) error {
	told := judge.ToldVersions(t.in, o)
	if told == nil {
		return nil
	}
	return parallel.Each(told, func(told judge.ToldVersion) (err error) {
		s := t.facts.SubjectOf(told.Write)
		version, asOf := s.Head.Version, s.Head.AsOf
		if readgate.Position(t.g.shown(version)) != told.Shown { // it is a replay
			asOf = told.Shown
			if version, err = t.versionAt(ctx, s.ID, asOf); err != nil {
				return errUnavailable
			}
		}
		return t.reveal(ctx, []event.Fact{{Subject: s.Subject, Version: version}}, asOf)
	})
}

// confirm fails unless a replica shows that a shard has a fact's version, or has been written after a position.
// A later commit looks only for writes after that position, and builds on the version, so a false fact would erase a write.
func (t *teller) confirm(ctx context.Context, f event.Fact, asOf readgate.Position) error {
	if f.Subject.Listing {
		return nil
	}
	head, err := t.g.Partitions.HeadOf(ctx, readgate.ShardID(f.Subject.Name), stranger, asOf)
	if err == nil && head.Version <= asOf && head.Version != f.Version {
		return errUnavailable
	}
	return err
}

func (t *teller) recordRefusal(ctx context.Context, refusal *event.Glimpse) error {
	// The operation claims nothing. As a commit's, it tells the sequencer that a fetch now has something to replace.
	claims := &sequencer.Commit{Began: t.g.Directory.Stamp().Time, Session: sequencer.Check{Subject: t.request.session}, Fenced: true, Key: sequencer.Check{AsOf: math.MaxInt64}}
	rand.Read(claims.Key.Subject[:])
	refusal.FirstHand, refusal.Version = !t.request.hasOutcome(), glimpseVersion(t.g)
	glimpse := event.New(event.KindGlimpse, t.request.session, refusal)
	answer, err := t.g.Sequencer.Submit(ctx, &sequencer.Op{Commit: claims, Events: []event.Event{glimpse}}, nil)
	if err != nil || answer.Status != sequencer.Placed {
		return errUnavailable
	}
	return nil
}
