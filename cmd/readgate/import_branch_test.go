package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"readgate/internal/verify/knownbug"
)

func TestAnImportUndoesOnlyItsOwnChanges(t *testing.T) {
	node, dir := upAlone(t), t.TempDir()
	imports := func(text, want string, flags ...string) {
		t.Helper()
		must(t, os.WriteFile(filepath.Join(dir, "plan"), []byte(text), 0o600))
		typeIn(t, "", want, append([]string{"import", dir}, flags...)...)
	}
	for _, text := range []string{"one", "two", "one"} {
		imports(text, "1 shard new")
	}
	annSends(node, "plan", "PUT", "ann")
	imports("ann", "0 shards new") // as on a branch that has her work
	imports("one", "written by ann .* gone back to version .*error: ")
	imports("six", "1 shard new")
	imports("two", "written by ann .* gone back to version .*error: ")
	imports("ann", "1 shard new")
	imports("one", "1 shard new", "--force")
}

func TestAnImportNamesTheShardsWhoseFilesHaveGone(t *testing.T) {
	node, dir := upAlone(t), t.TempDir()
	for _, name := range []string{"kept", "gone", "deleted", "excluded"} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600))
	}
	typeIn(t, "", "4 shards new", "import", dir, "--prefix", "d")
	annSends(node, "d/anns", "PUT", "hers")
	annSends(node, "d/deleted", "DELETE", "")
	must(t, os.Remove(filepath.Join(dir, "gone")))
	must(t, os.Remove(filepath.Join(dir, "deleted")))
	if said := typeIn(t, "", "d/gone: its file has gone", "import", dir, "--prefix", "d", "--exclude", "excluded"); strings.Count(said, "has gone") != 1 {
		t.Errorf("it said: %s", said)
	}
}

func TestAnImportNamesNoShardThatHasItsFileUnderAnotherPrefix(t *testing.T) {
	upAlone(t)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "plan"), []byte("fly"), 0o600))
	typeIn(t, "", "1 shard new", "import", dir, "--prefix", "trial")
	said := typeIn(t, "", "1 shard new", "import", dir)
	knownbug.Open(t, "import-names-other-prefix", !strings.Contains(said, "has gone"), "it said: %s", said)
}
