package edge

import (
	"net/http"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/core/arrival"
	"readgate/internal/server/api"
	"readgate/internal/server/identity"
)

// A filing keeps the node's arrival.Table up to date with one request, in case that is the first copy
// of a commit. The gateway enters every commit that reaches it. So a request is entered here only if
// it waits on its way there, or is refused before then. Its steps are:
//
//	noteHead     once its route is known
//	noteWait     before each wait for its body, the cluster's tokens or its settings
//	noteRefusal  if it ends with a problem
//	complete     once it has shown all the keys that it ever will
//	release      once the table has those
type filing struct {
	unread   arrival.Unread
	callKeys []string // those in its body, if the table may have them
	shown    bool     // complete has been called
}

func (k Kind) mayCommit() bool { return k == KindCommit || k == KindCalls }

func (f *filing) noteHead(x *Exchange) {
	if !x.Req.Header.IsConnect() { // what follows that has no meaning until the tunnel is open
		fileFollowers(x)
	}
	x.conn.unmarkBusy()
	f.completeHalfHead(x)
	if !x.Event.Kind.mayCommit() {
		f.complete(x)
	}
}

func (f *filing) noteWait(x *Exchange) {
	if x.Req.InHead() {
		x.conn.fileHalfHead(x)
	}
	x.change.upload.enter(x)
	if !f.shown && x.Event.Kind.mayCommit() {
		f.add(x, nil)
		x.conn.hide(x, x.Event.Kind == KindCalls)
	}
	if f.unread.Read(); x.Event.Kind == KindCommit { // whose only key is in its head
		x.Req.Filed()
	}
}

// complete says that the request has no more keys to show. It may be called again, to enter the
// requests that have since been pipelined behind it.
func (f *filing) complete(x *Exchange) {
	if f.shown = true; x.Req.Header != nil {
		x.conn.hide(x, false)
	}
}

// release marks a complete request as read, so that commits stop waiting for it as a possible first copy. It is called
// when the request leaves its handler or its batch. For a commit the gateway does this, once it has entered the key.
func (f *filing) release(x *Exchange) {
	if f.shown {
		f.unread.Read()
		x.Req.Filed()
	}
}

// noteLeaving comes before release, for a request that leaves its batch. The gateway may have yet to see a post's commits.
func (f *filing) noteLeaving(x *Exchange) {
	if f.shown && x.Event.Kind == KindCalls && x.Event.Status == 0 && f.unread != (arrival.Unread{}) {
		f.addWhatCame(x)
	}
}

func (f *filing) noteRefusal(x *Exchange, p *api.Problem) {
	//sim:plant retry-forgets-first-copy insert f.withdraw(x); return
	switch {
	case !x.Event.Kind.mayCommit():
	case asksAgain(x, p):
		if partial := f.addWhatCame(x); x.Event.Kind == KindCalls && x.Req.Header != nil {
			x.Front.(Calls).TurnedAway(x, p, !partial)
		}
		f.turnAway(x, p)
	case x.Req.Unread() && (p.Code == api.TooSlow || x.conn.HasLeft()): // its upload broke off
		if f.addWhatCame(x) {
			x.server.arrivals.AddBrokenOff(entryWithSender(x))
		}
		f.turnAway(x, p)
	case p.Status != http.StatusUnauthorized: // after a 401 the same request may come with another token
		f.withdraw(x)
	}
}

// turnAway has the other nodes told of the request's entries, since its retry may go to any of them.
func (f *filing) turnAway(x *Exchange, p *api.Problem) {
	if keys := withOwnKey(x, f.callKeys); len(keys) > 0 {
		e := entryOf(x)
		if x.server.arrivals.TurnAway(e, keys...); e.Sender != 0 && p.Status == http.StatusServiceUnavailable {
			x.keepCopy(e, keys)
		}
	}
}

// addWhatCame enters the request under the keys that have come, and reports whether it is a post that may have more.
func (f *filing) addWhatCame(x *Exchange) (partial bool) {
	post := x.Post().SoFar()
	f.add(x, x.keysIn(post))
	return x.Event.Kind == KindCalls && x.Req.Unread() && len(post) != x.Req.Length
}

// add enters the request under its own key and those of some of its calls, and reports whether there were any.
func (f *filing) add(x *Exchange, callKeys []string) (keyed bool) {
	if callKeys != nil {
		f.callKeys = callKeys
	}
	keys := withOwnKey(x, callKeys)
	if len(keys) > 0 {
		x.server.arrivals.Add(entryOf(x), keys...)
	}
	return len(keys) > 0
}

// withdraw removes the entries of a request that its client will not send again as it is.
func (f *filing) withdraw(x *Exchange) {
	if keys := withOwnKey(x, f.callKeys); len(keys) > 0 {
		x.server.arrivals.Withdraw(entryWithSender(x), keys...)
	}
}

// withOwnKey adds the key in the request's head, if it has one, to those of its calls.
func withOwnKey(x *Exchange, callKeys []string) []string {
	if x.Req.Header != nil {
		x.change.key, _ = x.IdempotencyKey() // a malformed one is refused when it comes again
	}
	if x.change.key == "" {
		return callKeys
	}
	return append(callKeys, x.change.key)
}

// entryOf describes a request by its session, or by its sender if the session is not known yet.
func entryOf(x *Exchange) arrival.Entry {
	e := arrival.Entry{
		Span: x.server.cfg.Gateway.SpanSince(x.Caller.Arrived), Path: xxh3.HashString(x.Target.Path),
		IsPost: x.Event.Kind == KindCalls, Length: x.Req.Length,
	}
	if session := sessionOf(x); session != "" {
		e.Session = readgate.SessionID(session)
	} else if x.Req.Header != nil {
		e.Sender = x.server.sender(x.head())
	}
	return e
}

// entryWithSender is entryOf with the sender in any case, and an origin. That takes another pass over the head.
func entryWithSender(x *Exchange) arrival.Entry {
	e := entryOf(x)
	if e.Sender == 0 && x.Req.Header != nil {
		e.Sender = x.server.sender(x.head())
	}
	if session := sessionOf(x); session != "" {
		e.Origin = identity.OriginOf(session)
	} else if x.Req.Header != nil {
		e.Origin = x.server.identity.Origin(new(x.head()), x.server.NamingSoFar())
	}
	return e
}

// hide says where the connection, whose present request is x, may now have keys that the table lacks. inBody is set if x's own may have.
func (c *conn) hide(x *Exchange, inBody bool) {
	assert.That(c.exchange == x, "a connection hides keys under its present request")
	places := arrival.Places{Body: inBody, Pipeline: lookForFollowers(x)}
	places.Beyond = places.Pipeline && x.Req.FollowersCutShort()
	switch old := c.hidden; {
	case places == arrival.Places{}:
		c.server.arrivals.Show(old)
		c.hidden = nil
	case old == nil || old.Places != places:
		c.hidden = c.server.arrivals.Hide(entryWithSender(x), places) // first, so that a commit which waits finds one or the other
		c.server.arrivals.Show(old)
	}
}
