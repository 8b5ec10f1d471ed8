package edge

// A request is as old as its first byte, though the rest of its head may be slow or never come. Until that is whole, the node knows
// neither its key nor its token for sure. So it counts as no witness for whoever the request may be from; see arrival.Table.Unread.
// If the lines that have come show a key, they are also entered as a first copy.

import (
	"net/http"
	"slices"

	"readgate/internal/core/arrival"
)

// A halfHead is what the table of arrivals has of a connection's present request, while its head is not whole.
type halfHead struct {
	hidden *arrival.Hidden
	origin uint64
	entry  arrival.Entry
	keys   []string
}

// fileHalfHead comes before each wait for more of a head.
func (c *conn) fileHalfHead(x *Exchange) {
	if !x.Req.MayHaveMethod(http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete) {
		c.replaceHalfHead(nil)
		return
	}
	//sim:probe half a head was filed
	s, half := c.server, &halfHead{origin: c.peer.Origin()}
	if header := x.Req.WholeLines(); header != nil {
		half.entry, half.keys = c.firstCopyIn(header, nil)
		var t Target
		kind := c.match(header, &t).Kind
		half.origin = s.identity.Origin(new(c.headOf(header, &t, kind)), s.NamingSoFar())
	}
	half.hidden = s.arrivals.Hide(arrival.Entry{Span: s.cfg.Gateway.SpanSince(c.Arrived()), Sender: half.origin}, arrival.Places{Beyond: true})
	c.replaceHalfHead(half)
}

// replaceHalfHead takes the earlier entries out of the table, once those that stand for the request from now on are in it.
func (c *conn) replaceHalfHead(next *halfHead) {
	table, old := c.server.arrivals, c.half
	if c.half = next; next != nil {
		table.Add(next.entry, next.keys...)
	}
	if old == nil {
		return
	}
	if next == nil || next.entry.Sender != old.entry.Sender || !slices.Equal(next.keys, old.keys) {
		table.Withdraw(old.entry, old.keys...)
	}
	table.Show(old.hidden)
}

// completeHalfHead follows a head that has come whole after all.
func (f *filing) completeHalfHead(x *Exchange) {
	half := x.conn.half
	if half == nil {
		return
	}
	if x.Event.Kind.mayCommit() {
		f.add(x, nil)
		x.conn.hide(x, x.Event.Kind == KindCalls)
		if entryOf(x).Sender == half.entry.Sender && slices.Contains(half.keys, x.change.key) {
			half.keys = nil // that entry is now the request's own
		}
	}
	x.conn.replaceHalfHead(nil)
}

// endHalfHead follows a head that could not be read. Its client may send the same request again, unless it is told that the request is bad.
func (c *conn) endHalfHead(x *Exchange) {
	if !x.Req.HeadBrokeOff() {
		c.replaceHalfHead(nil)
		return
	}
	if c.fileHalfHead(x); c.half != nil {
		c.server.arrivals.TurnAway(c.half.entry, c.half.keys...)
		c.server.arrivals.Abandon(c.half.hidden)
		c.half = nil
	}
}
