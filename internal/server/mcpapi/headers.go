package mcpapi

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"slices"

	"readgate/internal/server/api"
)

// Headers are those of a post's HTTP request.
type Headers interface {
	// PeekAll returns a header's values, which are valid until the next call.
	PeekAll(name string) [][]byte
}

// checkHeaders holds a request against the headers that repeat parts of it. A gateway in front of the node
// may have allowed the call by its headers alone, so a body that says something else must not be served.
// It also gives the request its version, if only a header has that.
func checkHeaders(h Headers, m *message) *failure {
	if h == nil || m.Method == "initialize" { // which has yet to agree on a version
		return nil
	}
	version, required := &m.Params.Meta.Version, false
	for _, given := range h.PeekAll("Mcp-Protocol-Version") {
		if *version = cmp.Or(*version, string(given)); *version != string(given) {
			return mismatch("MCP-Protocol-Version", *version)
		}
		required = m.isModern()
	}
	if *version != "" && !slices.Contains(versions, *version) && *version != sseVersion {
		return &failure{unsupportedVersion, api.Problemf(api.BadRequest, "The protocol's version %.40q is not served: use one of %q.", *version, versions)}
	}
	if !repeats(h.PeekAll("Mcp-Method"), m.Method, required) {
		return mismatch("Mcp-Method", m.Method)
	}
	if m.Method == "tools/call" && !repeats(h.PeekAll("Mcp-Name"), m.Params.Name, required) {
		return mismatch("Mcp-Name", m.Params.Name)
	}
	return nil
}

func mismatch(header, inBody string) *failure {
	return &failure{headerMismatch, api.Problemf(api.BadRequest, "Nothing was done, because the %s header does not say %.80q, as the body does: make them agree.", header, inBody)}
}

// repeats reports whether each of a header's values is a text, plainly or in the protocol's base64 form.
func repeats(values [][]byte, text string, required bool) bool {
	for _, value := range values {
		if encoded, ok := bytes.CutPrefix(value, []byte("=?base64?")); ok {
			var err error
			if value, err = base64.StdEncoding.AppendDecode(nil, bytes.TrimSuffix(encoded, []byte("?="))); err != nil {
				return false
			}
		}
		if string(value) != text {
			return false
		}
	}
	return len(values) > 0 || !required
}
