package api

import (
	"regexp"
	"strconv"

	"github.com/goccy/go-json/jsontext"

	"readgate"
	"readgate/internal/gateway/part"
)

// A JSONAdd is the "add" of a write.
type JSONAdd struct {
	Pointer string  `json:"pointer"`
	Amount  integer `json:"amount"`
	Min     integer `json:"min"`
	Max     integer `json:"max"`
}

// Addition returns what the members describe.
func (j *JSONAdd) Addition() (*readgate.Addition, *Problem) {
	if j.Amount.value == nil {
		return nil, Problemf(BadRequest, `Nothing was written, because an add lacks its "amount": give an integer, such as 5 or -5.`)
	}
	return &readgate.Addition{Pointer: j.Pointer, Amount: *j.Amount.value, Min: j.Min.value, Max: j.Max.value}, nil
}

// An integer may also come as a string, or with a fraction of zero. Its value is nil for null and "".
type integer struct{ value *int64 }

var zeroFraction = regexp.MustCompile(`\.0+$`)

func (n *integer) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	token, err := dec.ReadToken()
	if err != nil || token.Kind() == 'n' || token.String() == "" {
		return err
	}
	value, err := strconv.ParseInt(zeroFraction.ReplaceAllLiteralString(token.String(), ""), 10, 64)
	if err != nil {
		return Problemf(BadRequest, "Nothing was written, because the value at %.200q is not an integer of 64 bits: write it in plain digits, and count money in its smallest unit.", dec.StackPointer())
	}
	n.value = &value
	return nil
}

func checkAdd(key string, w *readgate.Write) *Problem {
	a := w.Add
	if a == nil {
		return nil
	}
	if _, err := part.Parse(readgate.Pointer, a.Pointer); err != nil {
		return Problemf(BadRequest, `Nothing was written, because %.80q is no JSON pointer of up to %d bytes: write one like "/budget/travel", with ~1 for a slash and ~0 for a tilde within a key.`, a.Pointer, part.MaxQuestionBytes)
	}
	if a.Min != nil && a.Max != nil && *a.Min > *a.Max {
		return Problemf(BadRequest, `Nothing was written, because the add to %q has a "min" above its "max": correct them, or leave one out.`, w.Shard)
	}
	return needKey(key, "an add")
}

// needKey refuses an operation that nothing else would keep from being applied twice.
func needKey(key, operation string) *Problem {
	if key == "" {
		return Problemf(BadRequest, `Nothing was done, because %s needs a key: send it again with a new unique text, such as a UUID, as its Idempotency-Key header or a tool's "idempotency_key".`, operation)
	}
	return nil
}
