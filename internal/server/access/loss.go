package access

import (
	"context"

	"readgate"
)

// latestTable returns the current version of the table, and a position at which it was current.
//
// A vouch may have lost the end of the log, and revocations with it. A table that has not been written since
// is therefore read as a new version, in which every token is suspended. The next change of the table stores that.
// If some node had to write it first, a revoked token would work until then.
func (s *Store) latestTable(ctx context.Context) (readgate.Document, readgate.Position, error) {
	doc, at, err := s.copies.latest(ctx, heldTable)
	if lostBefore := s.shards.LostBefore(); err == nil && doc.Exists && doc.Version < lostBefore {
		table := []readgate.Write{{Shard: tableShard, Content: doc.Content}}
		err = SuspendTokens(table)
		doc.Version, doc.Content = lostBefore, table[0].Content
	}
	return doc, at, err
}
