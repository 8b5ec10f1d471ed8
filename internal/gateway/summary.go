package gateway

import (
	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
)

// describe returns the event that puts an accepted commit in the record of commits.
func (c *commit) describe(j *judgement) event.Event {
	summary := record.AppendAuthor(c.room.spare(), c.Session, c.Forced, j.outcome.Observed)
	sources := c.sources // which are in the order of their copies
	for _, t := range c.targets {
		behind := 0
		//sim:plant rider-follows-nothing false
		if t.base.Version >= bundle.ByRider(0) { // a convoy's riders are placed one right after the other
			behind = int(bundle.ByRider(j.seat) - t.base.Version)
		}
		w := record.Write{Shard: t.Shard, Before: t.base.Version, Existed: t.base.Exists, Deleted: t.Kind == readgate.Delete}
		if len(sources) > 0 && sources[0].copy == t {
			w.From, w.FromVersion, sources = sources[0].Shard, sources[0].version, sources[1:]
		}
		summary = record.AppendWrite(summary, w, behind)
	}
	for _, e := range c.trashEntries() { // for continuous backups
		summary = record.AppendWrite(summary, record.Write{Shard: e.revision.Shard}, 0)
	}
	summary = c.room.keep(summary)

	reads := c.view.Reads
	if c.Forced {
		reads = nil
	}
	var newest readgate.Position
	for i := range reads {
		newest = max(newest, reads[i].Version)
	}
	body := record.BeginBody(c.room.spare(), summary, newest)
	for ofSubject := range bySubject(reads) {
		//sim:plant record-omits-listings insert if ofSubject[0].Listing { continue }
		body.Add(&ofSubject[0].Read, ofSubject[0].Answer)
	}
	return event.Event{Kind: event.KindCommit, Owner: c.session, Body: c.room.keep(body.End(!c.Forced && (c.view.Pruned || c.view.Partial)))}
}
