package recovery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/verify/knownbug"
)

// copyOneRecord copies a partition that has one record of some size.
func copyOneRecord(t *testing.T, bytes int) (err error) {
	synctest.Test(t, func(t *testing.T) {
		db, openErr := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		if openErr != nil {
			t.Fatal(openErr)
		}
		defer db.Close()
		checkpoint := db.NewIndexedBatch()
		defer checkpoint.Close()
		if err := checkpoint.Set([]byte("session"), make([]byte, bytes), nil); err != nil {
			t.Fatal(err)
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
		to := Target{DB: db, Marker: []byte("marker"), Erase: func(int) {}, Copied: func(int, int) {}}
		err = to.CopyFrom(ctx, target, "source")
	})
	return err
}

// A session's first part is one record, which grows with its reads.
func TestARecordOfAnySizeIsCopied(t *testing.T) {
	if err := copyOneRecord(t, 2*copyPageBytes); err != nil {
		t.Fatal(err)
	}
	err := copyOneRecord(t, transport.MaxFrameBytes)
	knownbug.Open(t, "huge-session-never-copied", err == nil, "the copy ended with: %v", err)
}
