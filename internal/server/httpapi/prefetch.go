package httpapi

import "readgate/internal/base/prefetch"

// A batch's connections were last used by another core, or long ago. Each loop here follows one more
// pointer than the last, so that the misses of all its requests overlap.

// minPrefetched is the fewest requests for which that is worth the loops.
const minPrefetched = 4

func prefetchExchanges(exchanges []*exchange) {
	if len(exchanges) < minPrefetched {
		return
	}
	for _, x := range exchanges {
		prefetch.Object(x)
	}
	for _, x := range exchanges {
		x.answer.Prefetch()
		x.caller.Delivery.Prefetch()
	}
	prefetchConns(exchanges, func(x *exchange) *conn { return x.conn })
}

func prefetchConns[T any](requests []T, connOf func(T) *conn) {
	if len(requests) < minPrefetched {
		return
	}
	for _, r := range requests {
		prefetch.Object(connOf(r))
	}
	for _, r := range requests {
		prefetch.Object(connOf(r).Conn)
	}
	for _, r := range requests {
		connOf(r).Prefetch()
	}
}
