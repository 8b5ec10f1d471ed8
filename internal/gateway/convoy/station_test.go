package convoy

import (
	"testing"

	"readgate"
)

func TestShardsThatRidersShareEndUpInOneConvoy(t *testing.T) {
	counter, log := readgate.ID{1}, readgate.ID{2}
	riderOf := func(shards ...readgate.ID) *ride {
		r := new(ride)
		for _, id := range shards {
			r.legs = append(r.legs, leg{id: id, claims: true})
		}
		return r
	}
	var cs Station
	first, second := &convoy{waiting: []*ride{riderOf(counter)}}, &convoy{waiting: []*ride{riderOf(log)}}
	wantAfterBoarding := func(when string, want *convoy) {
		t.Helper()
		cs.board(second)
		if cs.board(first); cs.byShard[log] != want {
			t.Errorf("%s, the log's writers join the wrong convoy", when)
		}
	}
	wantAfterBoarding("at first", second)
	cs.join(riderOf(counter, log))
	wantAfterBoarding("after a rider of both", first)
	first.noteTurn(first.rides)
	first.rides, second.rides = []*ride{riderOf(counter)}, nil
	wantAfterBoarding("after its turn", first)
	first.noteTurn(first.rides)
	wantAfterBoarding("after a turn without the log", nil)
	first.rides = nil
	if cs.board(first); len(cs.byShard) > 0 {
		t.Error("a convoy that has ended still claims a shard")
	}
}
