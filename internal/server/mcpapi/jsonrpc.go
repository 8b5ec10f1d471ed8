package mcpapi

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"
	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/server/api"
)

// The error codes of JSON-RPC, and then those that MCP adds.
const (
	parseError     = -32700
	invalidRequest = -32600
	methodNotFound = -32601
	invalidParams  = -32602
	internalError  = -32603

	headerMismatch     = -32020
	unsupportedVersion = -32022
)

// A failure is a JSON-RPC error.
type failure struct {
	code    int
	problem *api.Problem
}

// status returns the HTTP status of the failure of a request that came alone.
func (f *failure) status(m *message) int {
	if f.code == headerMismatch || f.code == unsupportedVersion || f.code == methodNotFound && m.isModern() {
		return f.problem.Status
	}
	return http.StatusOK // an older client takes a 404 for the end of its session
}

// A message is a request or a notification, with the parameters of every method that has any.
type message struct {
	ID     jsontext.Value `json:"id"`
	Method string         `json:"method"`
	Params struct {
		Name      string         `json:"name"`
		Arguments jsontext.Value `json:"arguments"`
		RequestID jsontext.Value `json:"requestId"`
		Version   string         `json:"protocolVersion"`
		Meta      struct {
			// Version is in every request from the protocol's version 2026-07-28 on.
			Version string `json:"io.modelcontextprotocol/protocolVersion"`
		} `json:"_meta"`
	} `json:"params"`
}

func (m *message) isRequest() bool { return len(m.ID) > 0 && m.ID.Kind() != 'n' }

// isModern reports whether the request is of the protocol's newest version.
func (m *message) isModern() bool { return m.Params.Meta.Version == versions[0] }

// arguments returns a call's arguments, which a client may leave out or send as the string that encodes them.
func (m *message) arguments() []byte {
	switch arguments := m.Params.Arguments; {
	case len(arguments) == 0, string(arguments) == `""`:
		return []byte("{}")
	case arguments.Kind() == '"':
		if unquoted, err := jsontext.AppendUnquote(nil, arguments); err == nil {
			return unquoted
		}
	}
	return m.Params.Arguments
}

// envelope leaves it to the tools to judge their arguments, so that the model is told what is wrong with them.
var envelope = json.JoinOptions(anyText, jsontext.AllowDuplicateNames(true))

var (
	anyText = jsontext.AllowInvalidUTF8(true)
	ourOwn  = json.JoinOptions(envelope, json.Deterministic(true)) // which spares a second pass over the names
)

// parse returns the messages of a post: at least one, or a failure.
func parse(body []byte) (messages batch, isBatch bool, _ *failure) {
	return parseInto(new([1]message), body)
}

// parseInto is parse, with room for a message that comes alone. It reuses that message's buffers.
func parseInto(room *[1]message, body []byte) (messages batch, isBatch bool, _ *failure) {
	body = api.WithoutBOM(body)
	isBatch = jsontext.Value(body).Kind() == '['
	messages, err := decodePost(room, body, isBatch, anyText)
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok && errors.Is(err, jsontext.ErrDuplicateName) && strings.Contains(string(e.JSONPointer), "/params/arguments/") {
		if messages, err = decodePost(room, body, isBatch, envelope); err == nil {
			_, err = decodePost(new([1]message), withoutArguments(body, messages), isBatch, anyText)
		}
	}
	if e, ok := errors.AsType[*json.SemanticError](err); ok && strings.HasPrefix(string(e.JSONPointer), "/params") {
		var request struct {
			ID jsontext.Value `json:"id"`
		}
		if api.Unmarshal(body, &request, anyText) == nil && usableID(request.ID) {
			room[0].ID = request.ID
			return nil, false, &failure{invalidParams, api.Problemf(api.BadRequest, "Nothing was done, because %s: send the method's own parameters.", api.Cause(err))}
		}
	}
	if p, ok := errors.AsType[*api.Problem](err); ok {
		return nil, false, &failure{invalidRequest, p}
	}
	if err != nil {
		return nil, false, &failure{parseError, api.Problemf(api.BadRequest, "The body is not JSON-RPC (%s): send one MCP message as UTF-8 JSON.", api.Cause(err))}
	}
	if len(messages) == 0 || slices.ContainsFunc(messages, malformed) {
		return nil, false, &failure{invalidRequest, api.Problemf(api.BadRequest, `Nothing was done: give each message a "method", and each request an "id" that is a number or a string of at most %d bytes.`, readgate.MaxNameBytes)}
	}
	return messages, isBatch, nil
}

// withoutArguments returns a post with each call's arguments left empty. Only they may have a name twice.
func withoutArguments(body []byte, messages batch) (rest []byte) {
	for _, m := range messages {
		if before, after, found := bytes.Cut(body, m.Params.Arguments); found && m.Params.Arguments.Kind() == '{' {
			rest, body = append(append(rest, before...), "{}"...), after
		}
	}
	return append(rest, body...)
}

func decodePost(room *[1]message, body []byte, isBatch bool, options json.Options) (messages batch, err error) {
	if isBatch {
		all := new(batch)
		err = api.Unmarshal(body, all, options)
		return *all, err
	}
	m := &room[0]
	id, arguments := m.ID[:0], m.Params.Arguments[:0]
	*m = message{}
	m.ID, m.Params.Arguments = id, arguments
	return room[:], api.Unmarshal(body, m, options)
}

// malformed is also true of a call that has no ID. Taken for a notification, it would get 202 and not be made.
func malformed(m message) bool {
	needsID := m.isRequest() || m.Method == "tools/call" || len(m.ID) > 0 && !strings.HasPrefix(m.Method, "notifications/")
	return m.Method == "" || needsID && !usableID(m.ID)
}

