package merge

import (
	"bytes"
	"fmt"
	"slices"

	"readgate/internal/gateway/merge/audit"
)

// A Claim is what one commit needs of a declared shard that has moved on: that its session's
// reads still hold, and that its PUT of the shard, if it has one, can be merged.
//
// A convoy tries it on one text after another, so it keeps all that does not depend on the current one.
type Claim struct {
	// Reads are the texts that count.
	Reads []*Text
	Own   Own

	// Sent is the PUT, or nil. Base, which is among the reads, is the latest text that the session has been sent or has written.
	// Before is the one that it had until a fetch showed it something new, or nil.
	Sent, Base, Before *Text
	// ByLine is set if the shard is JSON Lines. With only one line, that looks like an object whose members are the entries.
	ByLine bool

	change *Change // from Base to Sent
	script *script // the same, for a list
	relays bool    // see Relay
	// The result is remembered for one current text.
	current, result *Text
	err             error
}

// Declaration returns that of its texts.
func (c *Claim) Declaration() *Declaration { return c.Reads[0].Declaration }

// Check fails with a Refusal if the PUT may not have been made from Base.
func (c *Claim) Check() error {
	if c.Sent == nil {
		return nil
	}
	for _, other := range append(slices.Clip(c.Reads), c.Before) {
		if other == c.Base || other == nil {
			continue
		} else if anyTooLarge(other, c.Base, c.Sent) { // only their bytes can be compared
			if !bytes.Equal(other.content, c.Base.content) && !c.appends() {
				return errEarlierText
			}
		} else if !ShowsNews(other, c.Base) {
			continue
		} else if n := distance(c.Base, c.Sent); n == 0 || distance(other, c.Sent) <= n {
			return errEarlierText
		} else if other != c.Before && c.Base.Kind == Numbers && changesUnsettled(c.Base, c.Sent, other) {
			return errTwoValues
		}
	}
	return nil
}

// ShowsNews reports whether two texts differ in anything that can have a meaning. Either may be nil.
func ShowsNews(held, fetched *Text) bool {
	return held != nil && fetched != nil && distance(held, fetched) > 0
}

// appends reports whether the PUT only adds to the very bytes of a log that has no ids. Then no text need be parsed.
func (c *Claim) appends() bool {
	return c.Base.Kind == Log && c.Base.ID == nil && c.Sent.extends(c.Base)
}

func (c *Claim) changed() *Change {
	if c.change == nil {
		c.change = new(Between(c.Base, c.Sent))
	}
	return c.change
}

// Holds fails with a Refusal if the reads are stale at a current text. It is the quick part of On.
func (c *Claim) Holds(current *Text) error {
	held := c.Own.entries
	//sim:plant own-entries-are-forgotten insert held = nil
	switch {
	case c.Own.lost, c.Sent == nil && current.isList() && !c.Own.narrow:
		return ErrMoved
	case c.ByLine && current.Kind == List && current.parsed().isObject && slices.ContainsFunc(c.Reads, current.differs):
		return ErrMoved
	case c.Sent == nil || c.appends():
	case anyTooLarge(c.Sent, c.Base, current):
		return errTooLarge
	case !c.Sent.sameFormat(c.Base):
		return errFormat
	case c.change == nil && changes(c.Base, c.Sent) > maxChanged:
		return errTooMany
	default:
		held = slices.Concat(held, c.changed().Removed, c.changed().Added)
	}
	if slices.ContainsFunc(c.Reads, func(read *Text) bool { return moved(read, current, held) }) {
		return ErrMoved
	}
	return nil
}

// MayHold reports whether some commit could pass at a current text. That of a session which has only read a list would be a merge into it.
func (c *Claim) MayHold(current *Text) bool {
	lenient := Claim{Reads: c.Reads, Own: c.Own, ByLine: c.ByLine}
	lenient.Own.narrow = true
	return lenient.Holds(current) == nil
}

// On returns what the commit leaves in place of a current text: that text itself if it has no PUT. It fails with a Refusal.
func (c *Claim) On(current *Text) (*Text, error) {
	if current != c.current {
		c.result, c.err = current, c.Holds(current)
		if c.err == nil && c.Sent != nil {
			c.result, c.err = c.merge(current)
		}
		c.current = current
	}
	return c.result, c.err
}

func (c *Claim) merge(current *Text) (*Text, error) {
	base, sent := c.Base, c.Sent
	if c.appends() && current.extends(base) && audit.Commute(current.content[len(base.content):], sent.content[len(base.content):]) {
		return appendTo(current, sent.content[len(base.content):]), nil
	}
	if anyTooLarge(sent, base, current) {
		return nil, errTooLarge
	} else if !sent.sameFormat(base) {
		return nil, errFormat
	}
	p, err := c.plan(current)
	if err != nil {
		return nil, err
	} else if !c.relays && bytes.Equal(current.content, base.content) {
		return sent, nil
	}
	made := p.render().Following(current).restamped(base, sent, current)
	if !made.sameFormat(current) || !c.makesItsChange(current, made) {
		return nil, errRearranged
	}
	//sim:plant entry-lands-at-the-end false
	if !audit.Merged(base.forAudit(), sent.forAudit(), current.forAudit(), made.forAudit()) {
		return nil, errPlace
	}
	return made, nil
}

func (c *Claim) plan(current *Text) (*plan, error) {
	p := newPlan(current)
	switch c.Base.Kind {
	case Log:
		return p, p.addRun(c.Base, c.Sent, !c.relays)
	case Numbers:
		return p, p.addDifferences(c.Base, c.Sent, *c.changed())
	}
	if c.script == nil {
		c.script = scriptOf(c.Base, c.Sent, c.Own.entries)
	}
	//sim:plant merge-drops-entries false
	if c.script.dropped > c.Base.Drops && !c.relays {
		return nil, Refusal(fmt.Sprintf("it leaves out %d of the entries that you read; send every one, and no note in their place", c.script.dropped))
	}
	return p, p.follow(c.script, diffOf(c.Base, current), !c.relays)
}

// makesItsChange reports whether a result has the entries that it should. One can take another meaning from its new
// neighbours, as under another label, after a blank line or inside a code fence.
func (c *Claim) makesItsChange(current, made *Text) bool {
	sum := func(from, to *Text) (sum uint64) {
		for s := range to.beyond(from) {
			sum += s.exact
		}
		for s := range from.beyond(to) {
			sum -= s.exact
		}
		return sum
	}
	return sum(current, made) == sum(c.Base, c.Sent)
}
