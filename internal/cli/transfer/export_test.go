package transfer

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"readgate/internal/storage/archive"
)

type unwatched struct{}

func (unwatched) Begin(string, int) {}
func (unwatched) Add(int, int64)    {}

func TestAnExportSyncsEveryFileAndEveryFolderThatItHasChanged(t *testing.T) {
	var synced []os.FileInfo
	var mu sync.Mutex
	defer func(usual func(*os.File) error) { syncFile = usual }(syncFile)
	syncFile = func(f *os.File) error {
		info, err := f.Stat()
		mu.Lock()
		defer mu.Unlock()
		synced = append(synced, info)
		return err
	}
	var shards bytes.Buffer
	out := archive.NewWriter(&shards, archive.Header{})
	for _, name := range []string{"a", "d/e/f"} {
		_ = out.Write(&archive.Shard{Name: name})
	}
	_ = out.End(nil)
	in, err := archive.NewReader(&shards)
	if err != nil {
		t.Fatal(err)
	}
	base := t.TempDir()
	if _, err := unpack(t.Context(), in, filepath.Join(base, "new", "out"), "", unwatched{}); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{".", "new", "new/out", "new/out/a", "new/out/d", "new/out/d/e", "new/out/d/e/f"} {
		info, err := os.Stat(filepath.Join(base, name))
		if err != nil || !slices.ContainsFunc(synced, func(s os.FileInfo) bool { return os.SameFile(s, info) }) {
			t.Errorf("%s was not synced (%v)", name, err)
		}
	}
}
