package rpc

import (
	"testing"

	"readgate/internal/net/wire"
)

func TestAFramesFirstByteNamesItsPurpose(t *testing.T) {
	for kind, want := range map[Kind]string{Raft: "raft", View | reply: "view_reply", failure: "failure"} {
		if got := Purpose(wire.Marshal(&header{kind: kind, id: 7}, &None{})[0]); got != want {
			t.Errorf("kind %d is named %s, want %s", kind, got, want)
		}
	}
}

// A node that had sent two kinds with one name could show no metrics at all.
func TestPurposesAreDistinct(t *testing.T) {
	seen := map[string]int{}
	for i := range 256 {
		if Kind(i) == Heartbeat|reply { // a heartbeat is no call
			continue
		}
		purpose := Purpose(byte(i))
		if other, found := seen[purpose]; found {
			t.Errorf("the kinds %d and %d are both called %s", other, i, purpose)
		}
		seen[purpose] = i
	}
}
