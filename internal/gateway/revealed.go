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
	"errors"
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/part"
)

// blame notes that a refusal is of this write alone, and returns it. Any other is taken to tell of all the commit's shards.
func (t *target) blame(refusal *readgate.Refusal) *readgate.Refusal {
	t.blamed = refusal
	return refusal
}

// refuseWrites returns the judgement of a commit whose writes do not fit their shards.
func (c *commit) refuseWrites(refusal *readgate.Refusal) *judgement {
	j, targets := &judgement{refusal: refusal, unfit: true}, c.targets
	if i := slices.IndexFunc(targets, func(t *target) bool { return t.blamed == refusal }); i >= 0 && c.Take == nil {
		targets = targets[i : i+1]
	}
	for _, t := range targets {
		switch {
		case !t.base.Exists && !t.changesBase() && t.Condition == nil: // only what it brings itself can be wrong
		case t.within != nil && errors.Is(t.made.Mismatch, refusal): // which rests on nothing but the parts that were read
			j.reveals = c.appendParts(j.reveals, t)
		default:
			j.reveals = c.appendNews(j.reveals, t)
		}
	}
	return j
}

// appendNews adds the version of a write's shard.
func (c *commit) appendNews(news []event.Fact, t *target) []event.Fact {
	if c.Forced {
		return news
	}
	told := event.Fact{Subject: t.subject.Subject, Version: t.subject.head.Version}
	if lines := t.made.Line; lines != nil && t.made.Mismatch != nil && t.base.Version == told.Version {
		told.Subject, told.Answer = lines.Subject, lines.Answer
	}
	return append(news, told)
}

// keepsReads reports whether the reads in the commit's view can stand for what its answer tells. They cannot in
// scope commit, where a parallel accept retires them and no later read, nor if a reset may have ended them.
func (c *commit) keepsReads() bool { return c.scope() == readgate.ScopeSession && !c.precedesReset() }

// appendParts adds the parts to which an edit was held.
func (c *commit) appendParts(news []event.Fact, t *target) []event.Fact {
	for _, p := range t.subject.checkedParts() {
		if subject := p.reads[0].Subject; slices.Contains(t.within, subject.Question) {
			news = append(news, event.Fact{Subject: subject, Version: t.subject.parts.version, Answer: p.answer})
		}
	}
	return news
}

// countsBy reports whether a read of the whole counts, whose version is from no later than a position. It is stale whenever one from there would be.
func (s *subject) countsBy(at readgate.Position) bool { return s.counted && s.Version <= at }

// revealedBy returns what an unread_target tells of the shards that the commit writes. It tells nothing of a copy's source.
func (c *commit) revealedBy(o *event.Outcome) (news []event.Fact) {
	if o.Verdict != readgate.UnreadTarget || c.onlyRejects {
		return nil
	}
	named := make(map[string]bool, len(o.Shards))
	for _, shard := range o.Shards {
		named[shard] = true
	}
	for _, s := range c.sources { // even if the commit moves it
		delete(named, s.Shard)
	}
	for _, t := range c.targets {
		if named[t.Shard] && !c.needsNoRead(t) {
			news = append(news, existence(t.Shard, t.subject.head.Version))
		}
	}
	return news
}

var existence = part.Existence

// noteVersions has an unread_target keep the versions of its shards. They may have left the history by the time of a replay.
func (c *commit) noteVersions(ctx context.Context, o *event.Outcome) {
	if o.Verdict != readgate.UnreadTarget || c.Directory.Version() < 9 {
		return
	}
	places := make(map[string]*readgate.Position, len(o.Shards))
	o.Versions = make([]readgate.Position, len(o.Shards))
	for i, shard := range o.Shards {
		places[shard] = &o.Versions[i]
	}
	for _, t := range c.targets {
		if version := places[t.Shard]; version != nil {
			*version = t.subject.head.Version
		}
	}
	if !c.view.Partial {
		return
	}
	c.beforeWaiting()
	_ = forEach(o.Shards, func(shard string) error { // rejectUnproved names absent shards too
		if version := places[shard]; !c.existed(ctx, readgate.ShardID(shard), *version) {
			*version = 0
		}
		return nil
	})
}

