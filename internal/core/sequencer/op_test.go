package sequencer

import (
	"bytes"
	"math"
	"testing"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func submissionOf(ops ...*Op) []byte {
	var c wire.Codec
	for _, op := range ops {
		op.AppendTo(&c)
	}
	return c.Buffer()
}

func readOp(bodyBytes int) *Op {
	return &Op{
		Read:   &Read{Check{id(1), 1 << 50}, 3},
		Events: []event.Event{{Kind: event.KindRead, Owner: id(4), Body: bytes.Repeat([]byte{5}, bodyBytes)}},
	}
}

func TestDecodingOpsKeepsNothingOfThoseBeforeAndStopsAtAMalformedOne(t *testing.T) {
	commit := &Op{Commit: &Commit{Checks: []Check{{id(1), 2}}}, Events: []event.Event{{Kind: event.KindDecision, Body: []byte("body")}}}
	whole := []*Op{{Read: &Read{Version: 3}}, readOp(30), {}, readOp(0), commit, readOp(math.MaxUint16 + 1), readOp(7)}
	var decoded Decoded
	for _, last := range [][]byte{submissionOf(commit), submissionOf(readOp(4))} {
		for cut := range last {
			decoded.Decode(submissionOf(commit, commit, readOp(9), commit))
			decoded.Decode(append(submissionOf(whole...), last[:cut]...))
			if decoded.Len() != len(whole) {
				t.Fatalf("with %d more bytes there are %d operations", cut, decoded.Len())
			}
			for i, want := range whole {
				if got := decoded.Op(i); !bytes.Equal(wire.Marshal(got), wire.Marshal(want)) {
					t.Fatalf("operation %d is %+v", i, got)
				}
			}
		}
	}
}
