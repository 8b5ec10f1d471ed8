// Package roomtest has a disk that can fill.
package roomtest

import (
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Disk counts the room that files take from the time that it is made. A write that does not fit stores what does.
type Disk struct {
	mu          sync.Mutex
	total, free int64
	files       map[string]*int64 // what each takes
}

// New returns an empty disk of some size.
func New(bytes int64) *Disk { return &Disk{total: bytes, free: bytes, files: map[string]*int64{}} }

// Leave has another program take or give up room, until so much is free.
func (d *Disk) Leave(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free = bytes
}

// Free returns the bytes that are free.
func (d *Disk) Free() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.free
}

// Taken returns the room that the files beneath a directory take.
func (d *Disk) Taken(dir string) (bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for path, taken := range d.files {
		if strings.HasPrefix(path, dir+"/") {
			bytes += *taken
		}
	}
	return bytes
}

// Holding returns some files as they are on this disk.
func (d *Disk) Holding(files vfs.FS) vfs.FS { return mount{files, d} }

type mount struct {
	vfs.FS
	*Disk
}

func (m mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(m.total), AvailBytes: uint64(m.Free())}, nil
}

func (m mount) forget(path string) {
	if taken := m.files[path]; taken != nil {
		m.free += *taken
		delete(m.files, path)
	}
}

func (m mount) opened(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if m.files[path] == nil {
		m.files[path] = new(int64)
	}
	return &file{File: opened, disk: m.Disk, taken: m.files[path]}, nil
}

func (m mount) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forget(path)
	created, err := m.FS.Create(path, category)
	return m.opened(path, created, err)
}

func (m mount) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	opened, err := m.FS.OpenReadWrite(path, category, options...)
	return m.opened(path, opened, err)
}

func (m mount) Remove(path string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forget(path)
	return m.FS.Remove(path)
}

func (m mount) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.forget(to); m.files[from] != nil {
		m.files[to] = m.files[from]
		delete(m.files, from)
	}
	return m.FS.Rename(from, to) //nolint:forbidigo // its caller syncs
}

type file struct {
	vfs.File
	disk   *Disk
	taken  *int64
	offset int64
}

// take returns how many of some bytes at an offset fit, and takes the room for those.
func (f *file) take(offset, bytes int64) (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	more := min(max(0, offset+bytes-*f.taken), f.disk.free)
	if *f.taken, f.disk.free = *f.taken+more, f.disk.free-more; *f.taken < offset+bytes {
		return max(0, *f.taken-offset), syscall.ENOSPC
	}
	return bytes, nil
}

func (f *file) Write(data []byte) (int, error) {
	fits, full := f.take(f.offset, int64(len(data)))
	n, err := f.File.Write(data[:fits])
	if f.offset += int64(n); err != nil {
		return n, err
	}
	return n, full
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	fits, full := f.take(offset, int64(len(data)))
	if fits == 0 {
		return 0, full
	}
	n, err := f.File.WriteAt(data[:fits], offset)
	if err != nil {
		return n, err
	}
	return n, full
}

func (f *file) Preallocate(offset, bytes int64) error {
	_, err := f.take(offset, bytes)
	return err
}
