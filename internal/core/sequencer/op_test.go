package sequencer

import (
	"bytes"
	"testing"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestDecodingOpsKeepsNothingOfThoseBeforeAndStopsAtAMalformedOne(t *testing.T) {
	commit := &Op{Commit: &Commit{Checks: []Check{{id(1), 2}}}, Events: []event.Event{{Kind: event.KindDecision, Body: []byte("body")}}}
	read, barrier := &Op{Read: &Read{Version: 3}}, &Op{}
	var decoded Decoded
	decoded.Decode(wire.Marshal(commit, commit, commit))
	whole := wire.Marshal(read, barrier)
	decoded.Decode(append(whole, wire.Marshal(commit)[:9]...))
	ops := decoded.Ops
	if len(ops) != 2 || !bytes.Equal(wire.Marshal(&ops[0], &ops[1]), whole) {
		t.Errorf("got %+v", ops)
	}
}
