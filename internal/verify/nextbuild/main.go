// Command nextbuild compiles a stand-in for the next version of Readgate, to test upgrades with.
//
//	go run ./internal/verify/nextbuild bin/readgate-next
//
// Once its upgrade has been finalized, its heartbeats, maps, deltas and backups are all unreadable to this
// version. The compiler sees the edits through an overlay, so the product has no trace of them.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// An edit adds text after an anchor, which occurs once in a file.
type edit struct{ anchor, addition string }

// addedField gives a message one more byte at its end.
func addedField(finalized string) string { return "defer c.Added(250, " + finalized + ".Load());" }

// edits are by the path of their file, under internal.
var edits = map[string][]edit{
	"core/cluster/version.go": {
		{"package cluster", `; import "sync/atomic"; var Finalized atomic.Bool`},
		{"NewestVersion Version =", " 1 +"},
		{"Speak(v Version) {", " defer Finalized.Store(v == NewestVersion);"},
	},
	"core/cluster/map.go":        {{"func (m *mapAdditions) Fields(c *wire.Codec) {", addedField("Finalized")}},
	"consensus/messages.go":      {{"func (p *heartbeat) Fields(c *wire.Codec) {", addedField("cluster.Finalized")}},
	"storage/archive/archive.go": {{"func (h *Header) Fields(c *wire.Codec) {", addedField("cluster.Finalized")}},
	"storage/delta/delta.go": {
		{"\npackage delta", `; import "readgate/internal/core/cluster"`},
		{"version := formatVersion", "; if cluster.Finalized.Load() { version++ }"},
		{"version != formatVersion", " && version != formatVersion+1"},
	},
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the path of the binary to write")
	}
	if err := build(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func build(binary string) error {
	dir, err := os.MkdirTemp("", "nextbuild")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir)
	if err != nil {
		return err
	}
	cmd := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "readgate/cmd/readgate")
	cmd.Stderr = os.Stderr
	return cmd.Run()
}

// writeOverlay stores the edited files in dir, and returns the path of their list.
func writeOverlay(dir string) (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	replace := map[string]string{}
	for file, inFile := range edits {
		source := filepath.Join(filepath.Dir(string(goMod)), "internal", file)
		replace[source] = filepath.Join(dir, fmt.Sprint(len(replace), ".go.txt"))
		err = errors.Join(err, copyEdited(source, replace[source], inFile))
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	path := filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, encoded, 0o600))
}

func copyEdited(source, target string, inFile []edit) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	text := string(content)
	for _, e := range inFile {
		if n := strings.Count(text, e.anchor); n != 1 {
			return fmt.Errorf("%s has %q %d times, and internal/verify/nextbuild expects it once: update the edit there", source, e.anchor, n)
		}
		text = strings.Replace(text, e.anchor, e.anchor+e.addition, 1)
	}
	return os.WriteFile(target, []byte(text), 0o600)
}
