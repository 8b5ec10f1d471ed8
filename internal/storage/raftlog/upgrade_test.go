package raftlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// oldLog makes a log in format 2, with a meta and any encoded entries.
func oldLog(t *testing.T, disk vfs.FS, m meta, entries ...[]byte) pebbledb.Env {
	t.Helper()
	old := env(disk)
	old.Dir = "/old"
	db, err := pebbledb.Open(old, new(pebble.Options))
	if err != nil {
		t.Fatal(err)
	}
	for i, e := range entries {
		err = errors.Join(err, db.Set([]byte{'e', 0, 0, 0, 0, 0, 0, 0, byte(i + 1)}, e, pebble.Sync))
	}
	if err := errors.Join(err, db.Set(oldMetaKey, wire.Marshal(&m), pebble.Sync), db.Close()); err != nil {
		t.Fatal(err)
	}
	return old
}

func TestUpgradeLeavesALogThatIsInUse(t *testing.T) {
	disk := vfs.NewMem()
	l := mustOpen(t, disk)
	appendDurably(l, []*pb.Entry{entry(1, 1, 0)}, nil)
	want := contents(t, l)
	if Upgrade(oldLog(t, disk, newMeta()), env(disk)) == nil {
		t.Error("it upgraded into an open log")
	}
	if err := l.Close(); err != nil {
		t.Error(err)
	}
	if got := contentsOnDisk(t, disk); got != want {
		t.Errorf("the log has %s, not %s", got, want)
	}
}

func TestAnOldLogWithADamagedEntryStillKnowsThePeers(t *testing.T) {
	disk, m := vfs.NewMem(), newMeta()
	m.last, m.peers[1] = 1, Mark{Syncs: 7}
	if err := Upgrade(oldLog(t, disk, m, []byte("not an entry")), env(disk)); !errors.Is(err, pebbledb.ErrDamaged) {
		t.Fatal(err)
	}
	next := mustOpen(t, vfs.NewMem())
	if err := errors.Join(next.Salvage(env(disk)), next.Close()); err != nil || next.Remembered()[1] != m.peers[1] {
		t.Errorf("it remembers %v: %v", next.Remembered(), err)
	}
}
