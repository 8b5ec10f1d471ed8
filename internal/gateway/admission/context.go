package admission

import "context"

type passKey struct{}

// From returns the pass that a request's context carries, or nil.
func From(ctx context.Context) *Pass {
	p, _ := ctx.Value(passKey{}).(*Pass)
	return p
}

// In returns a context that carries the pass. To spare an allocation the context is part of
// the pass, so nothing may use it once the pass has been moved or cleared. That rules out a child
// with an earlier deadline, whose timer may look at its parent even after it has been cancelled.
// Enter and Leave keep it.
func (p *Pass) In(ctx context.Context) context.Context {
	p.carrier = carrier{ctx, p}
	return &p.carrier
}

// With is In at the price of an allocation, for a context that may have children.
func With(ctx context.Context, p *Pass) context.Context { return context.WithValue(ctx, passKey{}, p) }

type carrier struct {
	context.Context
	pass *Pass
}

func (c *carrier) Value(key any) any {
	if key == (passKey{}) {
		return c.pass
	}
	return c.Context.Value(key)
}
