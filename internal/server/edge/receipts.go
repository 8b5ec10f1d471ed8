package edge

import (
	"regexp"
	"strconv"

	"readgate/internal/server/api"
)

const receiptHeader = "Rejection-Receipt"

// prefersDiffs matches that preference in a Prefer header (RFC 7240), and its number of bytes.
var prefersDiffs = regexp.MustCompile(`(?i)(?:^|,)\s*diffs\s*(?:=\s*"?(\d+)"?\s*)?(?:$|[,;])`)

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
// A program gets changes only if it asks for them, or echoes a receipt. One that fetches
// again instead would gain nothing, and be rejected for the version that it was shown.
func (x *Exchange) noteReceipt(inBody string) *api.Problem {
	c := &x.Caller
	c.Receipt, c.ReceiptGoes = inBody, ` (in the body of a POST to /v1/commits, or as the header `+receiptHeader+`)`
	for _, value := range x.Req.Header.PeekAll(receiptHeader) {
		if c.Receipt != "" && c.Receipt != string(value) {
			return api.Problemf(api.BadRequest, "Nothing was written, because the request has two receipts: send only that of your last rejection.")
		}
		c.Receipt = string(value)
	}
	var otherwise api.Wish
	if c.Receipt != "" {
		otherwise.Bytes = api.DefaultChangeBytes
	}
	c.Wish = x.Wish(otherwise)
	return nil
}
