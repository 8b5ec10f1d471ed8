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
