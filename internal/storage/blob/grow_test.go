package blob

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAReservationThatIsRefusedStopsNothing(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EINTR, syscall.ENOMEM, syscall.EINVAL, syscall.EPERM, syscall.ENOSPC, syscall.EOPNOTSUPP} {
		refused := 0
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFilePreallocate {
				return nil
			}
			refused++
			return errno
		})), 0)
		if check(t, <-start(s, testID(1), body(testID(1)))); refused == 0 {
			t.Fatal("no room was reserved")
		}
	}
}
