package gateway

import (
	"context"
	"slices"

	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
)

// unread returns the shards that exist, and that the session would write unseen.
// Where only a gateway's ledger can tell, it notes the claim for the sequencer to check.
func (c *commit) unread() (shards []string) {
	for _, t := range c.targets {
		if !t.base.Exists || c.Blind {
			continue
		}
		switch settled, tickets := fetchesAmong(t.subject.reads, c.unheard); {
		case settled:
		case tickets != nil:
			c.fetches = append(c.fetches, sequencer.Fetch{Tickets: tickets})
		default:
			shards = append(shards, t.Shard)
		}
	}
	return shards
}

// fetchesAmong reports whether any of some reads is known to have sent its content,
// and if not, returns the fetches that may have.
func fetchesAmong(reads []session.Counted, except []event.Ticket) (settled bool, tickets []event.Ticket) {
	for _, r := range reads {
		switch {
		case r.Fetched && r.Ticket == 0:
			return true, nil
		case r.Fetched && !slices.Contains(except, r.Ticket):
			tickets = append(tickets, r.Ticket)
		}
	}
	return false, tickets
}

// awaitLedgers gives some fetches' gateways a little longer to account for them,
// and then counts them as failed.
func (c *commit) awaitLedgers(ctx context.Context, fetches []int) error {
	if c.forLedgers == (patience{}) {
		c.forLedgers = c.newPatience()
	}
	if c.lasts(c.forLedgers) {
		return pause(ctx)
	}
	for _, i := range fetches {
		c.unheard = append(c.unheard, c.fetches[i].Tickets...)
	}
	return nil
}
