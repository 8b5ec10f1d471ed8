package swarm

import (
	"bytes"
	"cmp"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"readgate"
	"readgate/internal/verify/history"
)

// callTool turns a request into the call of an MCP tool that does the same. Calls can share
// an ID, since none is ever cancelled.
func (r *request) callTool(name string, arguments object) {
	r.method, r.path, r.shard, r.contentType, r.mcp = http.MethodPost, "/mcp", "", "application/json", true
	r.body = marshal(object{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": object{"name": name, "arguments": arguments}})
}

// unwrapResult returns the parts of a tool's result that a plain answer has in its status,
// its Shard-Version and its body. A result that is malformed gives status 500.
// If a read was steered to an outline, it notes that in op.
func unwrapResult(op *history.Op, answer []byte) (status int, version readgate.Position, body []byte) {
	var response struct {
		Result struct {
			Content [1]struct {
				Text jsontext.Value `json:"text"`
			} `json:"content"`
		} `json:"result"`
	}
	_ = json.Unmarshal(answer, &response)
	text, _ := jsontext.AppendUnquote(nil, response.Result.Content[0].Text)
	firstLine, content, _ := bytes.Cut(text, []byte("\n"))
	about := struct {
		Status  int               `json:"status"` // of a problem
		Version readgate.Position `json:"version"`
		Part    namedPart         `json:"part"`
	}{Status: http.StatusOK}
	switch err := json.Unmarshal(firstLine, &about); {
	case err != nil:
		return http.StatusInternalServerError, 0, nil
	case op.Kind == history.Get && about.Status == http.StatusOK:
		op.Part = cmp.Or(op.Part, about.Part.question())
		return about.Status, about.Version, content
	}
	return about.Status, about.Version, firstLine
}
