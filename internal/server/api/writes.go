package api

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"readgate"
)

// MaxEdits bounds the edits of one write, each of which searches the shard.
const MaxEdits = 1000

// DecodeWrites reads the JSON form of a commit. It refuses members that it
// does not know: one that was meant as a condition must not be ignored.
func DecodeWrites(body []byte) ([]readgate.Write, *Problem) {
	if len(body) > 0 && body[0] >= 0x80 { // only then can it be a byte-order mark, and worth a copy
		if decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), body); err == nil {
			body = decoded
		}
	}
	var commit struct {
		Writes writeList `json:"writes"`
	}
	if err := json.Unmarshal(body, &commit, json.RejectUnknownMembers(true)); err != nil {
		if p, ok := errors.AsType[*Problem](err); ok {
			return nil, p
		}
		return nil, Problemf(BadRequest, `The body is not a commit (%s): send UTF-8 JSON such as {"writes": [{"shard": name, "content": text}]}.`, cause(err))
	}
	return commit.Writes, nil
}

// cause says what is wrong with a JSON text and where, without Go's type names.
func cause(err error) string {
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

// A writeList decodes one write at a time, so that it can stop at the limit.
type writeList []readgate.Write

func (l *writeList) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return decodeArray(dec, readgate.MaxCommitWrites, "writes", func(w *jsonWrite) error {
		write, p := w.write()
		if p != nil {
			return p
		}
		*l = append(*l, write)
		return nil
	})
}

type editList []readgate.Replacement

func (l *editList) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	type edit struct {
		Old *string `json:"old"`
		New *string `json:"new"`
	}
	return decodeArray(dec, MaxEdits, "edits", func(e *edit) error {
		if e.Old == nil || e.New == nil {
			return Problemf(BadRequest, `An edit lacks "old" or "new": give both, with an empty "new" to remove the passage.`)
		}
		*l = append(*l, readgate.Replacement{Old: *e.Old, New: *e.New})
		return nil
	})
}

// decodeArray passes each element to add. Decoding a whole array before
// counting it would let a body of empty objects take many times its size.
func decodeArray[T any](dec *jsontext.Decoder, limit int, name string, add func(*T) error) error {
	open, err := dec.ReadToken()
	if err != nil {
		return err
	}
	if open.Kind() != '[' {
		return Problemf(BadRequest, "%q must be an array: put its elements in square brackets.", name)
	}
	for n := 0; dec.PeekKind() != ']'; n++ {
		if n == limit {
			return Problemf(readgate.TooLarge, "There are more than %d %s: split them over several commits.", limit, name)
		}
		var element T
		if err := json.UnmarshalDecode(dec, &element); err != nil {
			return err
		}
		if err := add(&element); err != nil {
			return err
		}
	}
	_, err = dec.ReadToken()
	return err
}

// A jsonWrite takes a null member, or "delete": false, as left out, because
// clients generated from a schema send every member.
type jsonWrite struct {
	Shard       string    `json:"shard"`
	ContentType string    `json:"content_type"`
	Content     *text     `json:"content"`
	Append      *text     `json:"append"`
	Edits       *editList `json:"edits"`
	Delete      bool      `json:"delete"`
}

func (j *jsonWrite) write() (readgate.Write, *Problem) {
	w := readgate.Write{Shard: j.Shard, ContentType: j.ContentType}
	kinds := 0
	if j.Content != nil {
		w.Kind, w.Content = readgate.Put, *j.Content
		kinds++
	}
	if j.Append != nil {
		w.Kind, w.Content = readgate.Append, *j.Append
		kinds++
	}
	if j.Edits != nil {
		w.Kind, w.Edits = readgate.Edit, *j.Edits
		kinds++
	}
	if j.Delete {
		w.Kind = readgate.Delete
		kinds++
	}
	if kinds != 1 {
		return w, Problemf(BadRequest, `Give the write of %.80q exactly one of "content", "append", "edits" and "delete": true.`, j.Shard)
	}
	return w, nil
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
