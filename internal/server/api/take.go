package api

import (
	"cmp"
	"context"
	"strings"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/part"
)

// A JSONTake is the request of a take: from a folder, or of a line.
type JSONTake struct {
	From string `json:"from"`
	To   string `json:"to"`

	Shard string  `json:"shard"`
	Old   string  `json:"old"`
	New   *string `json:"new"`

	Receipt string `json:"receipt"`
}

// DecodeTake reads the JSON form of a take.
func DecodeTake(body []byte) (*JSONTake, *Problem) {
	take := new(JSONTake)
	return take, DecodeJSON(WithoutBOM(body), take, `The body is not a take (%s): send UTF-8 JSON such as {"from": "open/", "to": "doing/ann/"}.`)
}

// Taken is the answer to an accepted take.
type Taken struct {
	Accepted
	// Line is set for the take of a line, in place of the shard and its content.
	Line  string `json:"line,omitzero"`
	Shard string `json:"shard,omitzero"`
	// Content is left out if the shard has changed since, and Detail then says so.
	Content     *string `json:"content,omitzero"`
	ContentType string  `json:"content_type,omitzero"`
	Encoding    string  `json:"encoding,omitzero"`
	Text        string  `json:"text,omitzero"` // see Text.Legible
	Detail      string  `json:"detail,omitzero"`
}

// BeginTake is BeginCommit for a take. Unless it fails, call FinishTake.
func (c *Caller) BeginTake(ctx context.Context, round *gateway.Round, key string, take *JSONTake) (gateway.Committing, *Problem) {
	if take.Shard != "" || take.Old != "" {
		return c.beginLineTake(ctx, round, key, take)
	}
	if p := cmp.Or(c.HasSession(), checkKey(key), c.checkFolder("from", take.From), c.checkFolder("to", take.To), needKey(key, "a take")); p != nil {
		return gateway.Committing{}, p
	}
	if strings.HasPrefix(take.To, take.From) {
		return gateway.Committing{}, Problemf(BadRequest, `Nothing was taken, because %q lies within %q, where it could be taken again: give "to" a folder outside it.`, take.To, take.From)
	}
	return c.begin(ctx, round, key, nil, &readgate.Take{From: take.From, To: take.To})
}

func (c *Caller) beginLineTake(ctx context.Context, round *gateway.Round, key string, take *JSONTake) (gateway.Committing, *Problem) {
	p := cmp.Or(c.HasSession(), needKey(key, "a take"))
	switch {
	case p != nil:
	case take.From != "" || take.To != "" || take.Old == "" || take.New == nil:
		p = Problemf(BadRequest, `Nothing was taken: give either "from" and "to", or "shard", "old" and "new".`)
	case strings.ContainsAny(take.Old+*take.New, "\r\n") || max(len(take.Old), len(*take.New)) > part.MaxQuestionBytes:
		p = Problemf(BadRequest, `Nothing was taken: give "old" and "new" at most %d bytes each, without a line break.`, part.MaxQuestionBytes)
	case strings.Contains(*take.New, take.Old):
		p = Problemf(BadRequest, `Nothing was taken, because the line could be taken again: give a "new" that does not contain "old", and that names you.`)
	default:
		return c.BeginCommit(ctx, round, key, []readgate.Write{{Shard: take.Shard, Kind: readgate.TakeLine, Edits: []readgate.Replacement{{Old: take.Old, New: *take.New}}}})
	}
	return gateway.Committing{}, p
}

func (c *Caller) checkFolder(member, prefix string) *Problem {
	switch {
	case prefix == "" || !readgate.ValidPrefix(prefix):
		return Problemf(BadName, `Nothing was taken, because %.80q is not a folder: give %q one that ends in a slash, such as "open/".`, prefix, member)
	case !c.Grant.MayWrite(prefix):
		return Problemf(Forbidden, "Your token may not write all of %q: keep to the folders %q.", prefix, c.Grant.Write)
	}
	return c.checkSecret(prefix)
}

// FinishTake returns what a take has taken. The answer is a fetch, and must be delivered like one.
func (c *Caller) FinishTake(ctx context.Context, committing gateway.Committing) (Taken, *Problem) {
	defer committing.Release()
	c.GoAlone()
	if _, p := c.finish(ctx, committing); p != nil {
		return Taken{}, p
	}
	taken := Taken{Accepted: c.Accepted(), Shard: c.Outcome.Taken}
	if len(c.Writes) > 0 { // a take from a folder brings none
		taken.Shard, taken.Line = "", c.Outcome.Taken
	}
	doc, receipt, err := c.Gateway.FetchTaken(ctx, committing, &c.Outcome)
	if err == nil && !doc.Exists {
		taken.Detail = "This has changed since you took it: read it before you go on."
		return taken, nil
	}
	if c.took(ctx, receipt, err) != nil { // any refusal but a 503 would say that nothing was taken
		return Taken{}, Problemf(readgate.Unavailable, "The take was made, but its answer cannot be shown just now: send the same request again, with the same idempotency key.")
	}
	if taken.Line != "" {
		return taken, nil
	}
	text := TextOf(&doc)
	taken.Encoding, taken.Text = text.Encoding, text.Legible
	taken.Content, taken.ContentType = new(string(text.Content)), strings.ToValidUTF8(doc.ContentType, "?")
	return taken, nil
}
