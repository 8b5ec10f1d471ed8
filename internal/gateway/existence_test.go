package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"readgate"
)

func TestManyRefusedCreatesStayCurrentWhileTheirShardsExist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		for batch := range 2 {
			var writes []readgate.Write
			for i := range 550 {
				writes = append(writes, readgate.Write{Shard: fmt.Sprint("e/", batch, "-", i), Content: []byte("x")})
			}
			_, before := blind(t.Context(), r.Gateway, writes...)
			outcome, err := r.commit(t.Context(), writes...)
			if _, after := blind(t.Context(), r.Gateway, writes...); before != nil || err != nil || after != nil || outcome.Verdict != readgate.UnreadTarget {
				t.Fatal(before, outcome.Verdict, err, after)
			}
		}
		expectStaleOnceDeleted(r, "e/1-99")
	})
}

func TestMergedRefusalsStayCurrentWhileTheirShardExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		for i := range 12 {
			r.put("board", fmt.Sprint(i))
			r.script.Do(fmt.Sprintf("child%d put board mine", i))
			r.script.Do(fmt.Sprintf("ann copy child%d", i))
		}
		expectStaleOnceDeleted(r, "board")
	})
}

func expectStaleOnceDeleted(r reader, shard string) {
	r.t.Helper()
	if got := r.script.Do("ann put one x"); !strings.HasPrefix(got, "accepted") {
		r.t.Errorf("while it exists: %.200s", got)
	}
	if _, err := blind(r.t.Context(), r.Gateway, readgate.Write{Shard: shard, Kind: readgate.Delete}); err != nil {
		r.t.Fatal(err)
	}
	if got := r.script.Do("ann put two x"); !strings.HasPrefix(got, "stale_read "+shard+"?exists") {
		r.t.Errorf("once it is deleted: %.200s", got)
	}
}
