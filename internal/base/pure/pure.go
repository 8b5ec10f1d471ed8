// Package pure keeps a bug in a parser, a patch or a search from ending the node.
//
// It is only for work whose caller throws away all that it may have changed. A panic anywhere else must
// stop the node, which could otherwise go on with broken state: see package assert.
package pure

import (
	"cmp"
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"readgate"
)

// ErrPanicked is what a panic becomes.
var ErrPanicked = &readgate.Refusal{
	Code:   readgate.InternalError,
	Detail: "This request met a bug in the server and applied nothing; do the same in another way, such as by reading or writing the whole shard, and tell the operator.",
}

// Logger is where panics are reported. If it is not set, that is slog's default.
var Logger atomic.Pointer[slog.Logger]

// Do does some work, and returns ErrPanicked if that panics.
func Do(work func()) (err error) {
	defer Recover(&err)
	work()
	return nil
}

// Recover is deferred by a function that does only such work. If that panics, it sets the function's error.
func Recover(err *error) {
	if cause := recover(); cause != nil {
		*err = Report(cause)
	}
}

// Report logs what has been recovered, with the stack. It returns ErrPanicked.
func Report(cause any) error {
	cmp.Or(Logger.Load(), slog.Default()).Error("a request met a bug, and was refused", "cause", cause, "stack", string(debug.Stack()))
	return ErrPanicked
}
