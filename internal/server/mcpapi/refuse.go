package mcpapi

import (
	"bytes"
	"fmt"
	"slices"

	"readgate/internal/core/event"
	"readgate/internal/server/api"
)

// maxRefusedMessages keeps a refusal small. Its sender may be unknown, and is not charged for it.
const maxRefusedMessages = 8

// Refuse returns the answer that gives p to each request of a post which is not to be served. That is empty if the post
// has no request. It is nil if only HTTP can refuse the post, which is malformed, has a cancellation, or is a long batch.
func Refuse(body []byte, p *api.Problem) []byte {
	messages, isBatch, failed := parse(body)
	if failed != nil || len(messages) > maxRefusedMessages || slices.ContainsFunc(messages, func(m message) bool { return m.cancels() }) {
		return nil
	}
	var responses [][]byte
	for _, m := range messages {
		switch {
		case !m.isRequest(): // serving it would have done nothing either
		case m.Method != "tools/call":
			responses = append(responses, appendError(nil, &m, &failure{internalError, p}))
		default:
			responses = append(responses, appendOutput(nil, &m, output{about: p}, true))
		}
	}
	if responses == nil {
		return []byte{}
	}
	if !isBatch {
		return responses[0]
	}
	return slices.Concat([]byte("["), bytes.Join(responses, []byte(",")), []byte("]"))
}

// Notices returns a post that has only the cancellations of another, and as many as fit in about maxBytes. It is nil if there are none.
func Notices(body []byte, maxBytes int) (post []byte) {
	messages, _, _ := parse(body) // a post that is malformed cancels nothing
	separator := '['
	for _, m := range messages {
		if id := m.Params.RequestID; m.cancels() && len(id) > 0 && len(post)+len(id) <= maxBytes {
			post = fmt.Appendf(post, `%c{"method":%q,"params":{"requestId":%s}}`, separator, m.Method, []byte(id))
			separator = ','
		}
	}
	if post == nil {
		return nil
	}
	return append(post, ']')
}

// Cancelled returns the calls that a post cancels. client is its Mcp-Session-Id.
func Cancelled(body, client []byte) (calls []event.CallID) {
	messages, _, _ := parse(body) // a post that is malformed cancels nothing
	for _, m := range messages {
		if m.cancels() && usableID(m.Params.RequestID) {
			calls = append(calls, callID(client, m.Params.RequestID))
		}
	}
	return calls
}
