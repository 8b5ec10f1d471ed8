// Package meter counts what is written beneath a node's directory, by purpose.
package meter

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An FS is a file system that counts. A write's purpose is the subdirectory that it goes to,
// or "other". What Pebble writes for a second time has a purpose of its own, "compaction".
type FS struct {
	vfs.FS
	dir    string
	counts sync.Map // *count by purpose
	timer  atomic.Pointer[func(purpose string, took time.Duration)]
}

type count struct {
	meter        *FS
	purpose      string
	bytes, syncs atomic.Int64
}

func (c *count) synced(began time.Time) {
	c.syncs.Add(1)
	if timer := c.meter.timer.Load(); timer != nil {
		(*timer)(c.purpose, time.Since(began))
	}
}

// TimeSyncs has a function told of each sync from now on.
func (m *FS) TimeSyncs(timer func(purpose string, took time.Duration)) { m.timer.Store(&timer) }

// New returns a meter for the files beneath dir.
func New(files vfs.FS, dir string) *FS { return &FS{FS: files, dir: files.PathJoin(dir)} }

// Each visits the purposes for which a file has been opened.
func (m *FS) Each(visit func(purpose string, bytes, syncs int64)) {
	for purpose, c := range m.counts.Range {
		visit(purpose.(string), c.(*count).bytes.Load(), c.(*count).syncs.Load())
	}
}

func (m *FS) purpose(path string, category vfs.DiskWriteCategory) string {
	if category == "pebble-compaction" || category == "pebble-blob-file-rewrite" {
		return "compaction"
	}
	for dir := m.PathDir(path); dir != m.PathDir(dir); dir = m.PathDir(dir) {
		// A dot begins a suffix that may differ each time.
		if name, _, _ := strings.Cut(m.PathBase(dir), "."); m.PathDir(dir) == m.dir {
			return name
		}
	}
	return "other"
}

func (m *FS) counted(path string, category vfs.DiskWriteCategory) func(vfs.File, error) (vfs.File, error) {
	return func(f vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		purpose := m.purpose(path, category)
		c, _ := m.counts.LoadOrStore(purpose, &count{meter: m, purpose: purpose})
		return file{f, c.(*count)}, nil
	}
}

// Create implements vfs.FS.
func (m *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.counted(path, category)(m.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (m *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.counted(path, category)(m.FS.OpenReadWrite(path, category, options...))
}

// ReuseForWrite implements vfs.FS.
func (m *FS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.counted(path, category)(m.FS.ReuseForWrite(old, path, category))
}

// Unwrap implements vfs.FS.
func (m *FS) Unwrap() vfs.FS { return m.FS }

type file struct {
	vfs.File
	*count
}

func (f file) Write(data []byte) (int, error) {
	f.bytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	f.bytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f file) Sync() error {
	defer f.synced(time.Now())
	return f.File.Sync()
}

func (f file) SyncData() error {
	defer f.synced(time.Now())
	return f.File.SyncData()
}
