package maker

// This file finds the texts that package merge compares, and what a session is to keep of a declared shard.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/merge"
	"readgate/internal/replica"
	"readgate/internal/storage/delta"
)

const (
	// maxComparedBytes bounds the texts of one commit. A read that would need more is stale.
	maxComparedBytes = 64 << 20
	// A commit that compares more shards than a convoy or a ticket can hold has to win a race on all at once, and holds up their writers meanwhile.
	// After maxWideRounds such tries those shards are judged by their versions.
	maxHeldShards, maxWideRounds = 16, 4
	// workPerComparedByte is the cost of a text, in the admission's units of work.
	workPerComparedByte = 2
)

const (
	errGone     merge.Refusal = "the text that you read is no longer kept; fetch the document again"
	errTwoBases merge.Refusal = "your last read of it may not have reached you; fetch the document again, and write from that"
)

const errTooBusy merge.Refusal = "you have read too many documents that keep changing; use a session that reads fewer"

// A comparer is a maker's work on declared shards.
type comparer struct {
	*Maker
	// claims are those that hold, and heads the texts that they hold on, by the indexes of their subjects.
	claims map[int]*merge.Claim
	heads  map[int]*merge.Text
	bytes  int
	// wideRounds counts the comparisons of over maxHeldShards.
	wideRounds int
}

// compare meets judge.NeedComparisons.
func (c *comparer) compare(ctx context.Context, subjects []int) error {
	c.claims, c.heads, c.bytes = map[int]*merge.Claim{}, map[int]*merge.Text{}, 0
	isWide := len(subjects) > maxHeldShards
	if isWide {
		c.wideRounds++
	}
	for _, i := range subjects {
		var err error
		if s := &c.Facts.Subjects[i]; s.Moved() && isWide && c.wideRounds > maxWideRounds {
			err = errTooBusy
		} else if s.Moved() {
			s.Holds = true
			err = c.compareOne(ctx, i, c.Facts.WriteOf(i))
		} else {
			err = c.checkOrigin(ctx, s, &c.writes[c.Facts.WriteOf(i)])
		}
		if err != nil && !c.refuse(i, err) {
			return err
		}
	}
	return nil
}

// refuse makes a subject's reads stale if an error is a merge.Refusal, and reports whether it is.
func (c *comparer) refuse(subject int, err error) bool {
	refusal, is := errors.AsType[merge.Refusal](err)
	if s, write := &c.Facts.Subjects[subject], c.Facts.WriteOf(subject); is {
		if s.Holds = false; write >= 0 {
			s.NotMerged, s.Refused = string(refusal), xxh3.Hash(c.writes[write].asked.Content)
		}
	}
	return is
}

// claimOf returns that of a subject whose reads hold, or nil.
func (c *comparer) claimOf(subject int) *merge.Claim {
	if c.claims == nil || !c.Facts.Subjects[subject].Holds {
		return nil
	}
	return c.claims[subject]
}

func (c *comparer) compareOne(ctx context.Context, subject, write int) error {
	s := &c.Facts.Subjects[subject]
	d := c.node.Merges.DeclarationOf(c.Facts.Rules, s.Name)
	head, err := c.text(ctx, d, s.ID, event.Text{Version: s.Head.Version})
	if errors.Is(err, errGone) {
		return c.Overtake(ctx, subject)
	} else if err != nil {
		return err
	} else if head == nil {
		return merge.ErrMoved
	}
	claim, err := c.claimOn(ctx, head, s, write)
	if keepWarnings(s, claim); err == nil {
		c.claims[subject], c.heads[subject] = claim, head
	}
	return err
}

// claimOn is the one test of whether the reads of a declared shard hold at its head, for a commit with some write of it or with -1.
// It fails with a merge.Refusal if they do not. It also returns the claim then, if it has come as far as that.
func (c *comparer) claimOn(ctx context.Context, head *merge.Text, s *judge.Subject, write int) (*merge.Claim, error) {
	claim, err := c.recall(ctx, head.Declaration, s)
	var earlier []*merge.Text
	if err == nil && write >= 0 {
		earlier, err = c.addPut(ctx, claim, s, &c.writes[write])
	}
	if err != nil {
		return nil, err
	}
	if pure.Do(func() {
		if err = checkBase(claim, s, earlier); err == nil {
			err = claim.Holds(head)
		}
	}) != nil {
		return nil, merge.ErrMoved
	}
	return claim, err
}

