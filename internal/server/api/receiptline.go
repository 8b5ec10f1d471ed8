package api

import "regexp"

// receiptLine matches a receipt as the first line of a text, as a model may spell it. A byte-order mark may come before it.
var receiptLine = regexp.MustCompile(`(?i)^(\x{feff}?)` + ReceiptLine + `[ \t]*(\S*)[ \t]*(?:\r?\n|$)`)

// CutReceipt takes such a line out of a text, whose memory it uses.
func CutReceipt(text []byte) (rest []byte, receipt string) {
	found := receiptLine.FindSubmatch(text)
	if found == nil {
		return text, ""
	}
	mark, from := found[1], len(found[0])-len(found[1])
	receipt = string(found[2])
	copy(text[from:], mark)
	return text[from:], receipt
}

// TakeReceipt notes one more place in which a commit may have given its receipt.
func (c *Caller) TakeReceipt(receipt string) *Problem {
	if c.Receipt != "" && receipt != "" && c.Receipt != receipt {
		return Problemf(BadRequest, "Nothing was written, because the request has two receipts: send only that of your last rejection.")
	} else if receipt != "" {
		c.Receipt = receipt
	}
	return nil
}
