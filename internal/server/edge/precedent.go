package edge

import (
	"bytes"
	"hash/maphash"

	"readgate/internal/base/prefetch"
	"readgate/internal/server/api"
	"readgate/internal/server/identity"
)

// An agent's GETs mostly differ only in the shard's name. Parsing the same headers again, and finding the same route and
// session in them, would be a third of the server's own work. So a connection remembers what its last plain GET came to.
// A request that repeats it skips those steps and takes all the others: its token, its rights and its admission are checked as ever.

// A shape is a keyed hash of a GET's head without the shard's name. It is 0 for any other input.
type shape uint64

// A precedent is what a connection's last plain GET came to.
type precedent struct {
	shape  shape
	serve  ShardHandler
	sender identity.Memo
}

// A ShardHandler is a Handler that needs nothing of its request's head but the shard's name, which is still percent-encoded.
type ShardHandler func(x *Exchange, name string) *api.Problem

var shapeSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// shapeOf takes all the input that has come on a connection.
func shapeOf(input []byte) (_ shape, name []byte) {
	const method, version, headEnd = "GET /", " HTTP/1.1\r\n", "\r\n\r\n"
	if !bytes.HasPrefix(input, []byte(method)) || !bytes.HasSuffix(input, []byte(headEnd)) {
		return 0, nil
	}
	from := bytes.Index(input, []byte(ShardsPath)) + len(ShardsPath)
	if from < len(ShardsPath) {
		return 0, nil
	}
	to := from
	for input[to] > ' ' && input[to] < 0x7f && input[to] != '?' && input[to] != '#' {
		to++
	}
	if to == from || !bytes.HasPrefix(input[to:], []byte(version)) {
		return 0, nil
	}
	return shape(maphash.Bytes(shapeSeeds[0], input[:from]) ^ maphash.Bytes(shapeSeeds[1], input[to:])), input[from:to]
}

// SetPrecedent says that serve would do for any request which differs from this one only in the shard's name.
func SetPrecedent(x *Exchange, serve ShardHandler) {
	c, t := x.conn, &x.Target
	if x.shape == 0 || x.nameBytes != len(t.Path)-len(ShardsPath) || !x.Req.IsBare() {
		return
	}
	if x.Front != (Plain{}) || t.Mounted || t.Authority != "" || x.Event.TraceParent != "" {
		return
	}
	if sender, ok := x.server.identity.MemoOf(new(x.head()), x.Token, &x.Caller); ok {
		c.precedent = precedent{x.shape, serve, sender}
	}
}

// repeats reports whether a request that has been received repeats its connection's precedent, and if so returns its shard's name.
// It is then identified, and has no head to parse.
func (p *precedent) repeats(x *Exchange) (name string, _ bool) {
	c := x.conn
	shape, raw := shapeOf(c.Received())
	x.shape, x.nameBytes = shape, len(raw)
	// A connection that may have more than this request needs its head, to file what follows.
	if shape == 0 || shape != p.shape || c.hidden != nil || c.busy != nil || x.server.arrivals.JustStalled(c.Began()) {
		return "", false
	}
	if !x.server.identity.Recall(&p.sender, &x.Caller, c.Began()) {
		return "", false
	}
	return string(raw), true
}

// route is Exchange.route for such a request.
func (p *precedent) route(x *Exchange, name string) *api.Problem {
	x.Req.SkipHead(x.conn.Conn)
	x.budget.startAt(x.conn.Began())
	x.Event.Kind = KindRead
	if x.filing.complete(x); !x.suitsRound() {
		x.GoAlone()
	}
	x.auditAsAgent(ShardsPath, name)
	if problem := x.admit(); problem != nil {
		return problem
	}
	return p.serve(x, name)
}

func (p *precedent) prefetch() { prefetch.Text(p.sender.Session()) }
