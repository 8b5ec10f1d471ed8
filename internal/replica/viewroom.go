package replica

import (
	"readgate/internal/base/slab"
	"readgate/internal/core/session"
)

// A ViewRoom is memory for views, which are good until Reset. The zero value is ready, and nil uses the heap.
type ViewRoom struct {
	queries slab.Slab[viewQuery]
	views   slab.Slab[View]
	reads   slab.Slab[session.Counted]
}

func (r *ViewRoom) newQuery() *viewQuery {
	if r == nil {
		return new(viewQuery)
	}
	return r.queries.New()
}

// New returns an empty view.
func (r *ViewRoom) New() *View {
	if r == nil {
		return new(View)
	}
	return r.views.New()
}

// Reads returns room for so many of a view's reads.
func (r *ViewRoom) Reads(n int) []session.Counted {
	if r == nil {
		return make([]session.Counted, n)
	}
	return r.reads.Make(n)
}

// Reset takes back all the views.
func (r *ViewRoom) Reset() {
	r.queries.Reset()
	r.views.Reset()
	r.reads.Reset()
}
