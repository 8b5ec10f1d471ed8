package mcpapi

import (
	"bytes"
	"slices"

	"github.com/goccy/go-json/jsontext"
)

// n8n adds its own bookkeeping to the arguments of every call, and its model cannot leave that out.
// Any other unknown argument is refused, since it may have been meant to change what is done.
const callIDName = `"toolCallId"`

func isClientsOwn(name, value string) bool {
	return name == callIDName || name == `"sessionId"` || name == `"chatInput"` || name == `"action"` && value == `"sendMessage"`
}

// withoutClientsOwn returns a call's arguments less those. It leaves any that are malformed to their decoder.
func withoutClientsOwn(arguments []byte) []byte {
	if !bytes.Contains(arguments, []byte(`Id"`)) || !bytes.Contains(arguments, []byte(callIDName)) { // a search is quick if its first byte is rare
		return arguments
	}
	dec := jsontext.NewDecoder(bytes.NewBuffer(arguments))
	if token, err := dec.ReadToken(); err != nil || token.Kind() != '{' {
		return arguments
	}
	var kept [][]byte
	for dec.PeekKind() == '"' {
		quoted, err := dec.ReadValue()
		if err != nil {
			return arguments
		}
		name := string(quoted)
		value, err := dec.ReadValue()
		if err != nil {
			return arguments
		}
		if !isClientsOwn(name, string(value)) {
			kept = append(kept, append([]byte(name+":"), value...))
		}
	}
	if _, err := dec.ReadToken(); err != nil {
		return arguments
	}
	return slices.Concat([]byte("{"), bytes.Join(kept, []byte(",")), []byte("}"), arguments[dec.InputOffset():])
}
