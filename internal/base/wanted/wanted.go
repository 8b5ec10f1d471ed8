// Package wanted lets a context say whether the change that it is for may still be begun.
//
// That is not the context's end. A change that has been begun must often be finished whatever becomes of its client,
// and a hang-up must be looked for at the last moment, which a channel that is closed a little later cannot do.
package wanted

import "context"

type key struct{}

// While returns a context whose change is wanted for as long as check returns nil. With no check it always is.
// check may be called from any goroutine.
func While(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, key{}, check)
}

// MayEnd reports whether the context has a check.
func MayEnd(ctx context.Context) bool {
	check, _ := ctx.Value(key{}).(func() error)
	return check != nil
}

// Check returns why the context's change is no longer wanted, or nil. Call it before each message that cannot be called back.
func Check(ctx context.Context) error {
	if check, _ := ctx.Value(key{}).(func() error); check != nil {
		return check()
	}
	return nil
}

// Ended returns a function that reports whether Check fails, or nil if it never does.
func Ended(ctx context.Context) func() bool {
	if !MayEnd(ctx) {
		return nil
	}
	return func() bool { return Check(ctx) != nil }
}
