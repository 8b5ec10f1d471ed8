package sequencer

import (
	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/net/wire"
)

// watchedTags are the shards that every request needs, whatever its own partition.
var watchedTags = [...]bundle.Tag{bundle.TagOf(readgate.ShardID(readgate.TokensShard)), bundle.TagOf(readgate.ShardID(readgate.SignersShard))}

// A Watch has the last committed write of those. Unlike a window it outlasts elections and
// restarts, so a node's copy of such a shard can be confirmed while no replica of it is up.
type Watch struct {
	// It has seen every write after since, up to through.
	since, through readgate.Position
	last           [len(watchedTags)]readgate.Position // 0 if there was none
}

// NewWatch returns a watch that knows of nothing up to a position.
func NewWatch(since readgate.Position) Watch { return Watch{since: since, through: since} }

// Fields implements wire.Message.
func (w *Watch) Fields(c *wire.Codec) {
	wire.Int(c, &w.since)
	wire.Int(c, &w.through)
	for i := range w.last {
		wire.Int(c, &w.last[i])
	}
}

// Observe takes the next committed entry.
func (w *Watch) Observe(e *bundle.Entry) error {
	if w.through = e.Header.Position; e.Plain != nil { // which lists no writes
		*w = NewWatch(w.through)
	}
	for i := range e.Bundles {
		for n, watched := range watchedTags {
			if at, err := e.Bundles[i].LastWrite(watched); err != nil {
				return err
			} else if at != 0 {
				w.last[n] = at
			}
		}
	}
	return nil
}

// tell takes a check of a tag that has had no write after horizon. If it can judge that,
// it returns the tag's version, or 0 if that is from before the check's position.
func (w *Watch) tell(c check, horizon readgate.Position) (version readgate.Position, known bool) {
	for n, watched := range watchedTags {
		if w != nil && watched == c.tag && w.through >= horizon {
			return w.last[n], w.last[n] != 0 || c.asOf >= w.since
		}
	}
	return 0, false
}
