package recovery

import (
	"bytes"
	"context"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
)

// copyRecords copies a partition whose records have some sizes, and compares the copy. The first record is the marker.
func copyRecords(t *testing.T, sizes ...int) {
	synctest.Test(t, func(t *testing.T) {
		db, openErr := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		if openErr != nil {
			t.Fatal(openErr)
		}
		defer db.Close()
		checkpoint := db.NewIndexedBatch()
		defer checkpoint.Close()
		values := make([][]byte, len(sizes))
		for i, size := range sizes {
			values[i] = make([]byte, size)
			rand.Read(values[i])
			if err := checkpoint.Set([]byte{byte(i)}, values[i], nil); err != nil {
				t.Fatal(err)
			}
		}
		net := memnet.New(1)
		defer net.Close()
		source, target := rpc.New("source", net.Attach("source")), rpc.New("target", net.Attach("target"))
		new(Sender).Serve(source, func(context.Context, int) (*pebble.Iterator, error) { return checkpoint.NewIter(nil) })
		for _, e := range []*rpc.Endpoint{source, target} {
			e.Start()
			defer e.Close()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		to := Target{DB: db, Marker: []byte{0}, Erase: func(int) {}, Copied: func(int, int) {}}
		if err := to.CopyFrom(ctx, target, "source"); err != nil {
			t.Fatal(err)
		}
		for i, want := range values {
			got, held, err := db.Get([]byte{byte(i)})
			if err != nil || !bytes.Equal(got, want) {
				t.Fatalf("record %d of %d bytes came as another of %d, with the error %v", i, len(want), len(got), err)
			}
			held.Close()
		}
	})
}

// A session's first part is one record, which grows with its reads.
func TestARecordOfAnySizeIsCopied(t *testing.T) {
	copyRecords(t, transport.MaxFrameBytes)
	copyRecords(t, 1, copyPageBytes, 0, copyPageBytes-1, 2*copyPageBytes+1, 7, copyPageBytes)
}
