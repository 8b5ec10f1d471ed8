package session

// A node that cannot identify a notice files it under its sender, which is a hash of its token and its session's name. The commit that
// must heed it may have another token, or be a receiver's. But a client sends a notice as it sent the call, so the session keeps those senders.

import (
	"slices"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// maxSenders is enough for the last eight tokens that a session's calls have had.
const maxSenders = 16

// senders are oldest first. They are never changed, so views share them.
type senders []uint64

func (list senders) with(more event.Senders) senders {
	for _, sender := range more {
		if sender != 0 && !slices.Contains(list, sender) {
			list = append(slices.Clip(list[max(0, len(list)+1-maxSenders):]), sender)
		}
	}
	return list
}

// SendersFields codes some senders, as an added group with some number.
func SendersFields(c *wire.Codec, number uint8, list *[]uint64) {
	if c.Reading() {
		*list = nil
	}
	if c.Added(number, len(*list) > 0) {
		wire.Ints(c, list)
	}
}
