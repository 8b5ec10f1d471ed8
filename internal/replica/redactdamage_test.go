package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/pebbledb"
)

func TestDamageThatOnlyARedactionMeetsStopsTheNode(t *testing.T) {
	s := newStoreOf(t, 1, Budgets{MemoryBytes: 4 << 20, DatabaseBytes: 4 << 20, SessionBytes: 1 << 30})
	h := event.Header{MaxReads: 100}
	for h.Position = 1; h.Position <= 2000; h.Position++ {
		s.happen(&h, event.New(event.KindRead, readgate.SessionID(fmt.Sprint(h.Position)), readOf("a", h.Position)))
	}
	s.checkpoint(s.replica())
	s.must(s.db.Flush())
	var fatal error
	s.Env.Fatal = func(err error) { fatal = err }
	defer func() { _ = s.Close() }() // which may meet the damage too

	dir := s.Env.In("partitions").Dir
	names, err := s.Env.FS.List(dir)
	s.must(err)
	for _, name := range names {
		if strings.HasSuffix(name, ".blob") {
			f, err := s.Env.FS.OpenReadWrite(s.Env.FS.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			s.must(err)
			info, err := f.Stat()
			s.must(err)
			_, err = f.WriteAt(make([]byte, info.Size()), 0)
			s.must(errors.Join(err, f.Close()))
		}
	}
	if _, _, err := (redactor{replica: s.replica()}).findQuoting(); !errors.Is(err, pebbledb.ErrDamaged) || !errors.Is(fatal, pebbledb.ErrDamaged) {
		t.Errorf("among %q the scan gave %v, and the node was stopped by %v", names, err, fatal)
	}
}
