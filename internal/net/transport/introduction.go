package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"readgate/internal/net/wire"
)

// A hello shows that a peer is of this cluster, and names its address. That is not enough to let it
// in. Its key may have been barred since it was issued. And two processes may name one address, as
// when a host that was cut off has lost its DNS name to another. The address belongs to the one
// that answers there.

// A Key says whose a peer's certificate is.
type Key struct {
	Node int32
	Host uint64
}

// A Guard says which keys of the cluster's are no longer admitted. Its methods must not block.
type Guard interface {
	// Bars returns why a key is refused, or "".
	Bars(Key) string
	// Barred is told that a peer refuses this node's key, and why.
	Barred(reason string)
}

// A Guarded is a Network that knows its peers by their keys.
type Guarded interface {
	// SetGuard is called before Listen.
	SetGuard(Guard)
}

// SetGuard implements Guarded.
func (t *TCP) SetGuard(g Guard) { t.guard = g }

// An introduction follows the hellos. The end that dialled sends its own first.
type introduction struct {
	process  uint64 // drawn at its start
	barred   string // why it refuses the other's key, if it does
	probing  bool   // it has dialled only to see who answers
	occupied bool   // another process answers at the address that the other has named
	places   []Place
}

// Fields implements wire.Message.
func (i *introduction) Fields(c *wire.Codec) {
	wire.Int(c, &i.process)
	c.String(&i.barred)
	c.Bool(&i.probing)
	c.Bool(&i.occupied)
	c.Strings(&i.places)
}

var (
	errProbe      = errors.New("it only looked who answers")
	errCanvassing = errors.New("this node has yet to open its directory")
	errOccupied   = fmt.Errorf("%w: another process answers at the address of the one that dialled", errStranger)
)

// A role is what one end does on a new connection.
type role uint8

const (
	accepting role = iota
	dialling
	probing
)

// introduce trades introductions, and fails if the connection is not to be used.
func (t *TCP) introduce(c *connection, as role) error {
	ours, theirs := introduction{process: t.process, barred: t.bars(c), probing: as == probing, places: t.placesToTell()}, introduction{}
	if as != accepting {
		if err := c.write(c.w, wire.Marshal(&ours)); err != nil {
			return err
		}
	}
	if err := c.readGreeting(&theirs); err != nil {
		return err
	}
	c.process = theirs.process
	if as == accepting {
		ours.occupied = ours.barred == "" && !theirs.probing && t.occupied(c)
		if err := c.write(c.w, wire.Marshal(&ours)); err != nil {
			return err
		}
	}
	switch {
	case t.hasLapsed(c):
		return fmt.Errorf("%w: its authority has been replaced", errStranger)
	case ours.barred != "":
		return fmt.Errorf("%w: %s", errStranger, ours.barred)
	case theirs.barred != "":
		if t.guard != nil {
			t.guard.Barred(theirs.barred)
		}
		return fmt.Errorf("%w: it refuses this node: %s", errStranger, theirs.barred)
	case ours.occupied, theirs.occupied:
		return errOccupied
	case theirs.probing:
		return errProbe
	}
	t.hearOf(theirs.places)
	return nil
}

// bars returns why the key of a connection's peer is refused, or "".
func (t *TCP) bars(c *connection) string {
	if t.guard == nil || c.key == (Key{}) {
		return ""
	}
	return t.guard.Bars(c.key)
}

// identify notes whose key the peer has shown.
func (t *TCP) identify(c *connection, secured *tls.Conn) {
	handshake := secured.ConnectionState()
	if t.config.Met != nil {
		t.config.Met(handshake)
	}
	if c.handshake = &handshake; t.config.Identify != nil {
		c.key = t.config.Identify(handshake.PeerCertificates[0])
	}
}

// hasLapsed reports whether a connection was made under an authority that has been replaced.
func (t *TCP) hasLapsed(c *connection) bool {
	return t.config.Admits != nil && !t.config.Admits(c.handshake)
}

// rivals returns the connections under an address that lead to any process but one.
func (t *TCP) rivals(address string, process uint64) (rivals []*connection) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for lane := range laneCount {
		l := t.links[route{address, lane}]
		if l == nil {
			continue
		}
		l.mu.Lock()
		for _, c := range [...]*connection{l.dialled, l.accepted} {
			if c != nil && c.process != process {
				rivals = append(rivals, c)
			}
		}
		l.mu.Unlock()
	}
	return rivals
}

// occupied reports whether the address that an accepted connection names is another process's.
// It dials to see only if it has a connection to another, which may well be dead.
func (t *TCP) occupied(c *connection) bool {
	if len(t.rivals(c.theirs.address, c.process)) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	raw, err := t.config.Dial(ctx, "tcp", c.theirs.address)
	if err != nil {
		return false
	}
	answer, err := t.greet(raw, probing, Control, func(address string) bool { return address == c.theirs.address })
	if err != nil {
		return false
	}
	answer.close()
	if answer.process == c.process {
		return false
	}
	t.twins.Do(func() {
		t.config.Logger.Warn("ignoring a second host with a live node's address", "address", c.theirs.address, "at", c.raw.RemoteAddr().String())
	})
	return true
}

// take attaches a connection to a link, and ends those to any other process with its peer's address.
func (t *TCP) take(l *link, place **connection, c *connection) {
	l.attach(place, c)
	t.see(c)
	for _, rival := range t.rivals(l.to.peer, c.process) {
		rival.reset()
	}
}
