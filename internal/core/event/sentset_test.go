package event

import (
	"testing"

	"pgregory.net/rapid"

	"readgate/internal/net/wire"
)

func TestSentSetIsASetInTheFewestRuns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const first = 1000
		l, want := SentSet{First: first}, map[RequestID]bool{}
		for _, n := range rapid.SliceOf(rapid.IntRange(first, first+20)).Draw(t, "request IDs") {
			l.Add(RequestID(n))
			want[RequestID(n)] = true
		}
		var got SentSet
		if err := wire.Unmarshal(wire.Marshal(&l), &got); err != nil {
			t.Fatal(err)
		}
		runs := 0
		for requestID := RequestID(first - 2); requestID < first+23; requestID++ {
			if got.Has(requestID) != want[requestID] {
				t.Fatalf("%v is wrong about %d", got, requestID)
			}
			if want[requestID] && !want[requestID-1] {
				runs++
			}
		}
		if got.Len() != uint64(len(want)) || len(got.runs) != runs {
			t.Fatalf("%v should have %d request IDs in %d runs", got, len(want), runs)
		}
	})
}

func sentSetOf(first RequestID, requestIDs int) SentSet {
	l := SentSet{First: first}
	for i := range RequestID(requestIDs) {
		l.Add(first + i)
	}
	return l
}

func TestSentSetsKeepTheLatestOfEachIncarnationAndForgetTheQuietest(t *testing.T) {
	var ls SentSets
	for incarnation := range RequestID(maxSentSets) {
		ls.Add(sentSetOf(10*incarnation+10, 2))
	}
	if ls.Add(sentSetOf(10, 1)) || ls.Add(sentSetOf(10, 2)) || !ls.Add(sentSetOf(10, 3)) {
		t.Error("only a longer sent set is news")
	}
	ls.Add(sentSetOf(1, 1))
	if ls.Len() != maxSentSets || !ls.Has(1) || !ls.Has(12) || ls.Has(20) || !ls.Has(30) {
		t.Errorf("the wrong sent set was forgotten: %v ... %v", ls.List()[:3], ls.List()[ls.Len()-1])
	}
	var stored SentSets
	if err := wire.Unmarshal(wire.Marshal(&ls), &stored); err != nil {
		t.Fatal(err)
	}
	if stored.Keep(2); stored.Len() != 2 || !stored.Has(1) || !stored.Has(12) {
		t.Errorf("a snapshot forgot which were heard last: %v", stored.List())
	}
}
