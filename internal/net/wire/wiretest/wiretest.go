// Package wiretest checks what every wire.Message must do with any input.
package wiretest

import (
	"bytes"
	"reflect"
	"testing"

	"readgate/internal/net/wire"
)

// Fuzz decodes arbitrary bytes as each of the messages' types. Decoding must not
// panic. What it accepts must encode to bytes that come back unchanged, and that
// are refused when they are a byte short or a byte long.
func Fuzz(f *testing.F, messages ...wire.Message) {
	// A run of one small number is a message with that number in every field and length.
	for _, b := range []byte{0, 1, 2, 3, 0xff} {
		f.Add(bytes.Repeat([]byte{b}, 1024))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, message := range messages {
			fresh := func() wire.Message { return reflect.New(reflect.TypeOf(message).Elem()).Interface().(wire.Message) }
			// Whatever follows the message is ignored, so that most inputs get far.
			first, c := fresh(), wire.Reader(input)
			if first.Fields(&c); c.Buffer() == nil {
				continue
			}
			encoded, second := wire.Marshal(first), fresh()
			if err := wire.Unmarshal(encoded, second); err != nil {
				t.Fatalf("%T: %x was made by Marshal: %v", message, encoded, err)
			}
			if again := wire.Marshal(second); !bytes.Equal(encoded, again) {
				t.Fatalf("%T: %x came back as %x", message, encoded, again)
			}
			if wire.Unmarshal(encoded[:len(encoded)-1], fresh()) == nil || wire.Unmarshal(append(encoded, 0), fresh()) == nil {
				t.Fatalf("%T: %x is accepted at another length", message, encoded)
			}
		}
	})
}