// checkBase fails with a merge.Refusal if a claim's PUT may have been made from another text than its base: from that of
// any read which has shown some text, or from one that the session had earlier. A later change may have undone the news of another.
func checkBase(claim *merge.Claim, s *judge.Subject, earlier []*merge.Text) error {
	shown := merge.Claim{Sent: claim.Sent, Base: claim.Base}
	for i, text := range claim.Reads { // each read has one, since each has a holding
		if !s.Reads[i].Holding.Bare {
			shown.Reads = append(shown.Reads, text)
		}
	}
	err := shown.Check()
	for _, text := range earlier {
		err = cmp.Or(err, (&merge.Claim{Sent: claim.Sent, Base: claim.Base, Before: text}).Check())
	}
	return err
}

// recall returns a claim that has the texts of a subject's reads, and what its session has written.
func (c *comparer) recall(ctx context.Context, d *merge.Declaration, s *judge.Subject) (*merge.Claim, error) {
	own, wrote, err := c.recallOwn(ctx, d, s)
	if err != nil {
		return nil, err
	}
	claim, base := &merge.Claim{Own: own, ByLine: merge.SaysLines(s.Name)}, s.MergeBase()
	for i := range s.Reads {
		r := &s.Reads[i]
		if r.Holding == nil {
			continue
		}
		text, err := c.text(ctx, d, s.ID, r.Holding.Text)
		if err != nil {
			return nil, err
		} else if text == nil && s.Moved() {
			return nil, merge.ErrMoved
		} else if r == base {
			claim.Base = text
		}
		if claim.Reads = append(claim.Reads, text); r.Version > wrote {
			if err := pure.Do(func() { claim.Own.Fetched(text) }); err != nil {
				return nil, err
			}
		}
	}
	return claim, nil
}

// addPut gives a claim its write, and returns the texts that the session had before the write's base.
func (c *comparer) addPut(ctx context.Context, claim *merge.Claim, s *judge.Subject, w *write) (texts []*merge.Text, _ error) {
	d := claim.Base.Declaration
	claim.ByLine = claim.ByLine || merge.SaysLines(w.asked.ContentType)
	if c.Facts.Version >= 10 && mayHaveLaterText(s) { // before that, a HEAD would count as one
		return nil, errTwoBases
	} else if err := w.parse(d, claim.Base); err != nil {
		return nil, err
	} else if claim.Sent = w.sent.text; d.Kind == merge.Log { // a PUT from an earlier text would lack lines
		return nil, nil
	}
	for _, earlier := range s.MergeBase().Holding.Earlier {
		if w.followsRefusal(d, earlier) {
			break
		}
		text, err := c.text(ctx, d, s.ID, earlier)
		if err != nil {
			return nil, err
		}
		texts = append(texts, text)
	}
	sent, err := c.forgottenSentText(ctx, s, claim.Base)
	return append(texts, sent), err
}

// mayHaveLaterText reports whether a session has been sent a later text than its base, which is not known to have reached it before the commit left.
// Its PUT may then have been made from either.
func mayHaveLaterText(s *judge.Subject) bool {
	base := s.MergeBase()
	return slices.ContainsFunc(s.Reads, func(r session.Counted) bool {
		return !r.Fetched && !r.Holding.Bare && r.Version > base.Version && r.AsOf >= base.Holding.Wrote
	})
}

// followsRefusal reports whether a Put is that of an agent which was told to fetch a busy number again, after a PUT from some earlier text.
// Such an agent can change nothing else than that number. It must get through, unless it repeats its PUT.
func (w *write) followsRefusal(d *merge.Declaration, earlier event.Text) bool {
	return d.Kind == merge.Numbers && earlier.Refused != 0 && earlier.Refused != xxh3.Hash(w.asked.Content)
}

// A sent is the text of a Put, without the marks of offers. It shares no memory with the request, since a convoy may keep it.
type sent struct {
	text *merge.Text
	// imitation is set if a mark was not that of its entry.
	imitation error
}

// parse gives a Put its sent text. base may be nil.
func (w *write) parse(d *merge.Declaration, base *merge.Text) error {
	if w.sent.text != nil && w.sent.text.Declaration == d && w.sent.imitation == nil {
		return nil
	}
	return pure.Do(func() {
		w.sent.text, w.sent.imitation = d.Parse(bytes.Clone(w.asked.Content)).Following(base).Unmarked(base)
	})
}

