package main

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestTokenCommands(t *testing.T) {
	n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
	server := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Tokens: edge.TokensRequired, AdminToken: "root", Timeout: time.Minute})
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(ln) }()
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	t.Setenv("READGATE_URL", "http://"+ln.Addr().String()+"/")
	t.Setenv("READGATE_TOKEN", "root\n")

	// run returns what the command printed, or its error, which must have want in it.
	run := func(want string, args ...string) string {
		t.Helper()
		var out strings.Builder
		cmd := rootCommand()
		cmd.SetArgs(args)
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		if err := cmd.ExecuteContext(t.Context()); err != nil {
			out.WriteString(err.Error())
		}
		if !strings.Contains(out.String(), want) {
			t.Fatalf("%q gave %q, want %q", args, &out, want)
		}
		return out.String()
	}
	token := func(want string, args ...string) string { return run(want, append([]string{"token"}, args...)...) }
	token("end it with a slash", "issue", "planners", "--write", "plans")
	token("a folder is empty", "issue", "planners", "--write", "")
	token("--session is empty", "issue", "planners", "--write", "/", "--session", "")
	token("--read-scope is empty", "issue", "planners", "--write", "/", "--read-scope", "")
	secret := token(access.SecretPrefix, "issue", "planners", "--read", "/", "--write", "plans/", "--read-scope", "commit")
	token("forbidden", "list", "--token", secret)
	_, row, _ := strings.Cut(token(`read "*", write "plans/*", scope commit`, "list"), "\n")
	token("", "revoke", strings.Fields(row)[0])
	token("unauthorized", "list", "--token", secret)
	token(`{"tokens":[]}`, "list", "--json")

	token("give a length of time", "issue", "prometheus", "--metrics", "--expires", "")
	token("expired already", "issue", "prometheus", "--metrics", "--expires", "2001-01-01")
	token(access.SecretPrefix, "issue", "prometheus", "--metrics", "--expires", "30d")
	token(access.SecretPrefix, "issue", "prometheus", "--metrics", "--expires", "2999-01-31")
	token("metrics, until 2999-01-31T00:00:00Z", "list")

	run("1\n", "epoch", "begin", "team", "helpers")
	token(access.SecretPrefix, "issue", "team", "--reset")
	token("reset, epoch 1", "list")
	run("--agents-have-stopped", "epoch", "retire", "1")
	run("not an epoch's number", "epoch", "retire", "one", "--agents-have-stopped")
	run("1       helpers, team", "epoch", "list")
	run("", "epoch", "retire", "1", "--agents-have-stopped")
	run(`{"number":2,"holders":["helpers","team"],"tokens":0}`, "epoch", "list", "--json")
}
