package replica

import (
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAKilledMoveOfTombstonesGoesOnFromWhereItWas(t *testing.T) {
	const each = 33 << 10 // more than stay in memory
	files := vfs.NewCrashableMem()
	s := newStoreOf(t, 2, Budgets{MemoryBytes: 64 << 20, DatabaseBytes: 64 << 20, SessionBytes: 1 << 30}) // so one partition moves at a time
	s.must(s.Close())
	s.Env.FS = files
	s.must(Found(s.Env, 0, s.Directory.Map()))
	s.open()
	old, dir := map[string][]byte{}, s.tombstones.Dir
	for _, r := range s.replicas()[:2] {
		for i := range each {
			old[string(r.idKey(oldExpiredKeys, nameOf("expired", i)))] = nil
		}
	}
	s.asFormat6(old)

	var killed *vfs.MemFS // when the second partition has its file, and no record of it
	s.Env.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == dir {
			if names, _ := files.List(dir); len(names) == 2 && killed == nil {
				killed = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			}
		}
		return nil
	}))
	s.open()
	if s.must(s.Close()); killed == nil {
		t.Fatal("the move did not write two files")
	}

	var beside []int // how many files there are when one is begun
	s.Env.FS = errorfs.Wrap(killed, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && path.Dir(op.Path) == dir {
			names, _ := killed.List(dir)
			beside = append(beside, len(names))
		}
		return nil
	}))
	s.open()
	if !slices.Equal(beside, []int{1}) {
		t.Errorf("it began files beside %v others, and should begin one, beside the first partition's", beside)
	}
	if marks := s.tombstones.Usage().Marks; marks != 2*each {
		t.Errorf("it has %d tombstones of %d", marks, 2*each)
	}
}
