package route

import (
	"testing"
	"time"
)

func TestAStrideFollowsItsLink(t *testing.T) {
	const callsUnderWay = 4
	var s Stride
	for _, link := range []struct {
		bytesPerSecond, want int64
	}{{2e9, MaxStrideBytes}, {125e6, 2 * MinStrideBytes}, {1e6, MinStrideBytes}, {2e9, MaxStrideBytes}} {
		for range 10 {
			s.Took(s.Bytes(), time.Millisecond+time.Duration(callsUnderWay*s.Bytes()*int64(time.Second)/link.bytesPerSecond))
		}
		if s.Bytes() != link.want {
			t.Errorf("at %d bytes a second it is %d", link.bytesPerSecond, s.Bytes())
		}
	}
	s = Stride{}
	if s.Took(100, time.Millisecond); s.Bytes() != MinStrideBytes {
		t.Error("a small call has passed for a fast link")
	}
}
