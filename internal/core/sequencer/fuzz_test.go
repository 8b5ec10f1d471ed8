package sequencer

import (
	"testing"

	"readgate/internal/net/wire"
	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(Op), new(Check), new(Read), new(Commit), new(Staged), new(Result),
	)
}

func FuzzSubmission(f *testing.F) {
	f.Add(submissionOf(readOp(3), &Op{}, &Op{Commit: new(Commit)}, readOp(0)))
	f.Fuzz(func(t *testing.T, submission []byte) {
		var first, again Decoded
		var c wire.Codec
		first.Decode(submission)
		for i := range first.Len() {
			first.Op(i).AppendTo(&c)
		}
		if again.Decode(c.Buffer()); again.Len() != first.Len() {
			t.Errorf("%d operations came back as %d", first.Len(), again.Len())
		}
	})
}
