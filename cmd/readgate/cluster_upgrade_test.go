package main

import (
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/verify/ports"
)

func TestAnOperatorSeesAnUpgradeAndFinalizesIt(t *testing.T) {
	const this, next = cluster.NewestVersion, cluster.NewestVersion + 1
	n := serveInMemory(t, func(cfg *node.Config) { cfg.Version = next })
	statusHas := func(format string, args ...any) {
		t.Helper()
		var out strings.Builder
		if must(t, printStatus(&out, new(n.Status()), nil)); !strings.Contains(out.String(), fmt.Sprintf(format, args...)) {
			t.Fatalf("the status is:\n%s", &out)
		}
	}
	statusHas(" %d\n\nThe cluster speaks version %d. Every node runs a later one", next, this)
	typeIn(t, "", fmt.Sprint("speaks version ", next), "cluster", "upgrade", "finalize")
	statusHas("speaks version %d.\n", next)
}

func TestANodeWaitsForEarlierBuildsAndForOneLater(t *testing.T) {
	for _, c := range []struct {
		versions  map[string]int
		isEmpty   bool
		needsPeer bool
		want      string
	}{
		{nil, false, false, ""},
		{nil, false, true, "no other node answers"},
		{map[string]int{"a": 9}, false, true, ""},
		{map[string]int{"a": 9, "b": 8}, false, true, "a version before 9"},
		{map[string]int{"a": 9, "b": 8}, true, false, ""},
		{map[string]int{"a": 8}, true, false, "a version before 9"},
		{map[string]int{"a": 9, "b": 7}, true, false, "a version before 9"},
	} {
		if got := whyWait(c.versions, c.isEmpty, c.needsPeer); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

func TestADirectoryOfAnotherVersionIsLeftAsItIs(t *testing.T) {
	home, port := t.TempDir(), ports.Reserve(t)
	nodeArgs := func(id int, dir string) []string {
		return []string{"node", "--dir", dir, "--note-dir", dir, "--cluster-id=c", fmt.Sprint("--id=", id), "--memory=256MiB", fmt.Sprint("--listen=127.0.0.1:", port+id),
			fmt.Sprint("--address=127.0.0.1:", port+100+id), fmt.Sprint("--seeds=127.0.0.1:", port+101-id)}
	}
	files := func() map[string]string {
		found := map[string]string{}
		must(t, filepath.WalkDir(home, func(path string, _ fs.DirEntry, err error) error {
			content, _ := os.ReadFile(path) // a folder has none
			found[path] = string(content)
			return err
		}))
		return found
	}
	label := func(format cluster.Version) map[string]string {
		text := fmt.Appendf(nil, `{"format":%d,"cluster":"c","node":0,"sum":%d}`, format, crc32.ChecksumIEEE(fmt.Appendln(nil, format, "c", 0)))
		must(t, os.WriteFile(filepath.Join(home, "node.json"), text, 0o600))
		return files()
	}

	before, refused := label(cluster.NewestVersion+1), program(t, nodeArgs(0, home)...)
	if out, _ := refused.CombinedOutput(); refused.ProcessState.ExitCode() != shutOutStatus || !strings.Contains(string(out), "has been finalized") || !maps.Equal(before, files()) {
		t.Fatalf("on a later version's directory it ended with %v, and left %q: %s", refused.ProcessState, files(), out)
	}

	before = label(cluster.OldestVersion - 1)
	stop := startProgram(t, nodeArgs(0, home)...)
	eventually(t, "the node says why it waits", func() bool {
		status, text := ask(http.MethodGet, urlOf(port)+"/readyz", "")
		return status == http.StatusServiceUnavailable && strings.Contains(text, "changed nothing")
	})
	if status, _ := ask(http.MethodGet, urlOf(port)+"/healthz", ""); status != http.StatusOK || !maps.Equal(before, files()) {
		t.Fatalf("/healthz gives %d, and the directory has %q", status, files())
	}
	stopPeer := startProgram(t, nodeArgs(1, t.TempDir())...)
	eventually(t, "the node has opened its directory", func() bool {
		status, _ := ask(http.MethodGet, urlOf(port)+"/v1/cluster", "")
		return status == http.StatusOK
	})
	must(t, stop(syscall.SIGTERM))
	must(t, stopPeer(syscall.SIGTERM))
}

func TestANodeThatWaitsForItsPeersForbidsCaching(t *testing.T) {
	o := nodeOptions{tuning: newTuning()}
	o.listen = fmt.Sprint("127.0.0.1:", ports.Reserve(t))
	stop, err := o.serveRefusals(nil, func() string { return "It waits." }, slog.New(slog.DiscardHandler))
	must(t, err)
	defer stop()
	for _, path := range []string{"/healthz", "/s/ann/v1/shards/budget"} {
		answer, err := http.Get("http://" + o.listen + path)
		must(t, err)
		must(t, answer.Body.Close())
		if got := answer.Header.Get("Cache-Control"); got != "no-store, no-transform" {
			t.Errorf("%s has Cache-Control %q", path, got)
		}
	}
}
