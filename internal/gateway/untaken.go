package gateway

import "readgate/internal/core/event"

// TakeBack says that some reads which were settled as delivered did not reach their client, or, without
// proof, that they may not have. They then permit no write, and what they replaced counts again.
func (g *Gateway) TakeBack(proved bool, receipts ...Receipt) {
	for _, r := range receipts {
		if r.again.Fetch {
			r.again.Unproved, r.read.Again = !proved, &r.again
			g.Sequencer.Post(r.op(event.KindBroken))
		}
	}
}