func usableID(id jsontext.Value) bool {
	return len(id) <= readgate.MaxNameBytes && (id.Kind() == '0' || id.Kind() == '"' && id.IsValid())
}

// A batch is decoded one message at a time, so that it can stop at the limit.
type batch []message

func (b *batch) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	_, err := dec.ReadToken()
	for err == nil && dec.PeekKind() != ']' {
		if len(*b) == maxBatchMessages {
			return api.Problemf(readgate.TooLarge, "The batch has more than %d messages and nothing was done: split it.", maxBatchMessages)
		}
		*b = append(*b, message{})
		err = json.UnmarshalDecode(dec, &(*b)[len(*b)-1])
	}
	if err == nil {
		_, err = dec.ReadToken()
	}
	return err
}

// callID returns the ID by which a request can be cancelled. A number goes by its value, and a string by its text.
func callID(client []byte, id jsontext.Value) event.CallID {
	byText, byValue := callIDs(client, id)
	if id.Kind() == '"' {
		return byText
	}
	return byValue
}

// callIDs returns those that a notice may mean, since clients turn numbers into strings
// and back. They differ for 7.0 and "7.0". A collision would only cancel one call too many.
func callIDs(client []byte, id jsontext.Value) (byText, byValue event.CallID) {
	hash := func(name []byte) event.CallID { return event.CallID(xxh3.HashSeed(name, xxh3.Hash(client)) | 1) }
	if id.Kind() == '"' {
		id, _ = jsontext.AppendUnquote(nil, id) // usableID has checked it
	}
	if byText = hash(id); id.Kind() == '0' && bytes.ContainsAny(id, ".eE-") && id.IsValid() {
		return byText, hash(plainNumber(string(bytes.TrimSpace(id))))
	}
	return byText, byText
}

// plainNumber spells a JSON number in the one way that its value has. An integer has only its sign and digits.
func plainNumber(text string) []byte {
	if near, err := strconv.ParseFloat(text, 64); err != nil || near == 0 { // the exact value may have any length
		return strconv.AppendFloat(nil, math.Abs(near), 'f', -1, 64)
	}
	exact, _ := new(big.Rat).SetString(text)
	digits, _ := exact.FloatPrec()
	return []byte(exact.FloatString(digits))
}

// marshal encodes one of our own values. That cannot fail, given that text is allowed to be anything.
func marshal(value any) []byte {
	if listing, ok := value.(api.Listing); ok {
		return listing.AppendJSON(nil)
	}
	text, _ := json.Marshal(value, ourOwn)
	return text
}

func appendHead(out []byte, id jsontext.Value) []byte {
	if len(id) == 0 {
		id = jsontext.Value("null")
	}
	return append(append(out, `{"jsonrpc":"2.0","id":`...), id...)
}

func appendError(out []byte, m *message, f *failure) []byte {
	type data struct {
		*api.Problem
		Supported []string `json:"supported,omitzero"`
		Requested string   `json:"requested,omitzero"`
	}
	body := struct {
		Code    int    `json:"code"`
		Message string `json:"message"`
		Data    data   `json:"data"`
	}{f.code, f.problem.Detail, data{Problem: f.problem}}
	if f.code == unsupportedVersion {
		body.Data.Supported, body.Data.Requested = versions, m.Params.Meta.Version
	}
	out = append(appendHead(out, m.ID), `,"error":`...)
	return append(append(out, marshal(body)...), '}')
}

// beginResult starts a response, up to where its result's members go.
func beginResult(out []byte, m *message) []byte {
	out = append(appendHead(out, m.ID), `,"result":{`...)
	if m.isModern() {
		out = append(out, `"resultType":"complete",`...)
	}
	return out
}

// appendResult adds a response whose result has the members of a JSON object.
func appendResult(out []byte, m *message, object []byte) []byte {
	out = beginResult(out, m)
	if string(object) == "{}" {
		out = bytes.TrimSuffix(out, []byte(","))
	}
	return append(append(out, object[1:]...), '}')
}

// An output is what a tool shows to the model.
type output struct {
	about   any    // which is shown as one line of JSON
	content []byte // UTF-8 text to follow that line, or nil
	// unchecked, if it exists, is the version whose content that is, and may not be text after all.
	unchecked readgate.ShownDocument
	// several, if set, stand in place of all that. Each is followed by a line break.
	several []output
}

// appendOutput adds a tool's response. All of it is one block of text, because some clients
// pass on only the first block or only text, and a read that shows no content must permit no write.
func appendOutput(out []byte, m *message, o output, isError bool) []byte {
	out = beginResult(out, m)
	if isError {
		out = append(out, `"isError":true,`...)
	}
	out = append(out, `"content":[{"type":"text","text":"`...)
	if o.several == nil {
		out = o.appendText(out)
	}
	for i := range o.several {
		out = append(o.several[i].appendText(out), `\n`...)
	}
	return append(out, `"}]}}`...)
}

func (o *output) appendText(out []byte) []byte {
	start, valid := len(out), true
	h, _ := o.about.(*heading)
	if o.unchecked.Exists {
		out = h.appendPlain(out)
	} else {
		out = api.AppendEscaped(out, marshal(o.about))
	}
	if o.content != nil {
		out, valid = api.AppendChecked(append(out, `\n`...), o.content)
	}
	if !valid && o.unchecked.Exists {
		encoded, _ := show(h.Shard, o.unchecked)
		return encoded.appendText(out[:start])
	}
	return out
}
