package edge

import "readgate/internal/base/prefetch"

// A request's memory is seldom in this core's cache: another core used it last, or a megabyte of answers has gone
// through since. So each step prefetches the memory of the next requests, and their cache misses overlap. A pointer
// can be followed only once the object that holds it has been loaded, so each request is prefetched in three stages.

// prefetchFirst starts a step that is about to take some requests in turn.
func prefetchFirst(next []*Exchange) {
	for _, x := range next[:min(len(next), 3)] {
		prefetch.Object(x)
	}
}

// prefetchAhead is called before each request of that step, with those that follow it.
func prefetchAhead(next []*Exchange) {
	if len(next) > 2 {
		prefetch.Object(next[2])
	}
	if len(next) > 1 {
		x := next[1]
		prefetch.Object(x.conn)
		prefetch.Object(x.Req.Conn())
		x.Answer.Prefetch()
		x.Front.Prefetch()
		x.Caller.Delivery.Prefetch()
		x.fetch.reading.Prefetch()
		x.pass.Prefetch()
	}
	if len(next) > 0 {
		next[0].conn.Prefetch()
	}
}

// prefetchConns comes before a batch's connections are read.
func prefetchConns(ready []readyConn) {
	for _, c := range ready {
		prefetch.Object(c.conn)
	}
	for _, c := range ready {
		prefetch.Object(c.Conn)
	}
	for _, c := range ready {
		c.Prefetch()
	}
}
