package content

import (
	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
	"readgate/internal/storage/arena"
)

// A Document is one version of a shard. The zero value is that of a shard which never existed.
// Whoever is given one must release it, after which only its description is left.
type Document struct {
	arena.Body
	// These are set in place of the content, if that was larger than asked for.
	withheldSize, loadBytes int
}

// Withheld reports whether the content was larger than asked for, and so has not been loaded.
func (d *Document) Withheld() bool { return d.loadBytes > 0 }

// Size returns the length of the content.
func (d *Document) Size() int { return max(len(d.Content), d.withheldSize) }

// Bytes returns the memory that the content takes, or that loading it would.
func (d *Document) Bytes() int { return max(d.Size(), d.loadBytes) }

// Small reports whether the content is there, and a request needs no permission to hold it.
func (d *Document) Small() bool { return !d.Withheld() && len(d.Content) <= admission.SmallBytes }

// These are limits on the content to load.
const (
	AnySize   = 0
	NoContent = 1
)

// Head returns the version, and the latest position at which it is known to be current.
func (d *Document) Head() replica.Head { return replica.Head{Version: d.Version, AsOf: d.AsOf} }

// Replace releases the document, and makes it another.
func (d *Document) Replace(with Document) {
	d.Release()
	*d = with
}

// Withhold releases the document, and leaves it as if its content had not been loaded.
func (d *Document) Withhold() {
	d.withheldSize, d.loadBytes = d.Size(), d.Bytes()
	d.Release()
}

// Owned releases the document, and returns it with a copy of its content.
func (d *Document) Owned() readgate.Document {
	d.Detach()
	return d.Document
}

func (d *Document) share() Document { return Document{d.Share(), d.withheldSize, d.loadBytes} }
