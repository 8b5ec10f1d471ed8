package access

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/storage/durable"
)

const signersSuffix, timeSuffix = ".signers", ".time"

type heldVersions [len(heldShards)]readgate.Position

// A tableFile has the node's last copy of the table, for a start without a quorum. Its time is the copy's asOf, to within a minute.
// Copying a directory may make that later, so it is also written in a file beside it.
type tableFile struct {
	mu      sync.Mutex
	name    string
	version readgate.Position
	asOf    time.Time
	held    heldVersions // as last saved

	// signers is what this node last had of that shard, and savedSigners what its file has; see mend.go.
	signers      atomic.Pointer[[]byte]
	savedSigners *[]byte
}

// KeepIn has the store go on from the copy in a file, and keep its copies there. Call it before any request.
func (s *Store) KeepIn(file string) {
	var signers []byte
	if s.file.name = file; file != "" {
		s.keyring.keepIn(file + ".keys")
		if content, err := os.ReadFile(file + signersSuffix); err == nil {
			s.file.signers.Store(&content)
			s.file.savedSigners, signers = &content, content
			s.doubted.Store(true)
		}
	}
	// A file that is missing or damaged is as good as none: it will be written again.
	content, _ := os.ReadFile(file)
	if info, err := os.Stat(file); err == nil {
		index, _ := s.indexOf(readgate.Document{Exists: true, Content: content})
		written, _ := os.ReadFile(file + timeSuffix)
		asOf, err := time.Parse(time.RFC3339Nano, string(written))
		if err != nil || asOf.After(info.ModTime()) {
			asOf = info.ModTime()
		}
		s.saved.Store(&snapshot{asOf: asOf, content: content, index: index})
		s.copies.load([...][]byte{content, signers})
	}
}

// save returns once the present copy is on the disk, if the store keeps a file.
func (s *Store) save() error {
	f := &s.file
	f.mu.Lock()
	defer f.mu.Unlock()
	cached := s.cache.Load()
	if f.name == "" || cached.version == 0 {
		return nil
	}
	if cached.version != f.version {
		if err := durable.WriteFile(f.name, cached.content, 0o600); err != nil {
			return err
		}
		f.version, f.asOf = cached.version, time.Time{}
	}
	f.saveSigners()
	due := cached.asOf.Sub(f.asOf) > time.Minute
	if s.copies.save(due); due {
		f.asOf = cached.asOf
		// It needs no sync: with an earlier time in it, or none, the copy is trusted for no longer than by its own.
		_ = os.WriteFile(f.name+timeSuffix, cached.asOf.UTC().AppendFormat(nil, time.RFC3339Nano), 0o600)
		return os.Chtimes(f.name, cached.asOf, cached.asOf)
	}
	return nil
}

func (f *tableFile) keepSigners(content []byte) {
	if had := f.signers.Load(); had == nil || !bytes.Equal(*had, content) {
		f.signers.Store(&content)
	}
}

// saveSigners leaves a failure to the next call, since no answer rests on that file.
func (f *tableFile) saveSigners() {
	if content := f.signers.Load(); content != f.savedSigners && durable.WriteFile(f.name+signersSuffix, *content, 0o600) == nil {
		f.savedSigners = content
	}
}