// existed reports whether a version of a shard may have had content.
func (c *commit) existed(ctx context.Context, shard readgate.ID, version readgate.Position) bool {
	if version == 0 {
		return false
	}
	change, err := c.changeAt(ctx, shard, version)
	return err != nil || !change.Deleted
}

// revealUnread records what an unread_target tells, which is how its shards stood at its position. It returns
// those that did not exist, of which the answer must tell nothing. Only rejectUnproved names such shards.
func (c *commit) revealUnread(ctx context.Context, o *event.Outcome, at readgate.Position, replayed bool) (absent []string, err error) {
	news := c.revealedBy(o)
	if len(news) == 0 {
		return nil, nil
	}
	//sim:plant replay-names-no-version true
	if len(o.Versions) != len(o.Shards) {
		return c.revealUnversioned(ctx, news, at, replayed)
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
	return absent, c.reveal(ctx, existing, at)
}

// revealUnversioned is revealUnread for an outcome of version 8, whose versions have to be looked up.
func (c *commit) revealUnversioned(ctx context.Context, news []event.Fact, at readgate.Position, replayed bool) (absent []string, err error) {
	if !replayed && !c.view.Partial {
		return nil, c.reveal(ctx, news, at)
	}
	shards := make([]*namedShard, len(news))
	for i := range news {
		shards[i] = &namedShard{Fact: news[i], asOf: at}
	}
	if forEach(shards, func(s *namedShard) error { return c.lookUp(ctx, s, replayed) }) != nil {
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
	if err := c.reveal(ctx, news, at); err != nil {
		return nil, err
	}
	return absent, c.revealAsOf(ctx, later, c.view.At, at)
}

// A namedShard is one of an unread_target.
type namedShard struct {
	event.Fact
	asOf   readgate.Position // at which the fact's version was current
	absent bool
}

// lookUp finds out whether a shard existed, and for a replay at which version. If that is not kept and the shard exists
// now, the replay is taken to tell of its present version. Failing that the position stands for the version, and is just as stale.
func (c *commit) lookUp(ctx context.Context, s *namedShard, replayed bool) error {
	shard := readgate.ShardID(s.Subject.Name)
	if replayed {
		head, err := c.Partitions.HeadOf(ctx, shard, stranger, max(s.asOf, c.view.At))
		if err != nil {
			return err
		}
		if head.Version <= s.asOf {
			s.Version = head.Version
		} else if then, err := c.changeAt(ctx, shard, s.asOf); err == nil {
			s.Version, s.absent = then.Version, then.Deleted
			return nil
		} else if now, err := c.changeAt(ctx, shard, c.view.At); err == nil && !now.Deleted {
			s.Version, s.asOf = now.Version, c.view.At // the same for all shards, so that one round records them
			return nil
		} else {
			s.Version = s.asOf
			return nil
		}
	}
	s.absent = !c.existed(ctx, shard, s.Version)
	return nil
}

// versionAt returns the version that a shard had at a position. If that is no longer kept it returns the position, which is just as stale.
func (c *commit) versionAt(ctx context.Context, shard readgate.ID, at readgate.Position) (readgate.Position, error) {
	head, err := c.Partitions.HeadOf(ctx, shard, stranger, at)
	if err != nil {
		return 0, err
	} else if head.Version <= at {
		return head.Version, nil
	}
	if change, err := c.changeAt(ctx, shard, at); err == nil {
		return change.Version, nil
	}
	return at, nil
}

// reveal records that the session is about to be told of some versions, which were current at a position.
// It fails with a 503, whose retry comes here again.
func (c *commit) reveal(ctx context.Context, news []event.Fact, asOf readgate.Position) error {
	return c.revealAsOf(ctx, news, asOf, asOf)
}

// revealAsOf is reveal for an answer that may have been decided before the versions were current.
func (c *commit) revealAsOf(ctx context.Context, news []event.Fact, asOf, decided readgate.Position) error {
	//sim:plant unrecorded-refusal true
	if len(news) == 0 {
		return nil
	}
	if forEach(news, func(f event.Fact) error { return c.confirm(ctx, f, asOf) }) != nil {
		return errUnavailable
	}
	if c.Take == nil && news[0].Subject.Question == readgate.Exists.Of("") {
		c.addOccasions(news, decided)
	}
	record := func(facts []event.Fact, implied bool) error {
		if len(facts) == 0 {
			return nil
		} else if c.Take != nil {
			return c.revealOfTake(ctx, facts, asOf, implied)
		}
		return c.recordRefusal(ctx, &event.Glimpse{Shown: facts, AsOf: asOf, Refusal: true, Implied: implied})
	}
	news, implied := c.splitImplied(news)
	if err := record(news, false); err != nil {
		return err
	}
	return record(implied, true)
}

// splitImplied takes out the facts for which reads in the commit's view can stand. They become reads only if a reset that is in flight ends those.
func (c *commit) splitImplied(facts []event.Fact) (news, implied []event.Fact) {
	if !c.keepsReads() {
		return facts, nil
	}
	targets := make(map[string]*target, len(c.targets))
	for _, t := range c.targets {
		targets[t.Shard] = t
	}
	for _, f := range facts {
		if t := targets[f.Subject.Name]; t != nil && (t.subject.countsBy(f.Version) || slices.Contains(t.within, f.Subject.Question)) {
			implied = append(implied, f)
		} else {
			news = append(news, f)
		}
	}
	return news, implied
}

// confirm fails unless a replica shows that a shard has a fact's version, or has been written after a position.
// A later commit looks only for writes after that position, and builds on the version, so a false fact would erase a write.
func (c *commit) confirm(ctx context.Context, f event.Fact, asOf readgate.Position) error {
	if f.Subject.Listing {
		return nil
	}
	head, err := c.Partitions.HeadOf(ctx, readgate.ShardID(f.Subject.Name), stranger, asOf)
	if err == nil && head.Version <= asOf && head.Version != f.Version {
		return errUnavailable
	}
	return err
}

func (c *commit) recordRefusal(ctx context.Context, refusal *event.Glimpse) error {
	// The operation claims nothing. As a commit's, it tells the sequencer that a fetch now has something to replace.
	claims := &sequencer.Commit{Began: c.Directory.Stamp().Time, Session: sequencer.Check{Subject: c.session}, Fenced: true, Key: sequencer.Check{AsOf: math.MaxInt64}}
	rand.Read(claims.Key.Subject[:])
	refusal.FirstHand = c.firstHand()
	glimpse := event.New(event.KindGlimpse, c.session, refusal)
	answer, err := c.Sequencer.Submit(ctx, &sequencer.Op{Commit: claims, Events: []event.Event{glimpse}}, nil)
	if err != nil || answer.Status != sequencer.Placed {
		return errUnavailable
	}
	return nil
}

// isRefusals reports whether a read is a refusal's, of a shard, its existence or some of its lines.
func isRefusals(r *session.Counted) bool {
	if !r.Fact {
		return false
	}
	kind, _ := r.Question.Split()
	return r.Whole() || kind == readgate.Exists || kind == readgate.Lines && r.Answer != readgate.NoLineToTake
}

// setAsideRefusals takes out of the commit's view what refusals have told of the shards that it writes. An accept ends those reads.
// It also takes out those that came too late for a repeated request, which stay; see repeat.go.
func (w *witness) setAsideRefusals() {
	ofRefusal := func(r session.Counted) bool { return isRefusals(&r) }
	if w.occasions = nil; !slices.ContainsFunc(w.view.Reads, ofRefusal) {
		return
	} else if w.intent.Take != nil {
		w.setAsideNamed()
		w.beforeChoice = w.view.Reads
		return
	}
	written := make(map[string]bool, len(w.intent.Writes))
	for i := range w.intent.Writes {
		written[w.intent.Writes[i].Shard] = true
	}
	w.occasions = map[string]occasion{}
	w.view.Reads = slices.DeleteFunc(slices.Clone(w.view.Reads), func(r session.Counted) bool {
		if !ofRefusal(r) || !written[r.Name] {
			return false
		}
		w.repeated = slices.Compact(append(w.repeated, r.Subject))
		if earlier, ok := w.occasions[r.Name]; !ok || occasionOf(&r).told < earlier.told {
			w.occasions[r.Name] = occasionOf(&r)
		}
		return true
	})
	sent := w.firstSent()
	w.view.Reads = slices.DeleteFunc(w.view.Reads, func(r session.Counted) bool { return ofRefusal(r) && occasionOf(&r).told >= sent })
}
