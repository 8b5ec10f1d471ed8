package content

import (
	"sync/atomic"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
	"readgate/internal/storage/delta"
)

// A Document is one version of a shard. Only asOf ever changes.
type Document struct {
	readgate.Document // without its content
	Body              delta.Body
	Depth, DeltaBytes int           // of its chain
	asOf              atomic.Uint64 // the latest position at which it is known to be current
	withheld          *withheld     // set in place of Body, if that was larger than asked for
	// buffer is set if the body lies in a borrowed one; see borrow.go.
	buffer *buffer
}

// withheld describes content that has not been loaded.
type withheld struct{ size, loadBytes int }

// Withheld reports whether the content was larger than asked for, and so has not been loaded.
func (d *Document) Withheld() bool { return d.withheld != nil }

// Size returns the length of the content.
func (d *Document) Size() int {
	if d.withheld != nil {
		return d.withheld.size
	}
	return d.Body.Len()
}

// Bytes returns the memory that the content takes, or that loading it would.
func (d *Document) Bytes() int {
	if d.withheld != nil {
		return max(d.withheld.size, d.withheld.loadBytes)
	}
	return d.Body.Len()
}

// Small reports whether the content is there, and a request needs no permission to hold it.
func (d *Document) Small() bool { return d.withheld == nil && d.Body.Len() <= admission.SmallBytes }

// These are limits on the content to load.
const (
	AnySize   = 0
	NoContent = 1
)

// NewDocument returns the version that a revision made, which is known to be current at asOf.
func NewDocument(version, asOf readgate.Position, rev *event.Revision, body delta.Body) *Document {
	doc := &Document{
		Document: readgate.Document{Version: version, Exists: rev.Form != event.Deleted, ContentType: rev.ContentType},
		Body:     body,
		Depth:    rev.Depth, DeltaBytes: rev.DeltaBytes,
	}
	doc.Confirm(asOf)
	return doc
}

// Confirm notes a position at which the version was current. A race may keep an
// earlier one, which is as true.
func (d *Document) Confirm(at readgate.Position) {
	if uint64(at) > d.asOf.Load() {
		d.asOf.Store(uint64(at))
	}
}

func (d *Document) versionOrNone() readgate.Position {
	if d == nil {
		return 0
	}
	return d.Version
}

// Head returns the version, and the latest position at which it is known to be current.
func (d *Document) Head() replica.Head {
	return replica.Head{Version: d.Version, AsOf: readgate.Position(d.asOf.Load())}
}
