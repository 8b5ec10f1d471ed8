package main

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

// serveInMemory starts a node in this process, and points the commands at it.
func serveInMemory(t *testing.T, configure func(*node.Config)) *node.Node {
	n := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: configure}).Nodes[0]
	server := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Timeout: time.Minute, Status: func() any { return n.Status() }})
	operator.Mount(server.Admin, n)
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(ln) }()
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	t.Setenv("READGATE_URL", "http://"+ln.Addr().String())
	return n
}

func versionIn(said string) string { return strings.Trim(said[strings.LastIndex(said, " "):], " .") }

func TestIfVersionTellsOneDeletionFromAnother(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, "draft", `^\d+\n$`, "put", "plan")
	first := versionIn(typeIn(t, "", "^Deleted", "rm", "plan"))
	typeIn(t, "", "There is no shard", "rm", "plan", "--if-version", first)
	typeIn(t, "", "with the content", "revert", "plan", "--if-version", first)
	second := versionIn(typeIn(t, "", "^Deleted", "rm", "plan"))
	typeIn(t, "final", "precondition_failed", "put", "plan", "--if-version", first)
	typeIn(t, "final", `^\d+\n$`, "put", "plan", "--if-version", second)
}

func TestPutGivesAShardNoCharsetThatItsFileContradicts(t *testing.T) {
	n := serveInMemory(t, nil)
	for _, step := range []struct{ content, given, want string }{
		{"\xff\xfe\xe9\x00", "", "text/plain; charset=utf-16"},
		{"café", "", "text/plain; charset=utf-8"},
		{"caf\xe9", "text/csv; charset=windows-1252", "text/csv; charset=windows-1252"},
		{"tea", "", "text/csv; charset=windows-1252"},
		{"th\xe9", "", "text/csv; charset=windows-1252"},
		{"café", "", "text/csv; charset=utf-8"},
		{"café", "text/csv; charset=windows-1252", "text/csv; charset=windows-1252"},
		{"tea", "text/markdown; variant=GFM", "text/markdown; variant=GFM"},
		{"café", "", "text/markdown; variant=GFM; charset=utf-8"},
		{"\xff\xfe\xe9\x00", "", "text/markdown; variant=GFM; charset=utf-16"},
		{"\x89PNG", "image/png", "image/png"},
		{"\xff\xfe", "", "image/png"},
	} {
		args := []string{"put", "menu", "--force"}
		if step.given != "" {
			args = append(args, "--type", step.given)
		}
		typeIn(t, step.content, `^\d+\n$`, args...)
		doc, err := n.Gateway().Peek(t.Context(), "menu", 0)
		must(t, err)
		if doc.ContentType != step.want || string(doc.Content) != step.content {
			t.Errorf("%q is stored as %q, of type %q; want type %q", step.content, doc.Content, doc.ContentType, step.want)
		}
	}
}

func TestRevertToADeletionThatHistoryNoLongerLists(t *testing.T) {
	n := serveInMemory(t, nil)
	typeIn(t, "held", `^\d+\n$`, "put", "lock")
	deletion := versionIn(typeIn(t, "", "^Deleted", "rm", "lock"))
	for i := range 10_000 {
		_, err := n.Gateway().Commit(t.Context(), gateway.CommitRequest{
			Session: "ann", Scope: readgate.ScopeCommit, Forced: true, Writes: []readgate.Write{{Shard: "lock", Content: fmt.Append(nil, i)}},
		})
		must(t, err)
	}
	typeIn(t, "", "is deleted at version", "revert", "lock", deletion)
	typeIn(t, "", "was deleted at version", "get", "lock")
}

func TestDiffTakesNoEditForACreation(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	typeIn(t, "new\n", `^\d+\n$`, "put", "notes")
	typeIn(t, "draft\n", `^\d+\n$`, "put", "spec")
	typeIn(t, "final\n", `^\d+\n$`, "put", "spec", "--force")
	eventually(t, "the first version is trimmed", func() bool {
		typeIn(t, "", "", "put", "clock") // history ages with the log
		return strings.Count(typeIn(t, "", "", "history", "spec"), "(put)") == 1
	})
	typeIn(t, "", "^error: .*no earlier version", "diff", "spec")
	typeIn(t, "", `\+final\n$`, "diff", "spec", "0")
	typeIn(t, "", `version 0\n.*\+new\n$`, "diff", "notes")
}
