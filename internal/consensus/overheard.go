package consensus

import (
	"slices"

	"readgate/internal/core/bundle"
	"readgate/internal/core/sequencer"
)

// These bound what a follower keeps. They are several times what relays let the leader have at once.
const maxOverheard, maxOverheardBytes = 1024, 16 << 20

// overheard has the parcels that a follower has been sent, and that the log has yet to name. An
// entry does not say which sessions were active in a stored bundle. So a follower keeps its window
// of sessions up from these claims, and has that ready if it comes to lead.
type overheard struct {
	parcels []*parcel // oldest first
	bytes   int
}

func (h *overheard) add(p *parcel) {
	h.parcels, h.bytes = append(h.parcels, p), h.bytes+len(p.frame)
	for len(h.parcels) > maxOverheard || h.bytes > maxOverheardBytes {
		h.release(h.parcels[0])
		h.parcels = slices.Delete(h.parcels, 0, 1)
	}
}

// claims returns a bundle's claims, which are good until the next call, or nil. It drops earlier parcels from the same relay.
func (h *overheard) claims(name *bundle.Name) (found []*sequencer.Decoded) {
	h.parcels = slices.DeleteFunc(h.parcels, func(p *parcel) bool {
		if p.Bundle == *name {
			found = p.claims()
		}
		earlier := p.Bundle.Relay == name.Relay && p.Bundle.Group == name.Group && p.Bundle.Number < name.Number
		if earlier {
			h.release(p)
		}
		return earlier
	})
	return found
}

func (h *overheard) release(p *parcel) {
	h.bytes -= len(p.frame)
	p.release()
}
