package mcpapi

import (
	"bufio"
	"bytes"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"readgate"
)

const (
	// keyName cannot be part of a string in JSON, where its quotes would be escaped.
	keyName = `"idempotency_key"`
	// maxKeyField has room for a key whose every byte is escaped, and for spaces around its colon.
	maxKeyField = 8 * readgate.MaxNameBytes
)

// Keys returns the idempotency keys among the arguments of a post's calls, or in as much of a post as there is.
func Keys(body []byte) []string {
	if !bytes.Contains(body, []byte(keyName)) {
		return nil
	}
	keys, _ := ScanKeys(bytes.NewReader(body)) // which cannot fail
	return keys
}

// ScanKeys is Keys for a post that there is no room for. It reads to the end or to an error, and keeps little.
func ScanKeys(post io.Reader) (keys []string, err error) {
	fields := bufio.NewScanner(post)
	fields.Buffer(make([]byte, 4*maxKeyField), 0)
	fields.Split(afterKeyName)
	for fields.Scan() {
		value, named := bytes.CutPrefix(bytes.TrimSpace(fields.Bytes()), []byte(":"))
		var key word
		if named && len(keys) < maxBatchMessages && json.UnmarshalDecode(jsontext.NewDecoder(bytes.NewBuffer(value), envelope), &key) == nil && key != "" {
			keys = append(keys, string(key))
		}
	}
	return keys, fields.Err()
}

// afterKeyName is a bufio.SplitFunc. Its tokens are what follows each keyName, and may overlap.
func afterKeyName(data []byte, atEOF bool) (advance int, token []byte, err error) {
	before, after, found := bytes.Cut(data, []byte(keyName))
	switch {
	case !found:
		return max(0, len(data)-len(keyName)), nil, nil
	case len(after) < maxKeyField && !atEOF:
		return len(before), nil, nil
	}
	return len(before) + len(keyName), after[:min(len(after), maxKeyField)], nil
}
