package room

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/room/roomtest"
)

const pieceBytes, wholeReserve = 1000, pieces * 1000

type rig struct {
	*FS
	t    *testing.T
	disk *roomtest.Disk
}

func withReserve(t *testing.T, test func(rig)) {
	synctest.Test(t, func(t *testing.T) {
		disk := roomtest.New(wholeReserve * reserveShare)
		r := rig{New(disk.Holding(vfs.NewMem()), "/data", slog.New(slog.DiscardHandler), nil), t, disk}
		go r.KeepReserve(t.Context())
		r.wantReserve(wholeReserve)
		test(r)
	})
}

func (r rig) wantReserve(want int64) {
	r.t.Helper()
	if time.Sleep(5 * time.Second); r.disk.Taken("/data/reserve") != want {
		r.t.Errorf("the reserve has %d bytes, and should have %d", r.disk.Taken("/data/reserve"), want)
	}
}

func (r rig) create(name string, category vfs.DiskWriteCategory) vfs.File {
	r.t.Helper()
	f, err := r.Create("/data/"+name, category)
	if err != nil {
		r.t.Fatal(err)
	}
	return f
}

func TestANeededWriteTakesTheReserveAndThenWaits(t *testing.T) {
	withReserve(t, func(r rig) {
		f, text := r.create("log", vfs.WriteCategoryUnspecified), bytes.Repeat([]byte("0123456"), 5000)
		r.disk.Leave(10)
		if _, err := f.Write(bytes.Clone(text[:1500])); err != nil {
			r.t.Fatal(err)
		}
		r.wantReserve(wholeReserve - 2*pieceBytes)
		if disk, _ := r.GetDiskUsage("/data"); r.ReserveLeft(disk) != wholeReserve-2*pieceBytes {
			r.t.Errorf("it says that %d bytes of the reserve are left", r.ReserveLeft(disk))
		}
		written := make(chan error)
		go func() {
			_, err := f.WriteAt(text[1500:], 1500)
			written <- err
		}()
		if r.wantReserve(0); !r.Waits() {
			r.t.Error("nothing waits")
		}
		r.disk.Leave(1 << 20)
		if err := <-written; err != nil || r.Waits() {
			r.t.Fatalf("the write gave %v, and whether any waits is %v", err, r.Waits())
		}
		stored, _ := r.Open("/data/log")
		if found, _ := io.ReadAll(stored); !bytes.Equal(found, text) {
			r.t.Errorf("the file has %d bytes, which differ from the %d that were written", len(found), len(text))
		}
		r.wantReserve(wholeReserve)
	})
}

func TestAStopEndsTheWaitForRoom(t *testing.T) {
	withReserve(t, func(r rig) {
		r.disk.Leave(0)
		time.AfterFunc(time.Minute, r.Stop)
		if _, err := r.create("log", vfs.WriteCategoryUnspecified).Write(make([]byte, 2*wholeReserve)); !errors.Is(err, syscall.ENOSPC) {
			r.t.Errorf("got %v", err)
		}
	})
}

func TestWorkThatCanWaitLeavesTheLastRoomToTheRest(t *testing.T) {
	withReserve(t, func(r rig) {
		copied, merged, log := r.create("copy", CanWait), r.create("merge", CanWait), r.create("log", vfs.WriteCategoryUnspecified)
		r.disk.Leave(100)
		if err := log.Preallocate(0, 1000); err != nil || r.disk.Free() != 100 {
			r.t.Errorf("a reservation gave %v, and left %d bytes", err, r.disk.Free())
		}
		if _, err := copied.Write(make([]byte, 200)); !errors.Is(err, ErrPutOff) {
			r.t.Errorf("a copy that does not fit gave %v", err)
		}
		r.wantReserve(wholeReserve)
		if _, err := log.Write([]byte("x")); err != nil {
			r.t.Fatal(err)
		}
		if _, err := merged.Write([]byte("x")); !errors.Is(err, ErrPutOff) {
			r.t.Errorf("a merge that would take from the reserve gave %v", err)
		}
		began := time.Now()
		if _, err := r.Create("/data/1.blob", "pebble-compaction"); !errors.Is(err, ErrPutOff) || time.Since(began) != putOffFor {
			r.t.Errorf("a file of values gave %v after %v", err, time.Since(began))
		}
	})
}
