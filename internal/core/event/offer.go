package event

import (
	"readgate"
	"readgate/internal/net/wire"
)

// An OfferID is a random number that only the reader of one rejection knows. The API calls it the rejection's receipt.
type OfferID uint64

// An Offer says that a rejection is about to show the current state of all that it names as stale.
type Offer struct {
	ID OfferID
	// Rejection is that decision's position.
	Rejection readgate.Position
	// Shown were all current at the offer's own position.
	Shown []Fact
}

// Fields implements wire.Message.
func (o *Offer) Fields(c *wire.Codec) {
	wire.Int(c, &o.ID)
	wire.Int(c, &o.Rejection)
	wire.Slice(c, &o.Shown)
}
