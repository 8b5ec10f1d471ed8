package compose

import (
	"cmp"
	"errors"
	"strings"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/base/pure"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/part"
	"readgate/internal/gateway/syntax"
)

// ambiguity refuses a write that may mean something else, if its base makes that likely.
// The protocol that carried the write cannot tell, since it does not see the shard at the commit's place in the order.
func (d *Draft) ambiguity(w Write) *readgate.Refusal {
	var because string
	switch {
	case w.Doubts == 0 || !d.doc.Exists:
		return nil
	case w.Doubts&readgate.MayBeBase64 != 0 && !d.baseIsText():
		because = `%q is not text and yours looks like base64: write its whole content with "encoding": "base64", or give "encoding": "literal" to store these very letters.`
	case w.Doubts&readgate.MayBeDiff != 0 && !strings.EqualFold(mediaType(w.ContentType), mediaType(d.doc.ContentType)):
		because = "the body is a diff by its Content-Type and %q is not: send the whole new content with its own type, or POST edits to /v1/commits."
	case w.Doubts&readgate.MayAddItem != 0:
		because = "a POST to %q would replace all of it, and not add to it: give each item a path of its own, or PUT the whole new content, or have the operator name this mount in --post-replaces."
	default:
		return nil
	}
	return refusal(readgate.AmbiguousWrite, "Nothing was written, because "+because, w.Shard)
}

func (d *Draft) baseIsText() bool {
	if d.isText == nil {
		_, isText := charset.Decode(d.doc.ContentType, d.doc.Content)
		d.isText = &isText
	}
	return *d.isText
}

// unstorable refuses a write for what it has made of its base, whatever its kind.
func (d *Draft) unstorable(w Write, base *readgate.Document) *readgate.Refusal {
	content := d.doc.Content
	switch {
	case w.Blind && w.Kind == readgate.Append && part.BreaksJSON(mediaType(base.ContentType), content[:len(content)-len(w.Content)], w.Content):
		return refusal(readgate.WrongFormat,
			`Nothing was written, because %q is a JSON document, which text at its end would break: use "add" for a number, or read it and send edits.`, w.Shard)
	case len(content) > readgate.MaxShardBytes:
		return shardTooLarge(w.Shard)
	case len(d.doc.ContentType) > max(len(cmp.Or(givenType(w, base), base.ContentType)), readgate.MaxContentTypeBytes):
		return refusal(readgate.TooLarge, "With its charset added, the content type of %q would be over %d bytes; write the shard with a shorter one.", w.Shard, readgate.MaxContentTypeBytes)
	}
	return nil
}

func shardTooLarge(shard string) *readgate.Refusal {
	return refusal(readgate.TooLarge, "%q would be over the limit of %d bytes for a shard; split it.", shard, readgate.MaxShardBytes)
}

// CheckFormat refuses content that is not valid in a format. The empty format takes anything.
func CheckFormat(format cluster.Format, shard, contentType string, content []byte) *readgate.Refusal {
	if format == "" {
		return nil
	}
	var err error
	if pure.Do(func() { err = checkSyntax(format, contentType, content) }) != nil {
		return pure.ErrPanicked
	}
	//sim:plant invalid-accepted true
	if err == nil {
		return nil
	}
	return refusal(readgate.WrongFormat,
		"Nothing was written, because %q must be valid %s, and after this write it would not be (%v): correct the write, and send it again.", shard, strings.ToUpper(string(format)), err)
}

func checkSyntax(format cluster.Format, contentType string, content []byte) error {
	switch text, isText := charset.Decode(contentType, content); {
	case !isText:
		return errors.New("it is not text in the charset of its type")
	case format == cluster.JSON:
		return syntax.JSON(text)
	default:
		return syntax.YAML(text)
	}
}
