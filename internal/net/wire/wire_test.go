package wire_test

import (
	"encoding/hex"
	"errors"
	"math"
	"reflect"
	"testing"

	"readgate/internal/net/wire"
	"readgate/internal/net/wire/wiretest"
)

// A sample has a field of every kind.
type sample struct {
	small    uint8
	signed   int32
	flag     bool
	array    [2]byte
	bytes    []byte
	text     string
	numbers  []uint64
	names    []string
	optional *point
	points   []point
}

type point struct{ x int }

func (p *point) Fields(c *wire.Codec) { wire.Int(c, &p.x) }

func (s *sample) Fields(c *wire.Codec) {
	wire.Int(c, &s.small)
	wire.Int(c, &s.signed)
	c.Bool(&s.flag)
	c.Array(s.array[:])
	c.Bytes(&s.bytes)
	c.String(&s.text)
	wire.Ints(c, &s.numbers)
	c.Strings(&s.names)
	wire.Optional(c, &s.optional)
	wire.Slice(c, &s.points)
}

func full() *sample {
	return &sample{200, -1, true, [2]byte{7, 8}, []byte{9}, "é", []uint64{math.MaxUint64}, []string{"", "a"}, &point{3}, []point{{4}, {300}}}
}

// Disks hold this encoding, so it changes only with the format's version.
func TestEncodingIsStable(t *testing.T) {
	const want = "c801" + "ffffffffffffffffff01" + "01" + "0708" + "0109" + "02c3a9" + "01ffffffffffffffffff01" + "02000161" + "0103" + "0204ac02"
	encoded := wire.Marshal(full())
	if got := hex.EncodeToString(encoded); got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
	if got := new(sample); wire.Unmarshal(encoded, got) != nil || !reflect.DeepEqual(got, full()) {
		t.Fatalf("it came back as %+v", got)
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	encoded := wire.Marshal(full())
	inputs := [][]byte{
		append([]byte{0x80, 0x02}, encoded[2:]...),                                     // too large for its field
		{0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f},          // a length far beyond the input
		{0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01, 0}, // a negative one
	}
	for n := range encoded {
		inputs = append(inputs, encoded[:n])
	}
	for _, input := range inputs {
		if err := wire.Unmarshal(input, new(sample)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%x: %v", input, err)
		}
	}
}

func TestReusedMessageKeepsNothing(t *testing.T) {
	reused, encoded := full(), wire.Marshal(&sample{points: []point{{}}})
	if err := wire.Unmarshal(encoded, reused); err != nil || !reflect.DeepEqual(wire.Marshal(reused), encoded) {
		t.Fatalf("got %+v, %v", reused, err)
	}
}

func TestAppendingToDecodedBytesSparesTheInput(t *testing.T) {
	encoded, s := wire.Marshal(full()), new(sample)
	if err := wire.Unmarshal(encoded, s); err != nil {
		t.Fatal(err)
	}
	if s.bytes = append(s.bytes, 0xff); !reflect.DeepEqual(encoded, wire.Append(nil, full())) {
		t.Fatal("the input changed")
	}
}

func FuzzCodec(f *testing.F) { wiretest.Fuzz(f, new(sample)) }
