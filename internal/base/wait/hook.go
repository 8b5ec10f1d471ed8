package wait

import "context"

// One goroutine serves many requests in turn, so none of them may block it. Whatever is
// about to block on a request's behalf, or to compute for long, first calls Before. The
// goroutine then hands its other requests to a new one, and stays with this request alone.
//
// A missing call delays the other requests, and cannot make an answer wrong.

// A Sharer is a request that may share its goroutine with others.
type Sharer interface {
	// GoAlone returns once no other request depends on the calling goroutine.
	GoAlone()
}

// Shared is a request's context, with the request in it. It needs no allocation of its own.
type Shared struct {
	context.Context
	Sharer Sharer
}

type sharerKey struct{}

// Value implements context.Context.
func (s *Shared) Value(key any) any {
	if key == (sharerKey{}) {
		return s.Sharer
	}
	return s.Context.Value(key)
}

// SharerOf returns the request that ctx belongs to, or nil.
func SharerOf(ctx context.Context) Sharer {
	sharer, _ := ctx.Value(sharerKey{}).(Sharer)
	return sharer
}

// Before frees the calling goroutine to block for ctx's request. Call it also before
// giving ctx to other goroutines.
func Before(ctx context.Context) {
	if sharer := SharerOf(ctx); sharer != nil {
		sharer.GoAlone()
	}
}
