package api

import (
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"readgate"
)

// MaxEdits bounds the edits of one write, each of which searches the shard.
const MaxEdits = 1000

// DecodeWrites reads the JSON form of a commit.
func DecodeWrites(body []byte) ([]readgate.Write, *Problem) {
	var commit struct {
		Writes WriteList[JSONWrite] `json:"writes"`
	}
	const advice = `The body is not a commit (%s): send UTF-8 JSON such as {"writes": [{"shard": name, "content": text}]}.`
	if p := DecodeJSON(WithoutBOM(body), &commit, advice); p != nil {
		return nil, p
	}
	return commit.Writes, nil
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
	Shard       string    `json:"shard"`
	ContentType string    `json:"content_type"`
	Content     *text     `json:"content"`
	Append      *text     `json:"append"`
	Edits       *editList `json:"edits"`
	Delete      Flag      `json:"delete"`
}

// Write returns the write that the members describe.
func (j JSONWrite) Write() (readgate.Write, *Problem) {
	w := readgate.Write{Shard: j.Shard, ContentType: j.ContentType}
	kinds := 0
	if j.Content != nil {
		w.Kind, w.Content, w.Text = readgate.Put, *j.Content, true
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
