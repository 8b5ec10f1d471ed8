package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAHomeSendsTokensInTheClearOnlyIfItsOperatorSaysSo(t *testing.T) {
	t.Setenv("READGATE_INSECURE_AGENTS", "")
	secrets := t.TempDir()
	runProgram(t, "cluster", "secret", secrets)
	for _, command := range [][]string{{"cluster", "init"}, {"cluster", "join", "--id=1", "--secret", filepath.Join(secrets, "cluster.secret")}} {
		for flags, allowed := range map[string]bool{
			"--address 192.0.2.1":                                     false,
			"--address gate.example":                                  false,
			"--address 192.0.2.1 --tokens optional":                   false,
			"--address 127.0.0.1 --listen :7400":                      false,
			"--address 127.0.0.1 --peer-listen [::]:7500":             false,
			"--address 192.0.2.1 --advertise-url https://192.0.2.1":   false,
			"--address 192.0.2.1 --insecure-agents":                   true,
			"--address 192.0.2.1 --tls-cert cert.pem --tls-key k.pem": true,
			"--address 192.0.2.1 --listen [::1]:7400":                 true,
			"--address localhost":                                     true,
		} {
			home := filepath.Join(t.TempDir(), "home")
			out, err := program(t, slices.Concat(command, strings.Fields(flags), []string{"--home", home, "--note-dir", t.TempDir()})...).CombinedOutput()
			if _, absent := os.Stat(home); allowed != (err == nil) || allowed != (absent == nil) || !allowed && !strings.Contains(string(out), "in the clear") {
				t.Errorf("%s %s: %v\n%s", command[1], flags, err, out)
			} else if allowed && strings.Contains(string(readFile(t, filepath.Join(home, "node.toml"))), "insecure") {
				t.Errorf("%s %s wrote a key that no node takes", command[1], flags)
			}
		}
	}
}
