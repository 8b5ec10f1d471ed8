package pebbledb

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/room"
	"readgate/internal/storage/room/roomtest"
)

func TestACompactionThatDoesNotFitGivesItsRoomBackAndStopsNothing(t *testing.T) {
	const keys, rounds = 400, 3
	valueOf := func(key, round int) []byte {
		value := make([]byte, 400+key%2*1000) // the larger go to files of values
		_, _ = rand.NewChaCha8([32]byte{byte(key), byte(key >> 8), byte(round)}).Read(value)
		return value
	}
	for _, free := range []int64{0, 20 << 10, 40 << 10, 70 << 10} {
		synctest.Test(t, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatalf("with %d bytes free: %v", free, err)
				}
			}
			disk, logger := roomtest.New(8<<20), slog.New(slog.DiscardHandler)
			files := room.New(disk.Holding(vfs.NewMem()), "/db", logger, nil)
			options := &pebble.Options{DisableWAL: true, MemTableSize: 1 << 20, L0CompactionThreshold: 16, L0StopWritesThreshold: 100}
			options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1000, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 0.1}
			}
			db, err := Open(Env{FS: files, Dir: "/db", Logger: logger, Fatal: func(err error) { t.Error("the node was stopped:", err) }}, options)
			must(err)
			for round := range rounds {
				for key := range keys - round {
					must(db.Set(fmt.Append(nil, key), valueOf(key, round), pebble.NoSync))
				}
				must(db.Flush())
			}
			disk.Leave(free)
			if err := db.Compact(t.Context(), []byte{0}, []byte{0xff}, false); !errors.Is(err, room.ErrPutOff) {
				t.Errorf("with %d bytes free the compaction gave %v", free, err)
			}
			if time.Sleep(time.Second); disk.Free() != free {
				t.Errorf("of %d free bytes, it has left %d", free, disk.Free())
			}
			disk.Leave(4 << 20)
			must(db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			for key := range keys {
				value, _, err := Get(db, fmt.Append(nil, key))
				if must(err); !bytes.Equal(value, valueOf(key, min(rounds-1, keys-1-key))) {
					t.Errorf("the value of %d has changed", key)
				}
			}
			must(db.Close())
		})
	}
}
