package gateway

// A write can name the version that it rests on. That tells apart the sub-agents who share a session:
// each one's accepted write counts as read by all of them (rule 5), but each knows what it was shown.

import (
	"context"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// mismatched returns the named versions that are not current, as the stale reads that they are.
// Version 0 stands for any absence. The bases must have been described.
func (c *commit) mismatched(ctx context.Context) (stale []readgate.Stale) {
	for _, t := range c.targets {
		//sim:plant ignored-version true
		if t.RestsOn == nil {
			continue
		}
		named, current := *t.RestsOn, t.base.Version
		if named == current || readgate.Shown(named) == c.shown(current) || named == 0 && !t.base.Exists || c.partsRestOn(ctx, t) {
			continue
		}
		read := readgate.Read{Subject: t.subject.Subject, Version: named}
		stale = append(stale, readgate.Stale{Read: read, Current: readgate.Position(c.shown(current)), By: t.subject.head.By})
	}
	slices.SortFunc(stale, func(a, b readgate.Stale) int { return a.Compare(b.Subject) }) // the sequencer may add to them
	return stale
}

// toldVersions returns the current versions that a stale_read shows for writes that named a wrong one.
func (c *commit) toldVersions(o *event.Outcome) (told []toldVersion) {
	if o.Verdict != readgate.StaleRead || c.onlyRejects || c.Forced {
		return nil
	}
	for _, t := range c.targets {
		if t.RestsOn == nil {
			continue
		}
		i := slices.IndexFunc(o.Stale, func(s readgate.Stale) bool { return s.Subject == t.subject.Subject })
		if i >= 0 {
			told = append(told, toldVersion{t.subject, o.Stale[i].Current})
		}
	}
	return told
}

type toldVersion struct {
	*subject
	shown readgate.Position
}

// revealMismatches records those versions. None need still be current at the rejection's position, since
// the sequencer does not check a stale_read twice. So each is recorded as of a position of its own.
func (c *commit) revealMismatches(ctx context.Context, o *event.Outcome) error {
	told := c.toldVersions(o)
	if told == nil {
		return nil
	}
	return forEach(told, func(t toldVersion) (err error) {
		version, asOf := t.head.Version, t.head.AsOf
		if readgate.Position(c.shown(version)) != t.shown { // it is a replay
			asOf = t.shown
			if version, err = c.versionAt(ctx, t.id, asOf); err != nil {
				return errUnavailable
			}
		}
		return c.reveal(ctx, []event.Fact{{Subject: t.Subject, Version: version}}, asOf)
	})
}

// missingVersion refuses a whole write, a delete or a patch of a refetched shard, if it has no version and no condition.
// The refusal does not say which is current, since a model would only copy that.
func (c *commit) missingVersion() *readgate.Refusal {
	//sim:plant unasked-version true
	if !c.AskForVersions || c.Take != nil { // a take moves whatever version there is
		return nil
	}
	for _, t := range c.targets {
		if (t.subject.replaced || t.isPatch()) && t.RestsOn == nil && t.Condition == nil && c.isRefetched(t.subject) {
			return &readgate.Refusal{Code: readgate.VersionNeeded, Detail: fmt.Sprintf(
				`Nothing was written, because another agent in this session may have changed %q: make the call again with "version" set to `+
					`the version that your own last read of it showed (or the position of your own later write, or 0 if it did not exist).`, t.Shard)}
		}
	}
	return nil
}

// isRefetched reports whether the session may have fetched one version of a shard twice since its last reset.
func (c *commit) isRefetched(s *subject) bool {
	for i := range s.reads {
		if s.reads[i].Refetched {
			return true
		}
	}
	return c.view.Refetched.MayHave(s.id)
}

// refetchedReads returns the refetched shards whose marks would be lost if the commit retired its reads.
func (c *commit) refetchedReads() (shards event.ShardFilter) {
	for i := range c.view.Reads {
		if r := &c.view.Reads[i]; r.Refetched {
			shards |= event.FilterOf(r.ID())
		}
	}
	return shards &^ c.view.Refetched
}
