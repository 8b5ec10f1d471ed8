package faulttest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	// The test cache cannot see into the program that TestMain builds. With these,
	// a change to the server is a change to the tests.
	_ "readgate/internal/node"
	_ "readgate/internal/server/httpapi"
)

var (
	program string // the readgate binary
	// places bounds the clusters that run at once.
	places = make(chan struct{}, 2+runtime.GOMAXPROCS(0)/4)
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	dir, err := os.MkdirTemp("", "faulttest")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "readgate")
	if out, err := exec.Command("go", "build", "-o", program, "readgate/cmd/readgate").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
