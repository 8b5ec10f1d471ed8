package gateway

import (
	"bytes"
	"context"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/deal"
	"readgate/internal/gateway/merge"
)

// A dealing shows lists with the marks of their offers (docs/merges.md). The maker takes those out of a PUT again.
type dealing struct {
	dealer *deal.Dealer
	texts  *merge.Texts
}

// show returns the content of a version as a session is to see it. It may wait for the leader.
func (d dealing) show(ctx context.Context, rules *cluster.Rules, shard string, session readgate.ID, doc *readgate.Document) []byte {
	id, declaration, shown := readgate.ShardID(shard), d.texts.DeclarationOf(rules, shard), doc.Content
	if !doc.Exists || declaration.Deal == nil || len(doc.Content) > MaxComparedBytes {
		return shown
	}
	text := d.texts.Find(declaration, id, doc.Version)
	if text == nil {
		text = d.texts.Keep(declaration, id, doc.Version, declaration.Parse(bytes.Clone(doc.Content)))
	}
	var open []uint64
	_ = pure.Do(func() { open = text.Open() }) // after a bug it is shown as it is
	if offered := d.dealer.Ask(ctx, id, session, open); len(offered) > 0 {
		_ = pure.Do(func() { shown = text.Marked(offered) })
	}
	return shown
}

// noteAccept ends a session's offers in the lists that it has written.
func (d dealing) noteAccept(rules *cluster.Rules, session readgate.ID, writes []readgate.Write) {
	for i := range writes {
		if rules.Merges.Deal(writes[i].Shard) {
			d.dealer.Wrote(readgate.ShardID(writes[i].Shard), session)
		}
	}
}
