package mcpapi

import (
	"bufio"
	"bytes"
	"io"
	"sync"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"

	"readgate"
)

const (
	// In JSON a name is followed by a bare quote. Text that only mentions one has its quote escaped.
	keyName       = `idempotency_key`
	argumentsName = `"arguments`
	// maxKeyField has room for a key whose every byte is escaped twice, and for spaces around its colon.
	maxKeyField = 8 * readgate.MaxNameBytes
)

// Keys returns the idempotency keys among the arguments of a post's calls, or in as much of a post as there is.
func Keys(body []byte) []string {
	if !bytes.Contains(body, []byte("_key")) { // a search is quick if its first byte is rare
		return nil
	}
	keys, _ := ScanKeys(bytes.NewReader(body)) // which cannot fail
	return keys
}

var scanRooms = sync.Pool{New: func() any { return new([4 * maxKeyField]byte) }}

// ScanKeys is Keys for a post that there is no room for. It reads to the end or to an error, and keeps little.
func ScanKeys(post io.Reader) (keys []string, err error) {
	fields, room := bufio.NewScanner(post), scanRooms.Get().(*[4 * maxKeyField]byte)
	defer scanRooms.Put(room)
	fields.Buffer(room[:], 0)
	fields.Split(fromName)
	for encoded := false; fields.Scan(); { // the call has its arguments in one string
		rest, isKey := bytes.CutPrefix(fields.Bytes(), []byte(keyName))
		if isKey && encoded && !bytes.HasPrefix(rest, []byte(`\\`)) {
			rest, _ = jsontext.AppendUnquote(nil, append([]byte(`"`), rest...)) // as far as it goes
		}
		value, isName := afterName(bytes.TrimPrefix(rest, []byte(argumentsName)))
		var key word
		switch {
		case !isName || len(keys) == maxBatchMessages:
		case !isKey:
			encoded = bytes.HasPrefix(value, []byte(`"`))
		case json.UnmarshalDecode(jsontext.NewDecoder(bytes.NewBuffer(value), envelope), &key) == nil && key != "":
			keys = append(keys, string(key))
		}
	}
	return keys, fields.Err()
}

// afterName takes a closing quote and a colon off the start of text.
func afterName(text []byte) (value []byte, ok bool) {
	text, closed := bytes.CutPrefix(text, []byte(`"`))
	text, named := bytes.CutPrefix(bytes.TrimSpace(text), []byte(":"))
	return bytes.TrimSpace(text), closed && named
}

// fromName is a bufio.SplitFunc. Its tokens begin at each keyName or argumentsName, and may overlap.
func fromName(data []byte, atEOF bool) (advance int, token []byte, err error) {
	before, _, _ := bytes.Cut(data, []byte(keyName))
	before, _, _ = bytes.Cut(before, []byte(argumentsName))
	switch rest := data[len(before):]; {
	case len(rest) == 0:
		return max(0, len(data)-len(keyName)), nil, nil
	case len(rest) < maxKeyField && !atEOF:
		return len(before), nil, nil
	default:
		return len(before) + 1, rest[:min(len(rest), maxKeyField)], nil
	}
}
