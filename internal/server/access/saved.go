package access

import (
	"os"
	"sync"
	"time"

	"readgate"
	"readgate/internal/storage/durable"
)

// A tableFile has the node's last copy of the table, for a start without a quorum. Its time is the copy's asOf, to within a minute.
type tableFile struct {
	mu      sync.Mutex
	name    string
	version readgate.Position
	asOf    time.Time
}

// KeepIn has the store go on from the copy in a file, and keep its copies there. Call it before any request.
func (s *Store) KeepIn(file string) {
	if s.file.name = file; file != "" {
		s.keyring.keepIn(file + ".keys")
	}
	// A file that is missing or damaged is as good as none: it will be written again.
	content, _ := os.ReadFile(file)
	if info, err := os.Stat(file); err == nil {
		index, _ := s.indexOf(readgate.Document{Exists: true, Content: content})
		s.saved.Store(&snapshot{asOf: info.ModTime(), index: index})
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
	if cached.asOf.Sub(f.asOf) > time.Minute {
		f.asOf = cached.asOf
		return os.Chtimes(f.name, cached.asOf, cached.asOf)
	}
	return nil
}
