package session

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/net/wire/wiretest"
)

type shortView struct{ View }

func (v *shortView) Fields(c *wire.Codec) { v.ShortFields(c) }

func TestAShortViewHasTheReadsOfAPlainOne(t *testing.T) {
	anyRead := rapid.Custom(func(t *rapid.T) (r Counted) {
		for _, flag := range []*bool{&r.Carried, &r.Fetched, &r.Refetched, &r.Fact, &r.Retired} {
			*flag = rapid.Bool().Draw(t, "flag")
		}
		number := func() uint64 { return rapid.OneOf(rapid.Just[uint64](0), rapid.Uint64Max(1<<62)).Draw(t, "number") }
		r.Subject, r.Answer, r.RequestID, r.Crowd, r.Echo = anySubject.Draw(t, "subject"), "answer", event.RequestID(number()), uint8(number()), Echo(number()%3)
		r.Version, r.AsOf, r.Until = readgate.Position(number()), readgate.Position(number()), readgate.Position(number())
		return r
	})
	rapid.Check(t, func(t *rapid.T) {
		sent := shortView{View{Reads: rapid.SliceOfN(anyRead, 1, 9).Draw(t, "reads")}}
		var got, want shortView
		if wire.Unmarshal(wire.Marshal(&sent), &got) != nil || wire.Unmarshal(wire.Marshal(&sent.View), &want.View) != nil || !reflect.DeepEqual(got.Reads, want.Reads) {
			t.Fatalf("got %+v, want %+v", got.Reads, want.Reads)
		}
	})
}

func FuzzShortView(f *testing.F) { wiretest.Fuzz(f, new(shortView)) }
