package admission

import "readgate/internal/base/prefetch"

// An Account says where a session's counts are. Each lies in a large table, so it is seldom in the processor's cache.
type Account struct {
	key  uint64
	slot int
}

// Account returns that of the request's session.
func (p *Pass) Account() Account { return Account{p.key, p.slot} }

// Prefetch begins to load what a usual request of a session is charged to.
func (c *Controller) Prefetch(a Account) {
	prefetch.Object(&c.slots[a.slot])
	prefetch.Object(&c.shares[a.slot])
	prefetch.Object(c.places.entry(a.key))
}

// Prefetch is Controller.Prefetch for the request's own session.
func (p *Pass) Prefetch() {
	if !p.free() {
		p.controller.Prefetch(p.Account())
	}
}
