// Package generated lets a test keep a file that is made from the code current.
package generated

import (
	"flag"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "write the generated files anew")

// Check fails the test unless the file has that content. With -update it writes the file instead.
func Check(t *testing.T, path, content string) {
	t.Helper()
	if *update {
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if has, err := os.ReadFile(path); err != nil || string(has) != content {
		t.Errorf("%s is out of date (%v). In this package, run: go test -run %s -update", path, err, t.Name())
	}
}
