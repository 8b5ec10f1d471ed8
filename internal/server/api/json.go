package api

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"unsafe"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"readgate"
	"readgate/internal/base/pure"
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
func DecodeJSON(body []byte, into any, advice string) *Problem {
	err := unmarshalStrictly(body, into)
	if err == nil {
		return nil
	}
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	} else if errors.Is(err, pure.ErrPanicked) {
		return ProblemOf(err)
	}
	if e, ok := errors.AsType[*json.SemanticError](err); ok && e.GoType == reflect.TypeFor[text]() {
		return Problemf(BadRequest, "The value at %.200q must be a string: to store JSON, encode it as one.", e.JSONPointer)
	}
	return Problemf(BadRequest, advice, Cause(err))
}

func unmarshalStrictly(text []byte, into any) error {
	return Unmarshal(text, into, strictly)
}

var strictly = json.RejectUnknownMembers(true)

// maxCopiedBytes is the longest text that the library may copy. It keeps the room of that copy for good.
const maxCopiedBytes = 1 << 20

// Unmarshal is json.Unmarshal for an agent's text, which may be long.
func Unmarshal(text []byte, into any, options json.Options) (err error) {
	defer pure.Recover(&err)
	if len(text) > maxCopiedBytes {
		return json.UnmarshalRead(bytes.NewReader(text), into, options)
	}
	return json.Unmarshal(text, into, options)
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

// A text is content that comes as a JSON string. It has no method to decode it, since the library
// decodes plain strings four times as fast.
type text string

// bytes returns the text without a copy. Nothing may change them.
func (t text) bytes() []byte {
	if t == "" {
		return []byte{}
	}
	return unsafe.Slice(unsafe.StringData(string(t)), len(t))
}
