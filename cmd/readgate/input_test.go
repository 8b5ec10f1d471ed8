package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
)

func eachCommand(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		eachCommand(child, visit)
	}
}

func TestEveryPathInAConfigFileIsRelativeToIt(t *testing.T) {
	dir, paths := t.TempDir(), 0
	file := filepath.Join(dir, "config.toml")
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if kind, _ := pflag.UnquoteUsage(f); cmd.Flag("config") == nil || f.Name == "config" || kind != "file" && kind != "directory" {
				return
			}
			paths++
			must(t, os.WriteFile(file, []byte(f.Name+" = 'beside'"), 0o600))
			if must(t, fillFromFile(cmd.Flags(), file)); f.Value.String() != filepath.Join(dir, "beside") {
				t.Errorf("%s --%s is %s", cmd.CommandPath(), f.Name, f.Value)
			}
		})
	})
	if paths < 20 {
		t.Errorf("only %d flags were taken for paths", paths)
	}
}

func TestAWrongSubcommandFails(t *testing.T) {
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		if cmd.HasSubCommands() {
			typeIn(t, "", `error: unknown command "delete"`, append(strings.Fields(cmd.CommandPath())[1:], "delete", "3")...)
		}
	})
	typeIn(t, "", `error: unknown command "bsah"`, "completion", "bsah")
	typeIn(t, "", "revoke.*error: name one of", "token")
}

func TestASwitchsValueAfterASpaceIsExplained(t *testing.T) {
	typeIn(t, "", `error: "10.0.9.0/24" .*write --behind-http-proxy=VALUE, with`, "cluster", "set", "--behind-http-proxy", "10.0.9.0/24")
	typeIn(t, "", `error: "false" .*write --observe=VALUE, with`, "up", "--turns=false", "--observe", "false")
	typeIn(t, "", `error: .*"off" is neither`, "cluster", "set", "--behind-http-proxy=off")
}

func TestAValueThatCouldBeMisreadIsRefused(t *testing.T) {
	for setting, want := range map[string]string{
		"memory = '1,5GiB'":     "not a size",
		"history-budget = 0":    "above 0",
		"drain = '0s'":          "above 0",
		"timeout = '-4s'":       "above 0",
		"max-connections = 0":   "above 0",
		"procs = -2":            "below 0",
		"procs = '010'":         "plain decimal",
		"admin-token-file = ''": "empty",
		"procs = [1, 2]":        "one value",
		"[session-header]":      "one value",
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "up.toml"), []byte(setting), 0o600))
		// No cluster has that many nodes, so nothing starts if the setting is taken.
		typeIn(t, "", "error: .*"+want, "up", "--nodes", "1000", "--dir", dir, "--config", filepath.Join(dir, "up.toml"))
	}
	t.Setenv("READGATE_URL", "nowhere")
	typeIn(t, "", "plain decimal", "cluster", "join", "--id", "010")
	typeIn(t, "", "plain decimal", "swarm", "review", "none", "--except-nodes", "10,011")
	typeIn(t, "", "no such file", "swarm", "review", "none", "--except-nodes", "10,11")
	typeIn(t, "", "plain decimal", "rm", "plan", "--if-version", "0x10")
	typeIn(t, "", "--url is empty", "rm", "plan", "--url", "")
	typeIn(t, "", "--token is empty", "rm", "plan", "--token", "")
	typeIn(t, "", "before it existed", "get", "plan", "--version", "0", "--url", "http://127.0.0.1:1")
}

func TestSeedsAreCheckedAsAnAddressIs(t *testing.T) {
	p := place{address: "[::1]", seeds: []string{"[::1]", "::1", "[::1]:9", " one"}}
	if err := p.resolve(); err != nil || p.address != "[::1]:7500" || !slices.Equal(p.seeds, []string{"[::1]:7500", "[::1]:7500", "[::1]:9", "one:7500"}) {
		t.Errorf("got %+v, error %v", p, err)
	}
	for _, seed := range []string{"", "http://one:7500", "one:port", "one two", "one:1:2", "[::1"} {
		if p := (place{address: "one", seeds: []string{seed}}); p.resolve() == nil {
			t.Errorf("the seed %q became %q", seed, p.seeds)
		}
	}
}

