package httpapi_test

import (
	"bufio"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// A sender makes a request with some client, and returns the status and the first line of the body.
type sender func(method, path, body string) (status int, line string)

// takeBackCounter is a gateway that counts its take-backs.
type takeBackCounter struct {
	*gateway.Gateway
	takeBacks atomic.Int64
}

func (g *takeBackCounter) TakeBack(r gateway.Receipt) {
	g.takeBacks.Add(1)
	g.Gateway.TakeBack(r)
}

func TestRealClientsProveTheirFetchesAfterAConflict(t *testing.T) {
	python := func(library string) [2][]string {
		return [2][]string{{"/usr/bin/python3", "-c", "import " + library}, {"/usr/bin/python3", "testdata/relay.py", library}}
	}
	for name, commands := range map[string][2][]string{ // one that shows whether it is installed, and one that runs it
		"Go":     {},
		"curl":   {{"curl", "--version"}, {"sh", "testdata/relay.sh"}},
		"urllib": python("urllib"), "requests": python("requests"), "httpx": python("httpx"), "aiohttp": python("aiohttp"),
		"Node's fetch":             {{"node", "-e", "fetch"}, {"node", "testdata/relay.mjs", "fetch"}},
		"Node's http":              {{"node", "-e", "fetch"}, {"node", "testdata/relay.mjs", "http"}},
		"Java's HttpClient":        {{"javac", "-version"}, {"java", "-XX:TieredStopAtLevel=1", "testdata/Relay.java", "HttpClient"}},
		"Java's HttpURLConnection": {{"javac", "-version"}, {"java", "-XX:TieredStopAtLevel=1", "testdata/Relay.java", "HttpURLConnection"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if present := commands[0]; present != nil && exec.Command(present[0], present[1:]...).Run() != nil {
				t.Skipf("%s is missing", name)
			}
			g := &takeBackCounter{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()}
			server, client := testTLS()
			plain, secure := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute}), serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute, TLS: server})
			secure.url, secure.client.Transport = "https://"+secure.addr, &http.Transport{TLSClientConfig: client}
			via := viaGo
			if commands[1] != nil {
				via = startRelay(t, server, commands[1])
			}
			// The commit goes to the other server, so that only the close can prove the fetch.
			recoverFromConflicts(plain, "plain", via(plain), via(secure))
			recoverFromConflicts(plain, "secure", via(secure), via(plain))
			equal(t, "take-backs", g.takeBacks.Load(), 0)
		})
	}
}

// recoverFromConflicts has an agent read a shard, lose it to a rival, read it again and commit, several times.
func recoverFromConflicts(rival *site, name string, fetch, commit sender) {
	t := rival.t
	var tries []int
	for i, padding := range []int{0, 0, 20 << 10, 20 << 10, 1 << 20} {
		shard := fmt.Sprintf("/v1/shards/%s-%d", name, i)
		path := "/s/" + name + shard
		status, _ := fetch("GET", path, "")
		equal(t, "the first fetch's status", status, http.StatusNotFound)
		rival.do("PUT", fmt.Sprintf("/s/rival-%s-%d%s", name, i, shard), "theirs\n"+strings.Repeat("x", padding)).ok()
		status, _ = commit("PUT", path, "mine")
		equal(t, "the stale commit's status", status, http.StatusConflict)
		for tries = append(tries, 0); status != http.StatusOK; tries[i]++ {
			if tries[i] == 20 {
				t.Fatalf("%s: the agent still gets %d", shard, status)
			}
			_, line := fetch("GET", path, "")
			equal(t, "the content", line, "theirs")
			status, _ = commit("PUT", path, "ours")
		}
	}
	// A commit waits only so long for the close, which a busy machine can outlast.
	t.Logf("%s: the tries were %v", name, tries)
	equal(t, name+": the fewest tries", slices.Min(tries), 1)
}

func viaGo(s *site) sender {
	return func(method, path, body string) (int, string) {
		a := s.do(method, path, body)
		line, _, _ := strings.Cut(a.body, "\n")
		return a.status, line
	}
}

// startRelay starts one of the programs in testdata that send the requests in their input.
func startRelay(t *testing.T, server *tls.Config, command []string) func(*site) sender {
	authority := filepath.Join(t.TempDir(), "authority.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificates[0].Certificate[0]})
	equal(t, "the error of writing", os.WriteFile(authority, certificate, 0o600), nil)
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "no_proxy=127.0.0.1", "AUTHORITY="+authority, "NODE_EXTRA_CA_CERTS="+authority), t.Output()
	requests, err := cmd.StdinPipe()
	equal(t, "the error of its input", err, nil)
	output, err := cmd.StdoutPipe()
	equal(t, "the error of its output", err, nil)
	equal(t, "the error of starting", cmd.Start(), nil)
	t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
	answers := bufio.NewScanner(output)
	return func(s *site) sender {
		return func(method, path, body string) (int, string) {
			if _, err := fmt.Fprintln(requests, method, s.url+path, body); err != nil || !answers.Scan() {
				t.Fatalf("the client has stopped: %v, %v", err, answers.Err())
			}
			code, line, _ := strings.Cut(answers.Text(), " ")
			status, _ := strconv.Atoi(code) // 0 is no status that is wanted
			return status, line
		}
	}
}
