package transfer_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

func writeTree(t *testing.T, dir string, files map[string]string) {
	t.Helper()
	for name, content := range files {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
}

func readTree(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == transfer.BasesFile {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, name))
		files[name] = string(content)
		return err
	}))
	return files
}

func (s *site) importAs(dir, prefix string, overwrite bool) operator.Loaded {
	s.t.Helper()
	tree, err := transfer.Scan(s.t.Context(), dir, prefix, nil)
	must(s.t, err)
	record := filepath.Join(dir, transfer.BasesFile)
	bases, err := transfer.ReadBases(record)
	must(s.t, err)
	loaded, err := tree.Import(s.t.Context(), s.admin, bases, overwrite, quiet{})
	must(s.t, err)
	must(s.t, bases.Write(record))
	return loaded
}

func (s *site) importDir(dir, prefix string) (written int) {
	s.t.Helper()
	return s.importAs(dir, prefix, false).Written
}

func TestImportRunAgainLeavesWhatAgentsHaveChanged(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	writeTree(t, dir, map[string]string{"edited": "1", "deleted": "1", "updated": "1"})
	s.importDir(dir, "")
	s.want("", "ann", "GET", "edited", "")
	s.want("", "ann", "GET", "deleted", "")
	s.want("", "ann", "PUT", "edited", "ann's")
	s.want("", "ann", "DELETE", "deleted", "")
	s.want("", "(import)", "PUT", "created", "not an import's")
	writeTree(t, dir, map[string]string{"updated": "2", "created": "2"})

	loaded := s.importAs(dir, "", false)
	var left []string
	for _, l := range loaded.Left {
		left = append(left, fmt.Sprint(l.Shard, " ", l.Deleted))
	}
	equal(t, "written and left", fmt.Sprint(loaded.Written, left), "1 [created false deleted true edited false]")
	equal(t, "edited", s.want("", "bob", "GET", "edited", "").body, "ann's")
	equal(t, "updated", s.want("", "bob", "GET", "updated", "").body, "2")
	s.want(api.NotFound, "bob", "GET", "deleted", "")

	loaded = s.importAs(dir, "", true)
	equal(t, "written and left, with overwrite", fmt.Sprint(loaded.Written, len(loaded.Left)), "3 0")
	equal(t, "edited", s.want("", "bob", "GET", "edited", "").body, "1")
}

// An agent's line gets into the second export. The first lacks it, though an import made the shard's last change.
func TestImportReplacesOnlyTheVersionThatWasExported(t *testing.T) {
	s := newSite(t, nodetest.Options{})
	export := func() string {
		dir := t.TempDir()
		_, _, err := transfer.Export(t.Context(), s.admin, dir, "q3/", quiet{})
		must(t, err)
		return dir
	}
	s.want("", "ann", "PUT", "q3/plan", "one")
	first := export()
	s.want("", "ann", "PUT", "q3/plan", "one two")
	second := export()

	for _, text := range []string{"one two three", "one two three four"} {
		writeTree(t, second, map[string]string{"plan": text})
		equal(t, "written from the second", s.importDir(second, "q3/"), 1)
	}
	writeTree(t, first, map[string]string{"plan": "one five"})
	for range 2 {
		equal(t, "left by the first", len(s.importAs(first, "q3/", false).Left), 1)
	}
	equal(t, "plan", s.want("", "bob", "GET", "q3/plan", "").body, "one two three four")
}

// The edit may come second and be rejected. If it is accepted, it must be what remains.
func TestImportDoesNotUndoAnEditThatRacesWithIt(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	for round := range 40 {
		name := fmt.Sprint("round", round, "/")
		writeTree(t, dir, map[string]string{"plan": "first"})
		s.importDir(dir, name)
		writeTree(t, dir, map[string]string{"plan": strings.Repeat("second ", 50_000)})
		s.want("", name[:len(name)-1], "GET", name+"plan", "")
		var edit answer
		var agent sync.WaitGroup
		agent.Go(func() {
			time.Sleep(time.Duration(round) * 100 * time.Microsecond)
			edit = s.do(name[:len(name)-1], "PUT", name+"plan", "edited")
		})
		s.importDir(dir, name)
		agent.Wait()
		equal(t, "an accepted edit remains", s.want("", "auditor", "GET", name+"plan", "").body == "edited", edit.code == "")
	}
}

func TestADirectoryComesBackByteForByte(t *testing.T) {
	s, from, to := newSite(t, nodetest.Options{}), t.TempDir(), t.TempDir()
	files := map[string]string{
		"plan.md": "# Plan\r\n", "empty": "", "logo.png": "\x89PNG\x00\xff", "a b/%2F?#+é\n\\..": "odd", "-/...": "\xef\xbb\xbf",
		"largest": strings.Repeat("x", readgate.MaxShardBytes),
	}
	for i := range 2500 { // several batches, and several pages of each partition
		files[fmt.Sprintf("many/%d/%d", i%7, i)] = fmt.Sprint(i)
	}
	writeTree(t, from, files)
	equal(t, "written", s.importDir(from, "in/"), len(files))
	equal(t, "type", s.want("", "a", "GET", "in/logo.png", "").contentType, "image/png")
	s.want("", "a", "PUT", "outside", "")

	_, skips, err := transfer.Export(t.Context(), s.admin, to, "in/", quiet{})
	must(t, err)
	equal(t, "skips", len(skips), 0)
	equal(t, "the same files", maps.Equal(readTree(t, to), files), true)
	if _, _, err := transfer.Export(t.Context(), s.admin, to, "", quiet{}); err == nil {
		t.Error("exported into a directory that has files")
	}
}

