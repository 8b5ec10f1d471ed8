// Package take chooses the writes of a take from a folder: the delete of one shard, and its creation under a new name.
//
// It decides nothing. judge.Decide judges those two like any other writes and the sequencer checks them, so of the takes that
// choose one shard only one is placed, and the rest choose again. Any shard will do, so only the verdict that there is none rests
// on the whole folder. The commit itself shows nothing: its answer is an ordinary fetch that follows it, and so is a replay's.
package take

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// A take first tries the folder's first names in order. Once it has lost a race, it draws from many.
const (
	firstCandidates = 16
	laterCandidates = 512
)

// A Caller is the request for which a Chooser works.
type Caller interface {
	// BeforeWaiting is called before anything that may take long.
	BeforeWaiting()
	// PayForListings returns when the take may make so many listings of its own at a time.
	PayForListings(ctx context.Context, n int) error
	// Adopt gives the intent some writes, or none. It gathers the subjects afresh, and knows each as of a position.
	Adopt(ctx context.Context, writes []readgate.Write, asOf readgate.Position) error
}

// A Chooser is one take's search for a shard. Set its exported fields before its first use, and call EndTry at its end.
type Chooser struct {
	Folders *Folders
	Caller  Caller
	Intent  *judge.Intent
	Facts   *judge.Facts

	// candidates are the names still to try, of a page that was listed at a position.
	candidates []string
	listed     readgate.Position
	// next is the name that the next page follows, or empty if there is none.
	next string
	// lost is set once a candidate has gone to another commit. blocked is the new name of a candidate
	// of this listing, if that name was not free.
	lost    bool
	blocked string
	// reached is how far the order is known to have come.
	reached readgate.Position
	turn    *waiter // while its queue may be waiting for it; see queue.go
	passing passing
}

// Needs are those that Meet meets.
const Needs = judge.NeedChoice | judge.NeedAnotherChoice

// Meet has the caller adopt the take's next choice. If there is none, it puts the grounds for that in the facts.
func (c *Chooser) Meet(ctx context.Context, j *judge.Judgement) error {
	f := c.Facts
	switch {
	case j.Need == judge.NeedChoice:
	case j.Refusal != nil:
		if err := c.passOver(ctx, j.Refusal); err != nil || f.Untaken != nil {
			return err
		}
	default: // its shard has gone, or its new name is in use
		//sim:probe take chose again
		if !c.lost {
			c.lost, c.candidates = true, nil
		}
		c.NoteAnswer(max(f.Targets[0].Base.Version, f.Targets[1].Base.Version))
	}
	c.Caller.BeforeWaiting()
	if c.passing.count == 0 {
		c.passing.began = time.Now()
	}
	name, err := c.search(ctx)
	if err != nil {
		return err
	} else if name != "" {
		return c.Caller.Adopt(ctx, []readgate.Write{{Shard: name, Kind: readgate.Delete}, {Shard: c.newName(name), From: name}}, c.listed)
	} else if err := c.Caller.Adopt(ctx, nil, c.listed); err != nil {
		return err
	}
	f.Met |= judge.NeedChoice
	return c.showWhyNone(ctx)
}

// NoteAnswer notes the position of one of the sequencer's answers, so that the next listing is no older.
func (c *Chooser) NoteAnswer(at readgate.Position) { c.reached = max(c.reached, at) }

// Began returns when the take began to try the shards that it is passing over. One count of a folder since then serves for all of them.
func (c *Chooser) Began() time.Time { return c.passing.began }

// showWhyNone has the commit rest on all that its search has looked at. If that found shards and can move none, the take is
// refused. That tells as much of its folder as nothing_to_take does, and names one shard.
func (c *Chooser) showWhyNone(ctx context.Context) error {
	f, take := c.Facts, c.Intent.Take
	f.Subjects = append(f.Subjects, c.passing.listed...)
	if c.restOn(take.From); c.blocked != "" {
		c.restOn(take.To)
	}
	told := []event.Fact{{Subject: readgate.Subject{Name: take.From, Listing: true}, Version: c.listed}}
	switch {
	case c.passing.listed != nil:
		first := &c.passing.listed[0]
		f.Untaken, f.UntakenReveals = c.passing.byName[first.Name].refusal, append(told, event.Fact{Subject: first.Subject, Version: first.Head.Version})
	case c.blocked != "":
		f.UntakenReveals, f.Untaken = told, &readgate.Refusal{Code: readgate.NameInUse, Detail: fmt.Sprintf(
			`Nothing was taken, because each new name, such as %q, exists already or is too long: finish and delete that shard, or give another folder as "to".`, c.blocked)}
		if !readgate.ValidShard(c.blocked) {
			return nil
		}
		blocked, err := c.lookUp(ctx, c.blocked)
		f.Subjects, f.UntakenReveals = append(f.Subjects, blocked), append(told, part.Existence(c.blocked, blocked.Head.Version))
		return err
	}
	return nil
}

