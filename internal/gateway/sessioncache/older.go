package sessioncache

import (
	"context"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// The writes cannot vouch for a read from before them, such as one that a fork has copied. That takes the shard's version at their start,
// or at any later position. One answer serves every session, and does not go out of date: any later write is among the writes.

// isCurrent reports whether a read is known to have been current at w.through. It calls lacks if a replica's answer could show that.
func (w *writes) isCurrent(shard readgate.ID, version, asOf readgate.Position, lacks func(readgate.ID)) bool {
	if asOf < w.after {
		current, isKnown := w.older[shard]
		if !isKnown {
			lacks(shard)
		}
		//sim:plant old-read-packed-unchecked true 2
		if isKnown && current <= version {
			asOf = w.after
		}
	}
	return version <= w.through && w.spares(event.HashOfShard(shard), asOf)
}

// checkAfresh is check for a pack from before the writes too. It leaves that as it is if it has had to call lacks.
func (w *writes) checkAfresh(state *session.Compact, lacks func(readgate.ID)) bool {
	return w.buckets != nil && w.check(state) || w.checkOlder(state.Packed(), lacks).apply(state)
}

// checkOlder goes through all the reads of a pack. It returns nil if it has had to call lacks, or has heard nothing.
func (w *writes) checkOlder(p *session.Packed, lacks func(readgate.ID)) *check {
	if w.buckets == nil {
		return nil
	}
	//sim:probe old pack checked afresh
	c, isComplete := &check{through: w.through}, true
	for i := range p.Hashes.Len() { // or each read would wait for its bucket in turn
		prefetch.Object(w.bucketOf(p.Hashes.At(i)))
	}
	for read := range p.Claims() {
		if !w.isCurrent(read.Shard, read.Version, read.AsOf, func(shard readgate.ID) { lacks(shard); isComplete = false }) {
			c.doubtful = append(c.doubtful, event.HashOfShard(read.Shard))
		}
	}
	if !isComplete {
		return nil
	}
	return c
}

// OlderVersions is Replicas.Versions as of some Heard.After. It asks only about the shards that the gateway has not asked about before.
func (c *Cache) OlderVersions(ctx context.Context, shards []readgate.ID, after readgate.Position, beforeAsking func()) []readgate.Position {
	return c.follower.olderVersions(ctx, c.fetcher.replicas, shards, after, beforeAsking)
}

func (w *writes) olderVersions(ctx context.Context, replicas Replicas, shards []readgate.ID, after readgate.Position, beforeAsking func()) []readgate.Position {
	versions := make([]readgate.Position, len(shards))
	var unknown []readgate.ID
	var places []int
	w.RLock()
	for i, shard := range shards {
		var isKnown bool
		if versions[i], isKnown = w.older[shard]; !isKnown || w.after < after {
			unknown, places = append(unknown, shard), append(places, i)
		}
	}
	if w.RUnlock(); unknown == nil {
		return versions
	}
	beforeAsking()
	answers := replicas.Versions(ctx, unknown, after)
	w.Lock()
	defer w.Unlock()
	if w.older == nil || len(w.older) > w.maxBuckets {
		w.older = map[readgate.ID]readgate.Position{}
	}
	for i, version := range answers {
		//sim:plant old-answer-outlasts-a-gap true 2
		if versions[places[i]] = version; version != replica.Unknown && w.after == after {
			w.older[unknown[i]] = version
		}
	}
	return versions
}
