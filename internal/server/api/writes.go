package api

import (
	"bytes"
	"encoding/base64"
	"math"
	"strings"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"

	"readgate"
)

// MaxEdits bounds the edits of one write, each of which searches the shard.
const MaxEdits = 1000

// DecodeWrites reads the JSON form of a commit.
func DecodeWrites(body []byte) (_ []readgate.Write, receipt string, _ *Problem) {
	var commit struct {
		Writes  WriteList[JSONWrite] `json:"writes"`
		Receipt string               `json:"receipt"`
	}
	const advice = `The body is not a commit (%s): send UTF-8 JSON such as {"writes": [{"shard": name, "content": text}]}.`
	if p := DecodeJSON(WithoutBOM(body), &commit, advice); p != nil {
		return nil, "", p
	}
	return commit.Writes, commit.Receipt, nil
}

// A WriteList decodes one write at a time, so that it can stop at the limit. W is the JSON form of each.
type WriteList[W interface {
	Write() (readgate.Write, *Problem)
}] []readgate.Write

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (l *WriteList[W]) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return decodeArray(dec, readgate.MaxCommitWrites, "writes", func(w *W) error {
		write, p := (*w).Write()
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
	if open.Kind() == '"' && strings.HasPrefix(strings.TrimSpace(open.String()), "[") {
		// Models often send an array as the string that encodes it.
		return unmarshalStrictly([]byte(open.String()), &array[T]{limit, name, add})
	}
	if open.Kind() != '[' {
		return Problemf(BadRequest, "%q must be an array: put its elements in square brackets.", name)
	}
	for n := 0; dec.PeekKind() != ']'; n++ {
		if n == limit {
			return Problemf(readgate.TooLarge, "There are more than %d %s: split them over several requests.", limit, name)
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

// An array is decodeArray's arguments, as a value that can be decoded.
type array[T any] struct {
	limit int
	name  string
	add   func(*T) error
}

func (a *array[T]) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return decodeArray(dec, a.limit, a.name, a.add)
}

// A JSONWrite takes a null member, or "delete": false, as left out, because
// clients generated from a schema send every member.
type JSONWrite struct {
	Shard       string          `json:"shard"`
	Version     Version         `json:"version"`
	ContentType string          `json:"content_type"`
	Encoding    string          `json:"encoding"`
	Content     *text           `json:"content"`
	Append      *text           `json:"append"`
	Edits       *editList       `json:"edits"`
	Delete      Flag            `json:"delete"`
	Add         *JSONAdd        `json:"add"`
	Insert      *text           `json:"insert"`
	Line        integer         `json:"line"`
	Copy        *string         `json:"copy"`
	Patch       *jsontext.Value `json:"patch"`
}

// Kind returns the write's kind, and reports whether it has exactly one.
func (j JSONWrite) Kind() (kind readgate.WriteKind, ok bool) {
	kinds := 0
	if j.Copy != nil { // which is a Put
		kinds++
	}
	for k, given := range [...]bool{
		readgate.Put: j.Content != nil, readgate.Append: j.Append != nil, readgate.Edit: j.Edits != nil, readgate.Delete: bool(j.Delete),
		readgate.Add: j.Add != nil, readgate.Insert: j.Insert != nil, readgate.Patch: j.Patch != nil,
	} {
		if given {
			kind = readgate.WriteKind(k)
			kinds++
		}
	}
	return kind, kinds == 1
}

// WithoutPlaceholders leaves out the "", [] and 0 that a model gives for members which it does
// not use. It does so only if exactly one kind is left, so a placeholder never empties a shard.
func (j JSONWrite) WithoutPlaceholders() JSONWrite {
	bare := j
	if j.Content != nil && len(*j.Content) == 0 {
		bare.Content = nil
	}
	if j.Append != nil && len(*j.Append) == 0 {
		bare.Append = nil
	}
	if j.Edits != nil && len(*j.Edits) == 0 {
		bare.Edits = nil
	}
	if j.Add != nil && j.Add.Pointer == "" {
		bare.Add = nil
	}
	if j.Insert != nil && len(*j.Insert) == 0 {
		bare.Insert = nil
	}
	if j.Copy != nil && *j.Copy == "" {
		bare.Copy = nil
	}
	kind, ok := bare.Kind()
	if !ok {
		return j
	}
	if kind != readgate.Insert && j.Line.value != nil && *j.Line.value == 0 {
		bare.Line = integer{}
	}
	if kind != readgate.Put && kind != readgate.Delete && kind != readgate.Insert && j.Version.Position == 0 {
		bare.Version = Version{}
	}
	return bare
}

// Write returns the write that the members describe.
func (j JSONWrite) Write() (readgate.Write, *Problem) {
	kind, ok := j.Kind()
	w := readgate.Write{Shard: j.Shard, Kind: kind, ContentType: j.ContentType}
	switch {
	case !ok:
		return w, Problemf(BadRequest, `Give the write of %.80q exactly one of "content", "append", "insert", "edits", "add", "patch", "copy" and "delete": true.`, j.Shard)
	case (kind == readgate.Insert) != (j.Line.value != nil), kind == readgate.Insert && *j.Line.value < 0:
		return w, Problemf(BadRequest, `Give the write of %.80q both "insert" and "line" or neither: "line" is the number of the line that the text is to follow, or 0 for the start.`, j.Shard)
	case kind == readgate.Insert:
		w.Content, w.Line = j.Insert.bytes(), int(min(*j.Line.value, math.MaxInt32))
	case kind == readgate.Patch:
		var p *Problem
		w.Content = *j.Patch
		if w.Kind, w.Doubts, p = PatchKindOf(w.Content); p != nil {
			return w, p
		}
	case j.Copy != nil:
		if w.From = *j.Copy; w.From == "" {
			return w, checkShard(w.From)
		}
	case kind == readgate.Put:
		w.Content, w.Text = j.Content.bytes(), true
	case kind == readgate.Append:
		w.Content = j.Append.bytes()
	case kind == readgate.Edit:
		w.Edits = *j.Edits
	case kind == readgate.Add:
		var p *Problem
		if w.Add, p = j.Add.Addition(); p != nil {
			return w, p
		}
	}
	if j.Version.Given {
		w.RestsOn = new(j.Version.Position)
	}
	p := decodeContent(&w, j.Encoding)
	return w, p
}

// decodeContent applies a write's "encoding".
func decodeContent(w *readgate.Write, encoding string) *Problem {
	switch strings.ToLower(encoding) {
	case "", "utf-8", "utf8", "text":
	case "literal":
		w.Literal = true
	case "base64":
		if w.Kind != readgate.Put && w.Kind != readgate.Delete {
			return Problemf(BadRequest, `Nothing was written, because only "content" can be in base64: write the whole of %.80q.`, w.Shard)
		}
		decoded, err := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(bytes.TrimSpace(w.Content), "="))
		if err != nil {
			return Problemf(BadRequest, `Nothing was written, because the content of %.80q is not base64 (%v): fix it, or leave out "encoding" if it is text.`, w.Shard, err)
		}
		w.Content, w.Text, w.Literal = decoded, false, true
	default:
		return Problemf(BadRequest, `Nothing was written, because %.40q is no "encoding" here: leave it out for text, or give "base64".`, encoding)
	}
	return nil
}
