package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// configure returns the arguments that a config file, the environment and args add up to.
func configure(t *testing.T, dir, config string, args ...string) ([]string, error) {
	t.Helper()
	path := filepath.Join(dir, "node.toml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	tuning := newTuning()
	cmd := &cobra.Command{Run: func(*cobra.Command, []string) {}, SilenceErrors: true, SilenceUsage: true}
	tuning.flags.AddFlagSet(newRuleFlags().FlagSet)
	cmd.Flags().AddFlagSet(tuning.flags)
	cmd.SetArgs(append(args, "--config", path))
	err := configurable(cmd).Execute()
	return givenArguments(tuning.flags), err
}

func TestAFlagBeatsTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("READGATE_PROCS", "2")
	t.Setenv("READGATE_READ_SCOPE", "Commit")
	got, err := configure(t, dir, "\ufeffprocs = 1\r\nread-scope = 'session'\r\nmemory = '1GiB'\r\n"+
		"allowed-hosts = ['a', 'b']\r\nadmin-token-file = 'token'\r\n", "--procs", "3")
	want := []string{"--admin-token-file=" + filepath.Join(dir, "token"), "--allowed-hosts=a,b", "--memory=1024MiB", "--procs=3", "--read-scope=commit"}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, error %v; want %q", got, err, want)
	}
}

func TestABadSettingIsNamed(t *testing.T) {
	for config, want := range map[string]string{
		"memroy = '1GiB'":     `"memroy" is not one`,
		"memory = 'lots'":     "not a size",
		"read-scope = 'task'": "session, commit",
		"timeout = 4":         "missing unit",
		"procs =":             "node.toml",
	} {
		if _, err := configure(t, t.TempDir(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: error %v, want one with %q", config, err, want)
		}
	}
}

func TestAPlaceFollowsFromItsAddress(t *testing.T) {
	for _, c := range []struct {
		given place
		want  string // address, peer listener, agents' listener, URL
	}{
		{place{address: "10.0.0.1"}, "10.0.0.1:7500 10.0.0.1:7500 10.0.0.1:7400 http://10.0.0.1:7400"},
		{place{address: "fd00::1", tlsCert: "c"}, "[fd00::1]:7500 [fd00::1]:7500 [fd00::1]:7400 https://[fd00::1]:7400"},
		{place{address: "one:9", peerListen: ":9"}, "one:9 :9 :7400 http://one:7400"},
		{place{address: "one", listen: "0.0.0.0:80"}, "one:7500 one:7500 0.0.0.0:80 http://one:80"},
		{place{address: "0.0.0.0"}, ""},
		{place{address: "http://one"}, ""},
		{place{address: "one", listen: "80"}, ""},
	} {
		p := c.given
		err := p.resolve()
		if got := strings.Join([]string{p.address, p.peerListen, p.listen, p.url}, " "); (err != nil) != (c.want == "") || err == nil && got != c.want {
			t.Errorf("%+v: got %s, error %v", c.given, got, err)
		}
	}
}

func TestUpDoesNotTakeZeroForItsDefault(t *testing.T) {
	for _, flag := range []string{"--nodes", "--port", "--replicas"} {
		typeIn(t, "", flag+" must be 1 at least", "up", "--dir", t.TempDir(), flag, "0")
	}
}
