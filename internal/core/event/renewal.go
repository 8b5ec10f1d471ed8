package event

import (
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A Renewal is a delivered fetch that may have replaced a stale read. The zero value is none. Version 7 lacked it.
type Renewal struct {
	// Position is that of the fetch's last record.
	Position readgate.Position
	// Its answer's last write began no earlier than Written, by the clock of the leader of Term.
	Term    uint64
	Written time.Duration
	// Server is that of its receipt. Added leaves it out.
	Server Server
}

// Added codes a renewal as a group of added fields, which is left out if there is none.
func (r *Renewal) Added(c *wire.Codec, group uint8) {
	if c.Reading() {
		*r = Renewal{}
	}
	if c.Added(group, r.Position != 0) {
		wire.Int(c, &r.Position)
		wire.Int(c, &r.Term)
		wire.Int(c, &r.Written)
	}
}
