// Package mcpapi offers the agents' API as tools of the Model Context Protocol.
//
// The endpoint is stateless. The session is the HTTP request's, never the MCP
// transport's: a client that reconnects has not forgotten what it read.
package mcpapi

import (
	"context"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"readgate"
	"readgate/internal/server/api"
)

const instructions = `Readgate holds documents, called shards, that you share with other agents.
It remembers all that you read, and rejects your write if any of it has changed since.
After a rejection, read again every shard that it names, reconsider, and only then write.`

// An Endpoint serves the tools over streamable HTTP.
type Endpoint struct{ handler http.Handler }

// New returns an endpoint. Whoever serves it must check Host and Origin.
func New() *Endpoint {
	server := mcp.NewServer(&mcp.Implementation{Name: "readgate", Version: version()}, &mcp.ServerOptions{
		Instructions: instructions,
		Capabilities: &mcp.ServerCapabilities{Tools: &mcp.ToolCapabilities{}}, // the list never changes
	})
	addTools(server)
	return &Endpoint{handler: mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, &mcp.StreamableHTTPOptions{
		Stateless:           true,
		JSONResponse:        true,
		MaxRequestBodyBytes: readgate.MaxCommitBytes,
	})}
}

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

// A loan lets tools, which run on the SDK's goroutines, use a request's Caller
// one at a time, and only until the request ends.
type loan struct {
	ctx    context.Context // with the gateway's deadline
	mu     sync.Mutex
	caller *api.Caller // nil once returned
}

type loanKey struct{}

// answerGrace lets a tool that ran to its deadline still be answered.
const answerGrace = time.Second

// Serve answers one HTTP request, whose context must have a deadline. As after
// any use of a Caller, its reads are then to be settled.
func (e *Endpoint) Serve(w http.ResponseWriter, r *http.Request, caller *api.Caller) {
	l := &loan{ctx: r.Context(), caller: caller}
	deadline, _ := r.Context().Deadline()
	ctx, cancel := context.WithDeadline(context.WithoutCancel(r.Context()), deadline.Add(answerGrace))
	defer cancel()
	e.handler.ServeHTTP(w, r.WithContext(context.WithValue(ctx, loanKey{}, l)))

	l.mu.Lock()
	defer l.mu.Unlock()
	l.caller = nil
	if ctx.Err() != nil {
		caller.Settle(false) // the SDK may have given up on the tool's result
	}
}

// addTool adds a tool whose problems go to the model, not to its client library.
func addTool[In any](server *mcp.Server, tool *mcp.Tool, run func(context.Context, *api.Caller, In) ([]mcp.Content, *api.Problem)) {
	mcp.AddTool(server, tool, func(ctx context.Context, _ *mcp.CallToolRequest, in In) (*mcp.CallToolResult, any, error) {
		l := ctx.Value(loanKey{}).(*loan)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.caller == nil {
			return nil, nil, context.Canceled
		}
		content, p := run(l.ctx, l.caller, in)
		if p != nil {
			return &mcp.CallToolResult{IsError: true, Content: asJSON(p)}, nil, nil
		}
		return &mcp.CallToolResult{Content: content}, nil, nil
	})
}
