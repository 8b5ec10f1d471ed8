package gateway

// This turns stored versions into those that agents are shown, and back. The two have different types, so that no answer can skip it.

import (
	"context"
	"slices"

	"readgate"
)

// shown returns a version as agents are told it. A shard that has not been written since a restore or a loss may have
// had a later version in what was lost. Agents must not see a version go backward, so they are shown the floor.
func (g *Gateway) shown(version readgate.Position) readgate.Shown {
	return shownOver(g.Directory.Map().Settings.Floor, version)
}

func shownOver(floor, version readgate.Position) readgate.Shown {
	return readgate.Shown(max(version, floor))
}

func (g *Gateway) shownDocument(doc readgate.Document) readgate.ShownDocument {
	return readgate.ShownDocument{Version: g.shown(doc.Version), Exists: doc.Exists, ContentType: doc.ContentType, Content: doc.Content}
}

// shownReads returns the stale reads of an outcome. One from before a loss is replayed as it was given.
// A version that a write has named is the agent's own word, and is quoted as it came.
func (t *teller) shownReads(stale []readgate.Stale, decided readgate.Position) []readgate.ShownRead {
	if stale == nil {
		return nil
	}
	floor := t.g.Directory.Map().FloorAt(decided)
	show := func(version readgate.Position) readgate.Shown { return shownOver(floor, version) }
	reads := make([]readgate.ShownRead, len(stale))
	for i, s := range stale {
		reads[i] = readgate.ShownRead{Subject: s.Subject, Version: show(s.Version), Current: show(s.Current), Carried: s.Carried, By: s.By}
		names := func(w readgate.Write) bool { return w.Shard == s.Name && w.RestsOn != nil && *w.RestsOn == s.Version }
		if quoted := readgate.Shown(s.Version); quoted != reads[i].Version && s.Whole() && slices.ContainsFunc(t.in.Writes, names) {
			reads[i].Version = quoted
		}
	}
	return reads
}

// PeekShown is Peek for a version that an agent was shown, which is not 0. It may outlast a purge by a moment, since the agent has seen it.
func (g *Gateway) PeekShown(ctx context.Context, shard string, version readgate.Shown) (readgate.ShownDocument, error) {
	doc, _, err := peekKept(ctx, g, shard, readgate.Position(version))
	if err != nil {
		return readgate.ShownDocument{}, err
	}
	return g.shownDocument(doc), nil
}

// stored returns the version of a shard that a shown one stands for, or that one if there is none.
func (g *Gateway) stored(ctx context.Context, shard string, shown readgate.Position) (readgate.Position, error) {
	if shown != g.LostBefore() {
		return shown, nil
	}
	changes, err := g.History(ctx, shard)
	if i := slices.IndexFunc(changes, func(c readgate.Change) bool { return c.Version < shown }); i >= 0 {
		return changes[i].Version, nil
	}
	return shown, err
}
