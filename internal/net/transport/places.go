package transport

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
)

// A node's address is often a DNS name, and a pod has a new IP behind its name at each start. Resolvers go on giving
// the old IP for half a minute, so after a rolling restart no node could reach any other. Each node therefore notes the IP
// from which it last heard a name. It keeps those across its own restarts, and tells them to whoever connects.
//
// A place is only a second way to dial. The name is tried first, and whoever answers at a place must have that name.

// maxToldPlaces bounds an introduction. Only the nodes that moved last can still have stale names.
const maxToldPlaces = 32

// A Place is a node's address, an equals sign, and an IP at which that node has been, such as "a.example:7500=10.0.0.7".
type Place = string

// places is the list of all that are known, with the one that changed last at its end.
type places struct {
	mu    sync.Mutex
	names []string
	ips   map[string]netip.Addr
}

// note records where a name is. An address that is an IP needs no place.
func (p *places) note(address string, ip netip.Addr) {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ips[address] == ip {
		return
	}
	if p.ips == nil {
		p.ips = map[string]netip.Addr{}
	}
	p.ips[address] = ip
	p.names = append(slices.DeleteFunc(p.names, func(name string) bool { return name == address }), address)
}

// of returns the IP and port at which an address was last, or "".
func (p *places) of(address string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, port, err := net.SplitHostPort(address)
	if ip, known := p.ips[address]; known && err == nil {
		return net.JoinHostPort(ip.String(), port)
	}
	return ""
}

// Places returns what the next process should be given as Config.Places.
func (t *TCP) Places() (all []Place) {
	t.places.mu.Lock()
	defer t.places.mu.Unlock()
	for _, address := range t.places.names {
		all = append(all, address+"="+t.places.ips[address].String())
	}
	return all
}

// placesToTell returns the latest places of the peers to which there is a connection now.
func (t *TCP) placesToTell() []Place {
	told := slices.DeleteFunc(t.Places(), func(p Place) bool {
		address, _, _ := strings.Cut(p, "=")
		return !t.connected(address)
	})
	return told[max(0, len(told)-maxToldPlaces):]
}

// hearOf takes in places at second hand. It skips any that is garbled, and any that a connection contradicts.
func (t *TCP) hearOf(told []Place) {
	for _, p := range told {
		address, text, _ := strings.Cut(p, "=")
		if ip, err := netip.ParseAddr(text); err == nil && address != t.config.Address && !t.connected(address) {
			t.places.note(address, ip)
		}
	}
}

// see notes the place of a connection's peer.
func (t *TCP) see(c *connection) {
	if remote, ok := c.raw.RemoteAddr().(*net.TCPAddr); ok {
		t.places.note(c.theirs.address, remote.AddrPort().Addr().Unmap())
	}
}

func (t *TCP) connected(address string) bool { return len(t.rivals(address, t.process)) > 0 }

// isAnother reports whether a dial to an address has reached some other node, as when that has been given the IP of a stale name.
// A seed may well be a second name for its node, so this holds only of two addresses that nodes have called their own.
func (t *TCP) isAnother(dialled, answered string) bool {
	return answered != dialled && t.places.of(dialled) != "" && (answered == t.config.Address || t.places.of(answered) != "")
}
