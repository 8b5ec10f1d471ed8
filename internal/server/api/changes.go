package api

import (
	"context"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
)

// The most text that the changes in one rejection have, by default and at all.
const (
	DefaultChangeBytes = 16 << 10
	MaxChangeBytes     = 256 << 10
)

// ReceiptLine begins the line of a body that has a receipt.
const ReceiptLine = "readgate-receipt:"

// A Wish says how much text a caller wants in the changes of a rejection. The zero value wants none.
type Wish struct {
	Bytes int
	// Unasked is as in a gateway.OfferRequest.
	Unasked bool
}

// A Change shows the current state of a stale read. Exactly one of its last three members is set.
type Change struct {
	Subject
	Version readgate.Shown `json:"version"`
	Diff    string         `json:"diff,omitzero"` // from the version that was read
	Content *string        `json:"content,omitzero"`
	Absent  bool           `json:"absent,omitzero"`
}

// addChanges has a rejection show what has changed, if that is wanted and can be done.
func (c *Caller) addChanges(ctx context.Context, finished gateway.Committing, p *Problem) {
	if c.Wish.Bytes == 0 || p.Code != StaleRead || p.Hidden > 0 {
		return
	}
	c.GoAlone()
	var changes []Change
	id := c.Gateway.Offer(ctx, finished, &c.Outcome, gateway.OfferRequest{Unasked: c.Wish.Unasked, Dealt: c.Dealt, Render: func(found []gateway.Change) bool {
		changes = render(p.Stale, found, c.Wish.Bytes)
		return changes != nil
	}})
	if id == 0 || c.Grant.Check(ctx) != nil {
		return
	}
	var names []string
	for _, s := range p.Stale {
		names = append(names, s.Shard)
	}
	names = slices.Compact(names)
	p.Changes, p.Receipt = changes, receiptOf(c.Session, id)
	p.Detail = fmt.Sprintf(`Nothing was written, because %s changed after you read it: "changes" shows all that has changed, so do not fetch it again, but revise your plan, `+
		`then send a new commit with this "receipt"%s, the new "version" of any shard whose version you give, and a new idempotency key if you use one.`, some(names), c.ReceiptGoes)
	if c.ReceiptInBody {
		p.Detail = fmt.Sprintf(`Nothing was written, because %s changed after you read it: "changes" shows all that has changed, so do not fetch it again, but revise your plan, `+
			`then send your new text, with a new idempotency key if you use one, and with this as its first line, which is not stored: %s %s`, some(names), ReceiptLine, p.Receipt)
	}
}

// render returns nil if any change is not text, or if together they have too much.
func render(stale []Stale, found []gateway.Change, roomBytes int) (changes []Change) {
	for i, f := range found {
		change := Change{Subject: stale[i].Subject, Version: f.Now.Version, Absent: !f.Now.Exists}
		if f.Now.Exists && f.Held.Exists {
			change.Diff, _ = Unified(change.Shard, f.Held, f.Now)
		}
		if f.Now.Exists && (change.Diff == "" || len(change.Diff) > roomBytes) {
			text, isText := charset.Decode(f.Now.ContentType, f.Now.Content)
			if !isText || len(text) > roomBytes {
				return nil
			}
			change.Diff, change.Content = "", new(string(text))
			roomBytes -= len(text)
		}
		changes, roomBytes = append(changes, change), roomBytes-len(change.Diff)
	}
	return changes
}

// A receipt is an offer's ID and two bytes that check it against its session, so that a slip in copying
// it gets an error and costs no attempt. Its letters and digits are hard to mistake for each other.
var receiptEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

func receiptOf(session string, id event.OfferID) string {
	secret := binary.LittleEndian.AppendUint64(nil, uint64(id))
	check := readgate.KeyID(readgate.SessionID(session), string(secret))
	return receiptEncoding.EncodeToString(append(secret, check[:2]...))
}

// echoed returns the offer whose receipt the caller has given, or 0.
func (c *Caller) echoed() (event.OfferID, *Problem) {
	receipt := strings.ToLower(strings.Trim(c.Receipt, `" `))
	if receipt == "" {
		return 0, nil
	}
	if raw, err := receiptEncoding.DecodeString(receipt); err == nil && len(raw) > 8 {
		if id := event.OfferID(binary.LittleEndian.Uint64(raw)); receiptOf(c.Session, id) == receipt {
			return id, nil
		}
	}
	return 0, Problemf(BadRequest, `Nothing was written, because %.40q is no receipt that this session was given: copy the "receipt" of your last rejection exactly, or leave it out.`, c.Receipt)
}
