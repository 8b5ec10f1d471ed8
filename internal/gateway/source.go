package gateway

// A copy is a Put whose content is that of another shard, its source, at the commit's place in the order.
// A move is a copy and a delete of the source, and so is a take.
//
// The gateway reads the source itself. That is no fetch: it replaces no read, and permits nothing. The session needs a counted fetch of
// the source, because rule 5 lets it overwrite the copy. Only a take needs none, and it grants no read.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
)

// A source is the shard that one write copies.
type source struct {
	target                 // has only a subject and a base
	copy   *target         // the write that copies it
	asked  *readgate.Write // that write as the request has it
	// version is the one whose content the write has been given.
	version readgate.Position
}

// gatherSources gives each source its subject. c.subjects must have room for one more for each.
func (c *commit) gatherSources() {
	if c.sources == nil {
		return
	}
	byName := make(map[readgate.Subject]*subject, len(c.subjects))
	for i := range c.subjects {
		byName[c.subjects[i].Subject] = &c.subjects[i]
	}
	for _, s := range c.sources {
		shard := readgate.Subject{Name: s.Shard}
		if byName[shard] == nil {
			c.subjects = append(c.subjects, subject{Read: readgate.Read{Subject: shard}, id: shard.ID()})
			byName[shard] = &c.subjects[len(c.subjects)-1]
		}
		s.subject = byName[shard]
	}
}

// sourcesOf returns the sources of some new targets, or nil.
func sourcesOf(targets []*target) (sources []*source) {
	for _, t := range targets {
		if t.From != "" {
			sources = append(sources, &source{target: target{Write: &readgate.Write{Shard: t.From}}, copy: t, asked: t.Write})
		}
	}
	return sources
}

// appendUnreadSources adds the sources that the session has not fetched. Whether they exist makes
// no difference, even to their place in the list, or the answer would tell the session so without a read.
func (c *commit) appendUnreadSources(unread []string) []string {
	for _, s := range c.sources {
		//sim:plant unread-source-copied false
		//sim:plant unread-source-moved skip if c.targetOf(s.subject) != nil
		//sim:plant own-read-of-source-counts insert if s.subject.reads == nil && c.Take == nil { if _, r, err := c.Gateway.Read(context.Background(), ReadRequest{Session: c.Session, Named: c.Named, Shard: s.Shard}); err == nil { c.Announce(r); c.Settle(r, true) } }
		if c.Take == nil && !c.Forced && (s.subject.unseen || !c.claimFetch(s.subject.reads)) {
			unread = append(slices.DeleteFunc(unread, func(name string) bool { return name == s.Shard }), s.Shard)
		}
	}
	return unread
}

// noteBase has a decision say from which shard's text the last of its written shards was made, if any.
func (c *commit) noteBase(d *event.Decision, t *target) {
	if t.From != "" || t.changesBase() && t.base.Exists {
		d.Bases = append(append(d.Bases, make([]string, len(d.Written)-1-len(d.Bases))...), cmp.Or(t.From, t.Shard))
	}
}

// carry gives each copy the content of its source.
func (c *commit) carry(ctx context.Context) (*readgate.Refusal, error) {
	behind := slices.DeleteFunc(slices.Clone(c.sources), func(s *source) bool { return s.version != 0 && s.version == s.subject.head.Version })
	if len(behind) == 0 {
		return nil, nil
	}
	defer func() {
		for _, s := range behind {
			s.release()
		}
	}()
	c.beforeWaiting()
	uncharged := min(admission.SmallBytes, maxUnchargedBytes/len(behind))
	if err := forEach(behind, func(s *source) error { return c.loadBase(ctx, &s.target, uncharged) }); err != nil {
		return nil, err
	}
	total := 0
	for _, s := range behind {
		//sim:plant taken-twice false
		if total += s.base.Size(); !s.base.Exists {
			return &readgate.Refusal{Code: readgate.EditMismatch, Detail: fmt.Sprintf("Nothing was written, because there is no shard %q to copy or move: check its name.", s.Shard)}, nil
		}
		if refusal := c.unmet(s.asked.FromCondition, &s.target); refusal != nil {
			return refusal, nil
		}
	}
	if total > readgate.MaxCommitBytes {
		return commitTooLarge(), nil
	}
	c.bill.sources = max(c.bill.sources, 2*total)
	if err := c.pay(ctx); err != nil {
		return nil, err
	}
	return nil, forEach(behind, func(s *source) error {
		if s.base.Withheld() {
			if err := c.loadBase(ctx, &s.target, content.AnySize); err != nil {
				return err
			}
		}
		s.copy.Write, s.version = compose.Copy(s.asked, &s.base.Document), s.base.Version
		return nil
	})
}
