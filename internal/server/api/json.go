package api

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"readgate"
)

// WithoutBOM returns a body as UTF-8 with no byte-order mark.
func WithoutBOM(body []byte) []byte {
	if len(body) > 0 && body[0] >= 0x80 { // only then can it have one, and be worth a copy
		if decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), body); err == nil {
			return decoded
		}
	}
	return body
}

// DecodeJSON is how all of an agent's JSON is judged, whatever protocol carried it. It refuses
// text that is not valid Unicode, and members that it does not know: one that was meant as a
// condition must not be ignored. advice is the refusal's sentence, with %s for the cause.
func DecodeJSON(text []byte, into any, advice string) *Problem {
	err := unmarshalStrictly(text, into)
	if err == nil {
		return nil
	}
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	return Problemf(BadRequest, advice, Cause(err))
}

func unmarshalStrictly(text []byte, into any) error {
	return json.Unmarshal(text, into, json.RejectUnknownMembers(true))
}

// Cause says what is wrong with a JSON text and where, without Go's type names.
func Cause(err error) string {
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Sprintf("%.200v at byte %d", e.Err, e.ByteOffset)
	}
	if e, ok := errors.AsType[*json.SemanticError](err); ok {
		if errors.Is(err, json.ErrUnknownName) {
			return fmt.Sprintf("%.200q is not a known member", e.JSONPointer)
		}
		return fmt.Sprintf("the value at %.200q is of the wrong type", e.JSONPointer)
	}
	return err.Error()
}

// A Flag is a JSON boolean, which a model may also send as a string.
type Flag bool

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (f *Flag) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	token, err := dec.ReadToken()
	if err != nil {
		return err
	}
	word := token.String()
	if word == "null" || word == "" {
		return nil
	}
	value, err := strconv.ParseBool(word)
	*f = Flag(value)
	return err
}

// A Version is a position, which a model may also send as a string or with a fraction of zero.
type Version struct {
	Position readgate.Position
	Given    bool // it is false for null and "" too
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (v *Version) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	token, err := dec.ReadToken()
	if err != nil {
		return err
	}
	digits := token.String()
	if digits == "null" || digits == "" {
		return nil
	}
	n, err := strconv.ParseFloat(digits, 64) // positions are below 2^53, so this is exact
	if err != nil || n < 0 || n >= 1<<53 || n != float64(uint64(n)) {
		return Problemf(BadRequest, "The value at %.200q must be a version that you have read, such as 17: fix it or leave it out.", dec.StackPointer())
	}
	*v = Version{readgate.Position(n), true}
	return nil
}

// A text is a JSON string decoded straight to bytes, which saves a copy.
type text []byte

func (t *text) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	quoted, err := dec.ReadValue()
	if err != nil {
		return err
	}
	if quoted.Kind() != '"' {
		return Problemf(BadRequest, "The value at %.200q must be a string: to store JSON, encode it as one.", dec.StackPointer())
	}
	*t, err = jsontext.AppendUnquote(make([]byte, 0, len(quoted)), quoted)
	return err
}