// restOn has the sequencer check that nobody has changed a folder's names since the take listed them.
func (c *Chooser) restOn(prefix string) {
	s := readgate.Subject{Name: prefix, Listing: true}
	//sim:plant unchecked-emptiness skip
	c.Facts.Subjects = append(c.Facts.Subjects, judge.Subject{Read: readgate.Read{Subject: s}, ID: s.ID(), Head: judge.Head{AsOf: c.listed}, Known: true})
}

// lookUp returns a shard as of the take's listing or later.
func (c *Chooser) lookUp(ctx context.Context, name string) (judge.Subject, error) {
	shard := readgate.Subject{Name: name}
	head, err := c.Folders.Partitions.Head(ctx, shard, replica.Stranger, c.listed)
	if err != nil {
		return judge.Subject{}, err
	}
	return judge.Subject{Read: readgate.Read{Subject: shard}, ID: shard.ID(), Head: judge.Head(*head), Known: true}, nil
}

func (c *Chooser) newName(name string) string {
	return c.Intent.Take.To + name[len(c.Intent.Take.From):]
}

// search returns a shard that can be taken, or "" if a whole listing that it has just made has none.
func (c *Chooser) search(ctx context.Context) (string, error) {
	for fresh := false; ; {
		if name, err := c.nextCandidate(ctx); name != "" || err != nil {
			return name, err
		}
		if fresh && c.next == "" {
			c.EndTry()
			return "", nil
		} else if !fresh {
			again := c.listed != 0
			c.listed, c.next, c.blocked, c.passing.listed = max(c.reached, c.Folders.Directory.Stamp().Position), "", "", nil
			if shared, err := c.shareListing(ctx, again); err != nil {
				return "", err
			} else if fresh = shared; fresh {
				continue
			}
		}
		err := c.listCandidates(ctx)
		if fresh = err == nil; errors.Is(err, replica.ErrGone) {
			wait.For(ctx, time.Millisecond)
			err = ctx.Err()
		}
		if err != nil {
			return "", err
		}
	}
}

// nextCandidate returns the next name of the present page that is worth a try, or "".
func (c *Chooser) nextCandidate(ctx context.Context) (string, error) {
	for len(c.candidates) > 0 && ctx.Err() == nil { // a local replica would answer all the same
		name := c.candidates[0]
		c.candidates = c.candidates[1:]
		if passed, err := c.wasPassedOver(ctx, name); err != nil {
			return "", err
		} else if passed {
			continue
		}
		if free, err := c.isFree(ctx, c.newName(name)); free || err != nil {
			return name, err
		}
		c.blocked = c.newName(name)
	}
	return "", ctx.Err()
}

func (c *Chooser) listCandidates(ctx context.Context) error {
	if err := c.Caller.PayForListings(ctx, 1); err != nil {
		return err
	}
	limit := firstCandidates
	if c.lost || c.next != "" {
		limit = laterCandidates
	}
	names, more, err := c.Folders.Partitions.Names(ctx, c.Intent.Take.From, c.next, limit, c.listed)
	c.setCandidates(names, more)
	return err
}

func (c *Chooser) setCandidates(names []string, more bool) {
	if c.candidates, c.next = slices.Clone(names), ""; more {
		c.next = names[len(names)-1]
	}
	if c.lost {
		rand.Shuffle(len(names), func(i, j int) { c.candidates[i], c.candidates[j] = c.candidates[j], c.candidates[i] })
	}
}

// isFree reports whether a shard could be created under a name.
func (c *Chooser) isFree(ctx context.Context, name string) (bool, error) {
	if !readgate.ValidShard(name) {
		return false, nil
	}
	s, err := c.lookUp(ctx, name)
	if err != nil || s.Head.Version == 0 {
		return err == nil, err
	}
	doc, err := c.Folders.Cache.Version(ctx, s.ID, s.Head.Version, content.NoContent)
	if doc.Release(); errors.Is(err, replica.ErrGone) {
		return true, nil // the judge looks again
	}
	return err == nil && !doc.Exists, err
}
