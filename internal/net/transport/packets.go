package transport

import "readgate/internal/net/socket"

// Packets counts those with data that a connection has sent, those of them that repeated another, and those that the peer says it has had twice.
type Packets struct{ Sent, Resent, Doubled uint32 }

// Since returns what has been added to an earlier count. If that was higher, it was an earlier connection's.
func (p Packets) Since(earlier Packets) Packets {
	if p.Sent < earlier.Sent || p.Resent < earlier.Resent || p.Doubled < earlier.Doubled {
		return Packets{}
	}
	return Packets{p.Sent - earlier.Sent, p.Resent - earlier.Resent, p.Doubled - earlier.Doubled}
}

// Packets implements Network.
func (t *TCP) Packets(to string) (p Packets) {
	if l := t.link(route{to, Control}); l != nil {
		if c := l.connection(); c != nil {
			p.Sent, p.Resent, p.Doubled = socket.PacketsOut(c.raw)
		}
	}
	return p
}