func TestImportMakesStaleOnlyWhatItChanges(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	s.want("", "author", "PUT", "same", "1", "Content-Type: text/csv")
	s.want("", "author", "PUT", "changed", "1", "Content-Type: text/csv")
	s.want("", "ann", "GET", "same", "")
	s.want("", "bob", "GET", "changed", "")
	s.want("", "cy", "GET", "/v1/shards?prefix=new/", "")
	writeTree(t, dir, map[string]string{"same": "1", "changed": "2", "new/one": "3"})
	equal(t, "written", s.importAs(dir, "", true).Written, 2)
	equal(t, "written again", s.importDir(dir, ""), 0)

	s.want("", "ann", "PUT", "x", "")
	equal(t, "by", decode[api.Problem](t, s.want(api.StaleRead, "bob", "PUT", "y", "")).Stale[0].By, "(import)")
	s.want(api.StaleRead, "cy", "PUT", "z", "")
	equal(t, "type", s.want("", "ann", "GET", "changed", "").contentType, "text/csv")
}

func TestScanNamesWhatCannotBeAShard(t *testing.T) {
	dir, long := t.TempDir(), strings.Repeat(strings.Repeat("n", 200)+"/", 3)+"f"
	writeTree(t, dir, map[string]string{"fine": "", ".git/config": "", long: "", "big": strings.Repeat("x", readgate.MaxShardBytes+1)})
	must(t, os.Symlink("fine", filepath.Join(dir, "link")))
	tree, err := transfer.Scan(t.Context(), dir, "", []string{".g*"})
	must(t, err)
	equal(t, "shards and skips", fmt.Sprint(tree.Shards, len(tree.Skips)), "1 3")
	if _, err := transfer.Scan(t.Context(), dir, "", []string{".git/"}); err == nil {
		t.Error("took a pattern that can match nothing")
	}
	if _, err := transfer.Scan(t.Context(), filepath.Join(dir, "absent"), "", nil); err == nil {
		t.Error("scanned a directory that is not there")
	}
}

func TestExportNamesWhatCannotBeAFile(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	for _, name := range []string{"fine", "a", "a/b", "nul\x00", strings.Repeat("n", 300), transfer.BasesFile} {
		s.want("", "a", "PUT", name, "text")
	}
	_, skips, err := transfer.Export(t.Context(), s.admin, dir, "", quiet{})
	must(t, err)
	equal(t, "files and skips", fmt.Sprint(len(readTree(t, dir)), len(skips)), "2 4")
}

func TestNoNameLeadsOutOfAnExport(t *testing.T) {
	parent := t.TempDir()
	for _, name := range []string{"../escaped", "a/../../escaped", filepath.Join(parent, "escaped")} {
		var file bytes.Buffer
		out := archive.NewWriter(&file, archive.Header{})
		must(t, out.Write(&archive.Shard{Name: name}))
		must(t, out.End(nil))
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(file.Bytes()) }))
		client, err := admin.New(node.URL, "", "")
		must(t, err)
		_, _, err = transfer.Export(t.Context(), client, filepath.Join(parent, "export"), "", quiet{})
		node.Close()
		if files := readTree(t, parent); err == nil || len(files) > 0 {
			t.Errorf("%q: error %v, files %v", name, err, files)
		}
	}
}

func TestImportClaimsNoCharsetThatAFileLacks(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	writeTree(t, dir, map[string]string{"wide.md": "\xff\xfe\xe9\x00", "excel.md": "caf\xe9", "plain.md": "café", "log": "caf\xe9", "wide.json": "\xff\xfe1\x00"})
	s.importDir(dir, "")
	for name, want := range map[string]string{
		"wide.md": "text/markdown; charset=utf-16", "excel.md": "text/markdown", "plain.md": "text/markdown; charset=utf-8", "log": "text/plain",
		"wide.json": "application/json; charset=utf-16",
	} {
		equal(t, name, s.want("", "a", "GET", name, "").contentType, want)
	}
}

func TestAFileThatIsImportedAgainLosesACharsetThatItNoLongerHas(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	for _, step := range [][2]string{
		{"\xff\xfe\xe9\x00", "text/markdown; charset=utf-16"},
		{"café", "text/markdown; charset=utf-8"},
		{"\xff\xfe\xe8\x00", "text/markdown; charset=utf-16"},
		{"tea", "text/markdown; charset=utf-8"},
		{"caf\xe9", "text/markdown"},
		{"café", "text/markdown; charset=utf-8"},
	} {
		writeTree(t, dir, map[string]string{"notes.md": step[0]})
		s.importDir(dir, "")
		equal(t, step[0], s.want("", "a", "GET", "notes.md", "").contentType, step[1])
	}
}

func TestAnImportMakesNoTypeTooLong(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	long := "text/csv; name=" + strings.Repeat("n", readgate.MaxContentTypeBytes-20)
	s.want("", "a", "PUT", "menu", "tea", "Content-Type: "+long)
	writeTree(t, dir, map[string]string{"menu": "café"})
	s.importAs(dir, "", true)
	equal(t, "type", s.want("", "b", "GET", "menu", "").contentType, "text/csv; charset=utf-8")
}

func TestAnImportMakesNoBareMediaTypeTooLong(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	s.want("", "a", "PUT", "menu", "tea", "Content-Type: text/"+strings.Repeat("n", readgate.MaxContentTypeBytes-6))
	writeTree(t, dir, map[string]string{"menu": "café"})
	s.importAs(dir, "", true)
	equal(t, "the type's length", len(s.want("", "b", "GET", "menu", "").contentType), readgate.MaxContentTypeBytes-1)
}
