package kernel

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketWithNoSampleHasNoRoundTrip(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	if info, ok := InfoOf(fd); !ok || info.RoundTrip != 0 {
		t.Errorf("TCP says %+v (%t)", info, ok)
	}
}
