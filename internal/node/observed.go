package node

import (
	"bytes"
	"context"
	"encoding/json"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/observe"
	"readgate/internal/core/sequencer"
)

// observedFile has the commits that the node itself counted in observe mode, in format 6.
const observedFile = "observed.json"

// migrateObserved moves that count into the log. It decides nothing, so a failure is left to the next start.
func (n *Node) migrateObserved(ctx context.Context) {
	var encoded bytes.Buffer
	var saved observe.Report
	path := n.cfg.FS.PathJoin(n.cfg.Dir, observedFile)
	if readInto(&encoded, n.cfg.FS, path) != nil || json.Unmarshal(encoded.Bytes(), &saved) != nil {
		return
	}
	if _, err := n.directory.Serving(ctx); err != nil {
		return
	}
	op := &sequencer.Op{Events: []event.Event{event.New(event.KindObserved, readgate.ID{}, &saved)}}
	if answer, err := n.sequencer.Submit(ctx, op, nil); err == nil && answer.Status == sequencer.Placed {
		_ = n.cfg.FS.Remove(path)
	}
}
