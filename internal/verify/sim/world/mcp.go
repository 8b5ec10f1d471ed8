package world

import (
	"bytes"
	"net/http"

	"github.com/go-json-experiment/json"

	"readgate"
	"readgate/internal/verify/history"
)

// callTool turns a request into a call of an MCP tool.
func (r *request) callTool(id, name string, arguments object) {
	r.method, r.target, r.mcp = http.MethodPost, "/mcp", true
	r.body = marshal(object{"jsonrpc": "2.0", "id": id, "method": "tools/call", "params": object{"name": name, "arguments": arguments}})
}

func readCall(id, shard string) request {
	r := readRequest(history.Get, shard)
	r.callTool(id, "read", object{"shard": shard})
	return r
}

// notice is the kind of a request that cancels a call. The history leaves those out.
const notice = history.Copy + 1

// cancel sends a notice, and reports whether that was confirmed.
func (c *client) cancel(id string) bool {
	return c.send(noticeRequest(id)).Status == http.StatusAccepted
}

func noticeRequest(id string) request {
	body := marshal(object{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": object{"requestId": id}})
	return request{op: history.Op{Kind: notice}, method: http.MethodPost, target: "/mcp", body: body}
}

// unwrapResult gives an op the status and version that a tool's result stands for, and returns the body that a plain answer would have.
func unwrapResult(op *history.Op, answer []byte) (body []byte) {
	var response struct {
		Result struct{ Content [1]struct{ Text string } }
	}
	about := struct {
		Status  int // of a problem
		Version readgate.Position
	}{Status: http.StatusOK}
	must(0, json.Unmarshal(answer, &response, json.MatchCaseInsensitiveNames(true)))
	firstLine, content, _ := bytes.Cut([]byte(response.Result.Content[0].Text), []byte("\n"))
	must(0, json.Unmarshal(firstLine, &about, json.MatchCaseInsensitiveNames(true)))
	switch op.Status = about.Status; {
	case op.Kind == history.Get && op.Status == http.StatusOK:
		op.Version = about.Version
		return content
	case op.Kind == history.Get && (op.Status == http.StatusNotFound || op.Status == http.StatusUnprocessableEntity):
		op.Status = history.NoAnswer // MCP does not say at which version the shard is absent
		return nil
	}
	return firstLine
}

// markReplays stands in for Idempotent-Replayed, which MCP lacks. It takes the first copy of a commit that
// may have had the outcome for the original, and leaves open when the copy that did have it arrived.
// The exchanges are in order of their start.
func markReplays(exchanges []*exchange) {
	originals := map[string]*exchange{}
	for _, x := range exchanges {
		if !x.mcp || x.Key == "" || !x.Unknown() && x.Status != http.StatusOK && x.Status != http.StatusConflict {
			continue
		}
		if original := originals[x.Key]; original != nil {
			x.Replayed, original.PendingNanos = !x.Unknown(), 0
		} else {
			originals[x.Key] = x
		}
	}
}

// dateByBrokenPosts lets a post that did not come whole date its session's later calls with a key, in the
// same process. The node may not have seen its key, and so has to take it for their first copy.
func dateByBrokenPosts(exchanges []*exchange) {
	type sender struct {
		*incarnation
		session string
	}
	notBeforeNanos := map[sender]int64{}
	for _, x := range exchanges {
		s := sender{x.conn.process, x.Session}
		earliest, broken := notBeforeNanos[s]
		if broken && x.mcp && x.Key != "" {
			own := x.NotBeforeNanos
			x.excuse(datedByBrokenPost, func(op *history.Op) { op.NotBeforeNanos = own })
			x.NotBeforeNanos = earliest
		}
		if !broken && x.mcp && x.begun.IsZero() {
			notBeforeNanos[s] = x.conn.lastReadNanos
		}
	}
}
