package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
)

// The terminal sends these signals to the command, to the shell and to the editor.
func TestEditOutlivesAKeyThatItsEditorTakes(t *testing.T) {
	const editor = `kill -INT $PPID $$; kill -QUIT $PPID $$; sleep 1; echo new >>`
	if os.Getenv("VISUAL") != editor { // in a process of its own, since other tests' commands end on a signal
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "VISUAL="+editor)
		if out, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.300s", err, out)
		}
		return
	}
	file := filepath.Join(t.TempDir(), "shard")
	must(t, os.WriteFile(file, []byte("old\n"), 0o600))
	text, err := runEditor(new(cobra.Command), file)
	if err != nil || string(text) != "old\nnew\n" {
		t.Fatalf("got %q and %v", text, err)
	}
}