func TestFilesOfSecretsMayBeginWithAByteOrderMark(t *testing.T) {
	home := t.TempDir()
	typeIn(t, "", "Founded", "cluster", "init", "--home", home, "--address", "127.0.0.1")
	o := nodeOptions{tuning: newTuning(), place: place{address: "127.0.0.1"}, identityFile: pathValue(filepath.Join(home, "node.pem"))}
	o.adminTokenFile = pathValue(filepath.Join(home, "admin.token"))
	token, err := os.ReadFile(string(o.adminTokenFile))
	must(t, err)
	for name, encoder := range map[string]func([]byte) ([]byte, error){
		"node.pem": unicode.UTF8BOM.NewEncoder().Bytes, "cluster.secret": unicode.UTF8BOM.NewEncoder().Bytes,
		"admin.token": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes,
	} {
		text, err := os.ReadFile(filepath.Join(home, name))
		must(t, err)
		text, err = encoder(text)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(home, name), text, 0o600))
	}
	if config, err := o.httpConfig(); err != nil || config.AdminToken+"\n" != string(token) {
		t.Errorf("the token is %q, error %v", config.AdminToken, err)
	}
	must(t, o.resolve(false))
	typeIn(t, "", "is prepared", "cluster", "join", "--home", t.TempDir(), "--address", "127.0.0.2", "--id", "1", "--secret", filepath.Join(home, "cluster.secret"))

	for _, text := range []string{"\n", "one\ntwo\n", "r\x00g\x00"} {
		must(t, os.WriteFile(string(o.adminTokenFile), []byte(text), 0o600))
		if _, err := o.httpConfig(); err == nil || !strings.Contains(err.Error(), "admin.token") {
			t.Errorf("for a token of %q the error is %v", text, err)
		}
	}
}

func TestARedirectIsFollowedOnlyIfTheRequestStaysTheSame(t *testing.T) {
	url := upAlone(t)
	through := func(status int, to func(*http.Request) string) string {
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, url+to(r), status) }))
		t.Cleanup(front.Close)
		return "--url=" + front.URL
	}
	same := func(r *http.Request) string { return r.RequestURI }
	typeIn(t, "{}", `^\d+\n$`, "put", "budget", through(http.StatusPermanentRedirect, same))
	moved := through(http.StatusMovedPermanently, same)
	for _, args := range [][]string{{"put", "budget", "--force"}, {"put", "plan"}, {"rm", "budget"}, {"token", "issue", "ann", "--read", "/"}} {
		typeIn(t, "[]", "^error: .*301.* to "+url, append(args, moved)...)
	}
	typeIn(t, "", "^{}$", "get", "budget", moved)
	typeIn(t, "", "^error: .*302", "get", "budget", through(http.StatusFound, func(*http.Request) string { return "/healthz" }))
}

func TestACommandThatWaitsForInputEndsOnASignal(t *testing.T) {
	for _, args := range [][]string{{"put", "plan"}, {"restore", "--verify", "/dev/stdin"}, {"cluster", "join", "--id=1", "--address=one", "--secret=/dev/stdin"}} {
		t.Run(args[0], func(t *testing.T) {
			input, keyboard, err := os.Pipe()
			must(t, err)
			defer keyboard.Close()
			cmd := program(t, args...)
			cmd.Stdin = input
			must(t, cmd.Start())
			must(t, input.Close())
			// More than a pipe holds, so the command has begun to read. To Zstandard it starts a frame that is to be skipped.
			_, err = io.WriteString(keyboard, fmt.Sprint("\x50\x2a\x4d\x18\x00\x00\x00\x01", strings.Repeat("x", 2<<20)))
			must(t, err)
			must(t, cmd.Process.Signal(syscall.SIGTERM))
			ended := make(chan error, 1)
			go func() { ended <- cmd.Wait() }()
			eventually(t, "the command ends", func() bool { return len(ended) > 0 })
			if <-ended == nil {
				t.Error("it exited with 0")
			}
		})
	}
}
