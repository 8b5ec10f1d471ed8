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

func TestOnlyAHoldersEpochChangesANamesHash(t *testing.T) {
	inEpoch := Owner("team", 3) + "/a"
	if EpochOf(inEpoch) != 3 || SessionID(inEpoch).Epoch() != 3 || SessionID(inEpoch) == SessionID(Owner("team", 4)+"/a") {
		t.Errorf("%q is not of its own epoch", inEpoch)
	}
	for _, name := range []string{"a", "team/a", inEpoch, "team/" + inEpoch, "team (epoch 3)", "(x)/a", "team (epoch 70000)/a"} {
		if plain := PlainSession(name); SessionID(plain) != hash('s', nil, name) || EpochOf(plain) != 0 || ShowSession(plain) != name {
			t.Errorf("%q has changed in epoch 0", name)
		}
	}
}
