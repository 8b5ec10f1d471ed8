package httpapi

import (
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/server/api"
	"readgate/internal/server/mcpapi"
)

// A commit that gets no outcome is sent again with its key, and its plan is as old as its first copy.
// The gateway dates the retry by that, so it must hear of the copies that never reached it.
//
// Some are refused before their session is known, which may take the cluster's settings and its tokens.
// Those are filed under what the request says of its sender, until a copy comes whose session is known.

// keepUnnamedFor bounds the harm of two senders that say the same and choose the same key: one rejection each.
const keepUnnamedFor = time.Hour

// noteRefusal takes the problem with which a request ends.
func (x *exchange) noteRefusal(p *api.Problem) {
	if x.event.Kind != KindCommit && x.event.Kind != KindMCP {
		return
	}
	switch {
	case retryable(p.Status):
		x.noteFirstCopy(x.postSoFar())
	case x.unread && (p.Code == api.TooSlow || x.conn.hasLeft()): // its upload broke off
		x.noteFirstCopy(nil)
	}
}

// postSoFar returns the body of an MCP post if that has been read, or fits the parser's buffer.
func (x *exchange) postSoFar() (body []byte) {
	switch {
	case x.event.Kind != KindMCP:
	case !x.unread && x.body != nil:
		body = *x.body
	case x.unread && x.parser != nil && x.skippable() && x.length <= x.in.Size():
		body, _ = x.in.Peek(x.length) // if it does not come, it has no key to go by
	}
	return body
}

// noteFirstCopy files the request's own key, and those of the calls in an MCP post.
func (x *exchange) noteFirstCopy(post []byte) {
	if x.parser != nil {
		x.key, _ = x.idempotencyKey() // a malformed one is refused when it comes again
	}
	arrived := x.caller.Arrived
	for _, key := range append(mcpapi.Keys(post), x.key) {
		switch {
		case key == "":
		case x.caller.Session != "":
			x.server.cfg.Gateway.Refused(x.caller.Session, key, arrived)
		case x.parser != nil:
			x.server.unnamed.Update(x.copyID(key), func(first time.Time, _ bool) time.Time {
				if time.Since(first) < keepUnnamedFor {
					return first
				}
				return arrived
			})
		}
	}
}

// recallFirstCopy tells the gateway of the copies that were refused before their session was known.
func (x *exchange) recallFirstCopy(post []byte) {
	if x.server.unnamed.Empty() {
		return
	}
	if len(post) > MaxHeaderBytes { // none so long was read then
		post = nil
	}
	for _, key := range append(mcpapi.Keys(post), x.key) {
		if first, ok := x.server.unnamed.Get(x.copyID(key)); ok && time.Since(first) < keepUnnamedFor {
			x.server.cfg.Gateway.Refused(x.caller.Session, key, first)
		}
	}
}

// copyID is the same for all copies of a request with a key.
func (x *exchange) copyID(key string) uint64 {
	id := xxh3.HashSeed(x.header.RequestURI(), xxh3.HashString(key))
	for _, header := range [...]string{"Agent-Session", "Authorization", "Proxy-Authorization"} {
		id = xxh3.HashSeed(x.header.Peek(header), id)
	}
	return id
}
