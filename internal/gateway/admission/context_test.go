package admission

import "testing"

func TestAPassKeepsItsContext(t *testing.T) {
	c := New(Config{})
	var p Pass
	ctx := p.In(t.Context())
	check := func(when string) {
		if From(ctx) != &p || ctx.Done() != t.Context().Done() {
			t.Errorf("the context is another %s", when)
		}
	}
	c.Enter(&p, "", "a")
	check("once the pass has entered")
	p.Leave()
	check("once it has left")
}
