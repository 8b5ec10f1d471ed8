package raftlog

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/storage/pebbledb"
)

// BenchmarkAppend times a record and its sync, in a log that has no file to reuse yet.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{2 << 10, 14 << 10, 60 << 10} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			r, err := openRecords(pebbledb.Env{FS: vfs.Default, Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}, segmentBytes(1<<30))
			if err != nil {
				b.Fatal(err)
			}
			defer r.close()
			record := &pb.Message{Index: new(uint64(1)), Entries: []*pb.Entry{{Data: bytes.Repeat([]byte("x"), size)}}}
			for b.Loop() {
				if _, err := r.append(record, 2); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