// text returns one that a session has had, or nil if the shard did not exist.
func (c *comparer) text(ctx context.Context, d *merge.Declaration, shard readgate.ID, name event.Text) (*merge.Text, error) {
	text := c.node.Merges.Find(d, shard, name.Version)
	if text == nil {
		c.BeforeAsking()
		doc, err := c.node.Cache.Version(ctx, shard, name.Version, content.AnySize)
		defer doc.Release()
		if errors.Is(err, replica.ErrGone) {
			return nil, errGone
		} else if err != nil || !doc.Exists {
			return nil, err
		}
		text = c.node.Merges.Keep(d, shard, name.Version, d.Parse(bytes.Clone(doc.Content)))
	}
	if c.bytes += text.Weight(); c.bytes > maxComparedBytes {
		return nil, merge.ErrMoved
	}
	if c.bill.compared = max(c.bill.compared, c.bytes*workPerComparedByte); c.bill.compared > QuickCheck*workPerComparedByte {
		c.BeforeWaiting()
	}
	if err := c.pay(ctx); err != nil || name.Edits == "" {
		return text, err
	}
	patch, err := delta.Parse([]byte(name.Edits))
	if err != nil {
		return nil, errGone
	}
	edited := make([]byte, patch.Size)
	if delta.Apply(edited, text.Content(), []byte(name.Edits)) != nil {
		return nil, errGone
	}
	return d.Parse(edited).Following(text), nil
}

// findHoldings meets judge.NeedHoldings.
func (c *comparer) findHoldings(ctx context.Context, writes []int) (err error) {
	for i := range c.writes {
		c.Facts.Targets[i].Left = nil
	}
	c.bytes = 0
	for _, i := range writes {
		w := &c.writes[i]
		s, left := c.subject(w), &event.Declared{Shard: w.Shard}
		if d := c.node.Merges.DeclarationOf(c.Facts.Rules, w.Shard); s.Holds {
			err = c.leaveMerged(ctx, left, s, c.claims[c.Facts.Targets[i].Subject])
		} else if d.HasOwners() {
			left.Own, err = c.ownAfter(ctx, d, w)
		}
		if _, refused := errors.AsType[merge.Refusal](err); refused {
			left.Own, left.Void = merge.Lost(), left.Merged
		} else if err != nil {
			return err
		}
		c.Facts.Targets[i].Left = left
	}
	return nil
}

// leaveMerged has the session keep the text that it has sent, as a delta from the version that it last fetched or wrote.
func (c *comparer) leaveMerged(ctx context.Context, left *event.Declared, s *judge.Subject, claim *merge.Claim) error {
	base := s.MergeBase()
	left.Merged, left.Version, left.AsOf, left.Server = true, base.Version, base.AsOf, base.Server
	root, err := c.text(ctx, claim.Base.Declaration, s.ID, event.Text{Version: base.Version})
	if err != nil {
		return err
	}
	return pure.Do(func() {
		edits, fits := delta.Make(root.Content(), claim.Sent.Content(), MaxDeltaBytes)
		if !fits { // the same entries in the version's own layout may
			if relaid, err := merge.Relay(root, claim.Sent); err == nil {
				edits, fits = delta.Make(root.Content(), relaid.Content(), MaxDeltaBytes)
			}
		}
		if left.Edits, left.Void = string(edits), !fits; root.HasOwners() {
			left.Own = claim.Own.Wrote(claim.Base, claim.Sent)
		}
	})
}

// ownAfter returns what the session has written, once it has made a write that is no merge.
func (c *comparer) ownAfter(ctx context.Context, d *merge.Declaration, w *write) (own string, err error) {
	s := c.subject(w)
	if s.Rides { // it is observed, and was made from some other text than it replaces
		return "", merge.ErrMoved
	}
	claim, err := c.recall(ctx, d, s)
	if err != nil {
		return "", err
	}
	base, err := c.text(ctx, d, s.ID, event.Text{Version: w.base.Version})
	if err != nil {
		return "", err
	}
	err = pure.Do(func() { own = claim.Own.Wrote(base, d.Parse(w.made.Content).Following(base)) })
	return own, err
}
