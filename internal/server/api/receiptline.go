package api

import (
	"cmp"
	"regexp"

	"readgate"
)

// receiptLine matches a receipt as the first line of a text, as a model may spell it. A byte-order mark may come before it.
var receiptLine = regexp.MustCompile(`(?i)^(\x{feff}?)` + ReceiptLine + `[ \t]*(\S*)[ \t]*(?:\r?\n|$)`)

// HasReceipt reports whether a text begins with such a line.
func HasReceipt(text []byte) bool { return receiptLine.Match(text) }

// CutReceipt takes all such lines off the start of a text, whose memory it uses. It returns the first receipt, since a model puts its newest on top.
func CutReceipt(text []byte) (rest []byte, receipt string) {
	for found := receiptLine.FindSubmatch(text); found != nil; found = receiptLine.FindSubmatch(text) {
		mark, from := found[1], len(found[0])-len(found[1])
		receipt = cmp.Or(receipt, string(found[2]))
		copy(text[from:], mark)
		text = text[from:]
	}
	return text, receipt
}

// TakeReceiptIn takes one that begins the text of a write in JSON, if the cluster shows changes.
func (c *Caller) TakeReceiptIn(w *readgate.Write) *Problem {
	isText := w.Kind == readgate.Put || w.Kind == readgate.Append || w.Kind == readgate.Insert
	if !isText || w.Literal || !c.Gateway.ShowsChanges() {
		return nil
	}
	var receipt string
	w.Content, receipt = CutReceipt(w.Content)
	return c.TakeReceipt(receipt)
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
