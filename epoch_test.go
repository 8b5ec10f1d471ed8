package readgate

import (
	"math"
	"strconv"
	"testing"
)

func TestAnIDShowsItsEpochAndKeepsItsPartition(t *testing.T) {
	for i := range 1000 {
		plain := SessionID(strconv.Itoa(i))
		for _, epoch := range []Epoch{0, 1, 2, 256, math.MaxUint16} {
			if id := plain.In(epoch); id.Epoch() != epoch || [2]byte(id[:]) != [2]byte(plain[:]) || (id == plain) != (epoch == 0) {
				t.Fatalf("%x in epoch %d is %x, which shows %d", plain, epoch, id, id.Epoch())
			}
		}
	}
}
