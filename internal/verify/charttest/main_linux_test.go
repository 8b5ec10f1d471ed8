package charttest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	// The test cache cannot see into the program that TestMain builds.
	_ "readgate/internal/cli/rotate"
)

// programVariable names the readgate binary to a test that runs in its namespaces.
const programVariable = "CHARTTEST_PROGRAM"

var program = os.Getenv(programVariable)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	if program == "" {
		dir, err := os.MkdirTemp("", "charttest")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		program = filepath.Join(dir, "readgate")
		if out, err := exec.Command("go", "build", "-o", program, "readgate/cmd/readgate").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v\n%s", err, out))
		}
	}
	m.Run()
}

// isolated runs a test again, in namespaces with no network but its own. Its processes end with it.
func isolated(t *testing.T, test func()) {
	if os.Getenv(programVariable) != "" {
		test()
		return
	}
	t.Parallel()
	unshare := []string{"--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"}
	if out, err := exec.Command("unshare", append(unshare, "sh", "-c", "helm version && ip link add type veth")...).CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, out)
	}
	must(t, os.CopyFS(t.TempDir(), os.DirFS(chart))) // so that the test cache knows of its files
	cmd := exec.Command("unshare", append(unshare, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")...)
	cmd.Env = append(os.Environ(), programVariable+"="+program)
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, command ...string) string {
	t.Helper()
	out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, out)
	}
	return string(out)
}
