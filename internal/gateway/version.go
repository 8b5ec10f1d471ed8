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
