package session

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// ShortFields codes the reads of a view that Fields has coded without them, each by how it differs from the one before.
// That takes a third of the bytes, and needs version 9.
func (v *View) ShortFields(c *wire.Codec) {
	var names event.SortedTexts
	var version, asOf readgate.Position
	var requestID event.RequestID
	for i := range wire.Len(c, &v.Reads) {
		r := &v.Reads[i]
		if name := names.Next(c, r.Name); c.Reading() {
			r.Name = string(name)
		}
		isUnsettled, isUnusual := r.RequestID != 0, !r.Whole() || r.Until != 0 || r.Crowd != 0 || r.Echo != 0
		flagsField(c, &r.Carried, &r.Fetched, &r.Refetched, &r.Fact, &r.Retired, &isUnsettled, &isUnusual)
		event.NumberAfter(c, &r.Version, version)
		event.NumberAfter(c, &r.AsOf, asOf)
		if version, asOf = r.Version, r.AsOf; isUnsettled {
			event.NumberAfter(c, &r.RequestID, requestID)
			requestID = r.RequestID
		}
		if isUnusual {
			event.SubjectKind(c, &r.Subject)
			event.Answer(c, r.Subject, &r.Answer)
			wire.Int(c, &r.Until)
			wire.Int(c, &r.Crowd)
			wire.Int(c, &r.Echo)
		}
	}
}

// IsLong reports whether ShortFields is worth using.
func (v *View) IsLong() bool { return len(v.Reads) >= minShortened }

func flagsField(c *wire.Codec, flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	if wire.Int(c, &bits); c.Reading() {
		for i, flag := range flags {
			*flag = bits>>i&1 != 0
		}
	}
}
