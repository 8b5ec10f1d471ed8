package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"

	"github.com/goccy/go-json/jsontext"

	"readgate"
	"readgate/internal/gateway"
)

// The number of names on a page of a listing.
const (
	DefaultPageNames = 1000
	MaxPageNames     = 10000
)

// read returns the current version of a shard, which may not exist, and records it for the session.
func (c *Caller) read(ctx context.Context, shard string, diffFrom readgate.Shown) (readgate.ShownDocument, *Problem) {
	doc, receipt, err := c.Gateway.Read(ctx, gateway.ReadRequest{Session: c.Session, Named: c.Named, Shard: shard, DiffFrom: diffFrom, Dealt: c.Dealt, Proxied: c.Proxied, Call: c.Call, Senders: c.Source.Senders(), Arrived: c.Arrived})
	if p := c.took(ctx, receipt, err); p != nil {
		return readgate.ShownDocument{}, p
	}
	return doc, nil
}

// BeginRead adds a read to a round, and supplies the request's session and call.
// Unless it fails, call FinishRead once the round has been submitted.
func (c *Caller) BeginRead(ctx context.Context, round *gateway.Round, r *gateway.Reading, request gateway.ReadRequest) *Problem {
	if p := c.mayRead(request.Shard); p != nil {
		return p
	}
	if p := c.mayAsk(request.Shard, request.Question); p != nil {
		return p
	}
	request.Session, request.Named, request.Call, request.Senders, request.Arrived, request.Sharer = c.Session, c.Named, c.Call, c.Source.Senders(), c.Arrived, c.Sharer
	request.Proxied = c.Proxied
	request.Dealt = c.Dealt && request.Question == ""
	if err := c.Gateway.BeginRead(ctx, round, r, request); err != nil {
		return ProblemOf(err)
	}
	return nil
}

// FinishRead returns the version that was recorded, which may not exist. Its content is good until r is released.
func (c *Caller) FinishRead(ctx context.Context, r *gateway.Reading) (readgate.ShownDocument, *Problem) {
	doc, err := c.Gateway.FinishRead(ctx, r)
	if p := c.took(ctx, r.Receipt, err); p != nil {
		return readgate.ShownDocument{}, p
	}
	return doc, nil
}

// took keeps the receipt of a read that may be shown. It may have been held for longer than its token has lasted.
func (c *Caller) took(ctx context.Context, receipt gateway.Receipt, err error) *Problem {
	if err != nil {
		return ProblemOf(err)
	}
	if !c.Grant.Holds() {
		c.GoAlone()
		if err := c.Grant.Check(ctx); err != nil {
			c.Gateway.Settle(receipt, false)
			return ProblemOf(err)
		}
	}
	c.Delivery.Add(receipt)
	return nil
}

// Absent returns the problem that answers a read of a shard that does not exist.
func Absent(shard string) *Problem {
	return Problemf(NotFound, "There is no shard %q: check the name in a listing, or write to it to create it.", shard)
}

func (c *Caller) mayRead(shard string) *Problem {
	if p := c.HasSession(); p != nil {
		return p
	}
	if p := cmp.Or(c.checkSecret(shard), checkShard(shard)); p != nil {
		return p
	}
	if !c.Grant.MayRead(shard) {
		return c.unreadable(shard)
	}
	return nil
}

func (c *Caller) unreadable(name string) *Problem {
	return Problemf(Forbidden, "Your token may not read %q: keep to the folders %q.", name, slices.Concat(c.Grant.Read, c.Grant.Write))
}

// A Listing is one page of the names under a prefix.
type Listing struct {
	Shards []string `json:"shards"`
	Next   *string  `json:"next"` // the cursor of the next page, if there is one
}

// AppendJSON adds the listing as JSON. That is faster than by reflection.
func (l Listing) AppendJSON(out []byte) []byte {
	out = append(out, `{"shards":[`...)
	for i, name := range l.Shards {
		if i > 0 {
			out = append(out, ',')
		}
		out, _ = jsontext.AppendQuote(out, name) // every name is valid text
	}
	if l.Next == nil {
		return append(out, `],"next":null}`...)
	}
	out, _ = jsontext.AppendQuote(append(out, `],"next":`...), *l.Next)
	return append(out, '}')
}

// List returns a page of names and records the listing for the session.
//
// The token must cover the whole prefix. Filtering a wider listing would not
// do: it would go stale whenever a hidden shard was created, and so reveal it.
func (c *Caller) List(ctx context.Context, prefix, cursor string, limit int) (Listing, *Problem) {
	return c.list(ctx, prefix, cursor, limit, false)
}

// Page is List for a protocol that has cursors of its own. It supplies the request's session and call.
func (c *Caller) Page(ctx context.Context, request gateway.ListRequest) (gateway.Page, *Problem) {
	if p := c.mayList(request.Prefix); p != nil {
		return gateway.Page{}, p
	}
	request.Session, request.Named, request.Call, request.Senders, request.Arrived = c.Session, c.Named, c.Call, c.Source.Senders(), c.Arrived
	request.Proxied = c.Proxied
	page, receipt, err := c.Gateway.List(ctx, request)
	return page, c.took(ctx, receipt, err)
}

func (c *Caller) mayList(prefix string) *Problem {
	return cmp.Or(c.HasSession(), c.mayReadFolder(prefix))
}

func (c *Caller) mayReadFolder(prefix string) *Problem {
	switch {
	case !readgate.ValidPrefix(prefix):
		return Problemf(BadName, "%.80q is not a folder: use an empty prefix, or a shard name's folders ending in a slash, such as \"plans/\".", prefix)
	case !c.Grant.MayRead(prefix):
		return c.unreadable(prefix)
	}
	return c.checkSecret(prefix)
}

// Glance describes shards that Page has just returned, as of its position. Each then counts as read, like a HEAD.
func (c *Caller) Glance(ctx context.Context, shards []string, at readgate.Position) ([]gateway.Listed, *Problem) {
	changes, receipts, err := c.Gateway.Glance(ctx, gateway.GlanceRequest{Session: c.Session, Named: c.Named, Shards: shards, At: at, Arrived: c.Arrived})
	if err != nil {
		return nil, ProblemOf(err)
	}
	for _, receipt := range receipts {
		c.Delivery.Add(receipt)
	}
	if err := c.Grant.Check(ctx); err != nil {
		return nil, ProblemOf(err)
	}
	return changes, nil
}

func (c *Caller) list(ctx context.Context, prefix, cursor string, limit int, shallow bool) (Listing, *Problem) {
	after, ok := resumeAfter(prefix, cursor)
	if !ok {
		return Listing{}, cmp.Or(c.mayList(prefix), Problemf(BadRequest, "The cursor is not from a listing of %q: send the last page's \"next\" with the same prefix, or no cursor.", prefix))
	}
	page, p := c.Page(ctx, gateway.ListRequest{Prefix: prefix, After: after, Limit: limit, Shallow: shallow})
	if p != nil {
		return Listing{}, p
	}
	listing := Listing{Shards: page.Shards}
	if page.More && len(page.Shards) > 0 {
		listing.Next = new(base64.RawURLEncoding.EncodeToString([]byte(page.Shards[len(page.Shards)-1])))
	}
	return listing, nil
}
