package feed

import (
	"slices"

	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// decoded is the memory for the events of one stretch. A nil one decodes nothing.
type decoded struct{ events []event.Event }

// maxKeptEvents is room for any stretch of a node that keeps up.
const maxKeptEvents = 8192

// reset gives up the last stretch.
func (d *decoded) reset() {
	switch {
	case d == nil:
	case cap(d.events) > maxKeptEvents:
		d.events = nil
	default:
		clear(d.events) // or they would keep their entries in memory
		d.events = d.events[:0]
	}
}

// fillIn gives an entry its header and its Events, if it carries all its bundles.
func (d *decoded) fillIn(e *Entry, data []byte) (done bool, err error) {
	if d == nil {
		return false, nil
	}
	opened, err := bundle.Open(data)
	if err != nil || opened.Plain != nil || slices.ContainsFunc(opened.Bundles, func(b bundle.Ruled) bool { return b.Name != nil }) {
		return false, nil //nolint:nilerr // the caller will meet it again
	}
	first := len(d.events)
	for i := range opened.Bundles {
		b := &opened.Bundles[i]
		if err := b.Join(b.Carried, opened.Partitions, func(next *event.Event) { d.events = append(d.events, *next) }); err != nil {
			return true, err
		}
	}
	e.Batch, e.Events = wire.Marshal(&opened.Header), d.events[first:]
	return true, nil
}
