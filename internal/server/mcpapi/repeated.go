package mcpapi

// An agent's calls of read mostly differ only in their IDs and shards. A post that differs from its connection's
// last read in nothing else would parse in the same way, so it is not parsed; see edge's precedent.go.

import (
	"bytes"
	"cmp"
	"net/http"
	"unicode/utf8"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// maxRepeatedIDBytes has room for a UUID.
const maxRepeatedIDBytes = 40

// A repeatedRead is the edge.RepeatedPost of one connection.
type repeatedRead struct {
	edge.Plain
	shape   edge.Shape
	client  []byte // the Mcp-Session-Id
	version string // of the protocol

	// These are of the post that is being served.
	id      [maxRepeatedIDBytes]byte
	idBytes int
	heading heading
	busy    *api.Problem // stands in for its refusal
}

// offerPrecedent follows a post that has come to the read of one whole shard, and to nothing else.
func offerPrecedent(x *edge.Exchange, body []byte, m *message) {
	// Each name can then be spelled in only one way, and so is the one that the parser has found.
	if bytes.IndexByte(body, '\\') >= 0 || bytes.Count(body, []byte(`"id"`)) != 1 || bytes.Count(body, []byte(`"shard"`)) != 1 {
		return
	}
	if shape, _, _ := splitRead(body); shape != 0 {
		x.Post().SetPrecedent(&repeatedRead{shape: shape, client: bytes.Clone(x.Req.Header.Peek(clientHeader)), version: m.Params.Meta.Version})
	}
}

// splitRead returns the JSON of a post's ID and shard, and the shape of the rest.
func splitRead(body []byte) (_ edge.Shape, id, shard []byte) {
	a, b := plainValue(body, `"id":`)
	c, d := plainValue(body, `"shard":`)
	if id, shard = body[a:b], body[c:d]; a == b || b-a > maxRepeatedIDBytes || c == d || shard[0] != '"' {
		return 0, nil, nil
	}
	if c < a {
		a, b, c, d = c, d, a, b
	}
	if b > c {
		return 0, nil, nil
	}
	return edge.ShapeOf(body[:a], body[b:c], body[d:]), id, shard
}

// plainValue finds the value after a member's name, if that is a natural number, or a string that has no escape and needs none.
func plainValue(body []byte, name string) (from, to int) {
	_, rest, _ := bytes.Cut(body, []byte(name))
	rest = bytes.TrimPrefix(rest, []byte(" "))
	from = len(body) - len(rest)
	if digits := len(rest) - len(bytes.TrimLeft(rest, "0123456789")); digits == 1 || digits > 1 && rest[0] != '0' {
		return from, from + digits
	}
	if !bytes.HasPrefix(rest, []byte(`"`)) {
		return 0, 0
	}
	for i, b := range rest[1:] {
		if b == '"' && utf8.Valid(rest[:i+1]) {
			return from, from + i + 2
		} else if b < ' ' || b == '\\' || b == '"' {
			break
		}
	}
	return 0, 0
}

func (r *repeatedRead) Takes(x *edge.Exchange, body []byte) bool {
	shape, id, shard := splitRead(body)
	if shape != r.shape {
		return false
	}
	r.idBytes, r.heading.Shard, r.busy = copy(r.id[:], id), string(shard[1:len(shard)-1]), nil
	return !x.Caller.Gateway.InParts(r.heading.Shard)
}

func (r *repeatedRead) Read(x *edge.Exchange) *api.Problem {
	x.Caller.Call, x.Caller.Dealt = callID(r.client, r.id[:r.idBytes]), true
	return x.Read(edge.Read{Shard: r.heading.Shard, Encoded: true, Show: showRepeated})
}

func showRepeated(x *edge.Exchange, doc readgate.ShownDocument) *api.Problem {
	r := x.Front.(*repeatedRead)
	out, p := r.heading.show(x.Event.Shard, doc)
	if p == nil {
		r.send(x, out, false)
	}
	return p
}

func (r *repeatedRead) Prefetch() { prefetch.Object(r) }

func (r *repeatedRead) Failed(x *edge.Exchange, p *api.Problem) {
	if p.Code == readgate.Overloaded {
		r.busy = withWait(x, p)
	}
}

// Refuse gives the problem as the tool's result. Observers are shown p itself.
func (r *repeatedRead) Refuse(x *edge.Exchange, p *api.Problem) {
	r.send(x, output{about: cmp.Or(r.busy, p)}, true)
	x.Event.Status, x.Event.Code = p.Status, p.Code
}

func (r *repeatedRead) send(x *edge.Exchange, out output, isError bool) {
	m, room := message{ID: r.id[:r.idBytes]}, x.Post().Room()
	m.Params.Meta.Version = r.version
	body := appendOutput((*room)[:0], &m, out, isError)
	if cap(body) <= maxKeptBytes {
		*room = body
	}
	x.Begin(http.StatusOK)
	x.Send(edge.JSONType, body)
}
