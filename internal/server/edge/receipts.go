package edge

import (
	"cmp"
	"regexp"
	"strconv"

	"readgate/internal/server/api"
)

const receiptHeader = "Rejection-Receipt"

// prefersDiffs matches that preference in a Prefer header (RFC 7240), and its number of bytes.
var prefersDiffs = regexp.MustCompile(`(?i)(?:^|,)\s*diffs\s*(?:=\s*"?(\d+)"?\s*)?(?:$|[,;])`)

// CutReceipt takes a receipt's line out of a commit's body, if the cluster shows changes. It uses the body's memory.
func (x *Exchange) CutReceipt(body []byte) []byte {
	if x.Caller.ReceiptInBody = x.server.cfg.Gateway.ShowsChanges(); x.Caller.ReceiptInBody {
		body, x.change.receiptLine = api.CutReceipt(body)
	}
	return body
}

// Wish returns what the request says of changes in a rejection, or else a default.
func (x *Exchange) Wish(otherwise api.Wish) api.Wish {
	for _, value := range x.Req.Header.PeekAll("Prefer") {
		switch found := prefersDiffs.FindSubmatch(value); {
		case found == nil:
		case found[1] == nil:
			return api.Wish{Bytes: api.DefaultChangeBytes}
		default:
			bytes, _ := strconv.Atoi(string(found[1])) // too large a number gives the largest
			return api.Wish{Bytes: min(bytes, api.MaxChangeBytes)}
		}
	}
	return otherwise
}

// noteReceipt takes a commit's receipt from its header, or from its body, which may have none.
//
// A program gets changes only if it asks for them or echoes a receipt, or if the operator says so. One that fetches
// again instead would gain nothing, and be rejected for the version that it was shown.
func (x *Exchange) noteReceipt(intent *Intent) *api.Problem {
	c := &x.Caller
	c.Receipt, c.ReceiptGoes = intent.Receipt, ` (in the body of a POST to /v1/commits, or as the header `+receiptHeader+`)`
	c.Dealt = !intent.Mute
	p := c.TakeReceipt(x.change.receiptLine)
	for _, value := range x.Req.Header.PeekAll(receiptHeader) {
		p = cmp.Or(p, c.TakeReceipt(string(value)))
	}
	if p != nil {
		return p
	}
	var otherwise api.Wish
	if c.Receipt != "" || !intent.Mute && x.server.cfg.Gateway.ShowsChanges() {
		otherwise = api.Wish{Bytes: api.DefaultChangeBytes, Unasked: c.Receipt == ""}
	}
	c.Wish = x.Wish(otherwise)
	return nil
}
