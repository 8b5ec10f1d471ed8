package edge

import (
	"bytes"
	"hash/maphash"
	"strconv"

	"readgate/internal/base/prefetch"
	"readgate/internal/server/api"
	"readgate/internal/server/identity"
)

// An agent's reads mostly differ only in the shard's name. Parsing the same headers again, and finding the same route and
// session in them, would be a third of the server's own work. So a connection remembers what its last plain read came to.
// A request that repeats it skips those steps and takes all the others: its token, its rights and its admission are checked as ever.

// A precedent is what a connection's last plain read came to. That was a GET, or else a post.
type precedent struct {
	shape  Shape
	get    ShardHandler
	post   RepeatedPost
	sender identity.Memo
}

// A ShardHandler is a Handler that needs nothing of its request's head but the shard's name, which is still percent-encoded.
type ShardHandler func(x *Exchange, name string) *api.Problem

// A RepeatedPost is the Front of the posts that repeat one which only read a shard. They are served as a GET is.
type RepeatedPost interface {
	Front
	// Takes reports whether Read can serve a post that has the precedent's head. It may keep no part of the body.
	Takes(x *Exchange, body []byte) bool
	Read(x *Exchange) *api.Problem
}

// A Shape is a keyed hash of the parts that some inputs have in common. It is 0 for an input that is like no other.
type Shape uint64

var shapeSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed(), maphash.MakeSeed()}

// ShapeOf takes up to three parts.
func ShapeOf(parts ...[]byte) (s Shape) {
	for i, part := range parts {
		s ^= Shape(maphash.Bytes(shapeSeeds[i], part))
	}
	return s
}

const headEnd = "\r\n\r\n"

// splitRequest takes all the input that has come on a connection. What varies is the name in a GET, and the body of a short post.
func splitRequest(input []byte) (_ Shape, varies []byte) {
	switch {
	case bytes.HasPrefix(input, []byte("GET /")):
		return splitGet(input)
	case bytes.HasPrefix(input, []byte("POST /")) && len(input) <= MaxNoticeBytes:
		return splitPost(input)
	}
	return 0, nil
}

func splitGet(input []byte) (_ Shape, name []byte) {
	from := bytes.Index(input, []byte(ShardsPath)) + len(ShardsPath)
	if from < len(ShardsPath) || !bytes.HasSuffix(input, []byte(headEnd)) {
		return 0, nil
	}
	to := from
	for input[to] > ' ' && input[to] < 0x7f && input[to] != '?' && input[to] != '#' {
		to++
	}
	if to == from || !bytes.HasPrefix(input[to:], []byte(" HTTP/1.1\r\n")) {
		return 0, nil
	}
	return ShapeOf(input[:from], input[to:]), input[from:to]
}

// splitPost leaves the stated length out of the shape, if it is that of the body.
func splitPost(input []byte) (_ Shape, body []byte) {
	const name = "\r\nContent-Length: "
	head, body, _ := bytes.Cut(input, []byte(headEnd))
	at := bytes.Index(head, []byte(name))
	if at < 0 {
		at = bytes.Index(head, []byte("\r\ncontent-length: "))
	}
	if at < 0 || len(body) == 0 {
		return 0, nil
	}
	from := at + len(name)
	rest, stated := bytes.CutPrefix(head[from:], strconv.AppendInt(make([]byte, 0, 8), int64(len(body)), 10))
	if !stated {
		return 0, nil
	}
	return ShapeOf(head[:from], rest), body
}

// SetPrecedent says that serve would do for any GET which differs from this one only in the shard's name.
func SetPrecedent(x *Exchange, serve ShardHandler) {
	if x.Req.IsGet && x.variesBytes == len(x.Target.Path)-len(ShardsPath) && x.Front == (Plain{}) {
		precedent{get: serve}.set(x)
	}
}

// SetPrecedent says that a front may be offered any post which differs from this one only in its body. That must have been read.
func (p Post) SetPrecedent(front RepeatedPost) {
	if x := p.x; x.Req.Header.IsPost() && x.variesBytes == x.Req.Length && !isAudited(x) {
		precedent{post: front}.set(x)
	}
}

func (p precedent) set(x *Exchange) {
	if x.shape == 0 || !x.Req.IsBare() || x.Target.Mounted || x.Target.Authority != "" || x.Event.TraceParent != "" {
		return
	}
	if sender, ok := x.server.identity.MemoOf(new(x.head()), x.Token, &x.Caller); ok {
		p.shape, p.sender = x.shape, sender
		x.conn.precedent = p
	}
}

// repeats reports whether a request that has been received repeats its connection's precedent, and if so returns what varies.
// It is then identified, and has no head to parse.
func (p *precedent) repeats(x *Exchange) (varies []byte, _ bool) {
	c := x.conn
	x.shape, varies = splitRequest(c.Received())
	x.variesBytes = len(varies)
	// A connection that may have more than this request needs its head, to file what follows.
	if x.shape == 0 || x.shape != p.shape || c.hidden != nil || c.busy != nil || x.server.arrivals.JustStalled(c.Began()) {
		return nil, false
	}
	return varies, (p.post == nil || p.post.Takes(x, varies)) && x.server.identity.Recall(&p.sender, &x.Caller, c.Began())
}

// route is Exchange.route for such a request.
func (p *precedent) route(x *Exchange, varies []byte) *api.Problem {
	var name string
	if p.post != nil {
		x.Front, x.Event.ReceivedBytes = p.post, len(varies)
	} else {
		name = string(varies)
	}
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
	if p.post != nil {
		return p.post.Read(x)
	}
	return p.get(x, name)
}

func (p *precedent) prefetch() {
	if prefetch.Text(p.sender.Session()); p.post != nil {
		p.post.Prefetch()
	}
}
