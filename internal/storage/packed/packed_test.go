package packed

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func text(size int) []byte {
	rng, content := rand.New(rand.NewPCG(1, uint64(size))), make([]byte, size)
	for i := range content {
		content[i] = "eeeetttaaooiinnsshrdlu   \n"[rng.IntN(26)]
	}
	return content
}

func noise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// packs reports whether some content is packed, and checks that it then comes back.
func packs(t *testing.T, content []byte) bool {
	t.Helper()
	buf, ok := Append([]byte("kept"), content)
	packed, kept := bytes.CutPrefix(buf, []byte("kept"))
	if !kept || !ok && len(packed) > 0 || ok && len(packed) >= len(content) {
		t.Fatalf("%d bytes were packed in %d, %v", len(content), len(packed), ok)
	}
	if !ok {
		return false
	}
	room := bytes.Repeat([]byte{0xee}, len(content)+64)
	if err := Unpack(room[:len(content)], packed); err != nil || !bytes.Equal(room[:len(content)], content) {
		t.Fatalf("%d bytes did not come back: %v", len(content), err)
	}
	if bytes.Count(room[len(content):], []byte{0xee}) != 64 {
		t.Fatal("it wrote past the content")
	}
	return true
}

func TestOnlyWhatShrinksIsPackedAndItComesBack(t *testing.T) {
	for name, c := range map[string]struct {
		content []byte
		want    bool
	}{
		"short text":           {text(minBytes - 1), false},
		"text":                 {text(minBytes), true},
		"a block":              {text(blockBytes), true},
		"a block and one byte": {text(blockBytes + 1), true},
		"many blocks":          {text(4 << 20), true},
		"noise":                {noise(3 * blockBytes), false},
		"one byte repeated":    {make([]byte, minBytes), false},
		"much text, and noise": {slices.Concat(text(2*blockBytes), noise(blockBytes), make([]byte, blockBytes), text(99)), true},
	} {
		if got := packs(t, c.content); got != c.want {
			t.Errorf("%s: packed is %v", name, got)
		}
	}
}

func TestABlobThatIsCutShortOrTooLongDoesNotUnpack(t *testing.T) {
	content := text(blockBytes + minBytes)
	packed, _ := Append(nil, content)
	for _, wrong := range [][]byte{nil, packed[:len(packed)/2], packed[:len(packed)-1], append(slices.Clone(packed), 0)} {
		if Unpack(content, wrong) == nil {
			t.Errorf("%d of %d bytes were unpacked", len(wrong), len(packed))
		}
	}
}

func FuzzPack(f *testing.F) {
	f.Add(text(100), uint16(100))
	f.Add([]byte("ab"), uint16(9000))
	f.Fuzz(func(t *testing.T, part []byte, times uint16) {
		packs(t, bytes.Repeat(part, min(int(times), 3*blockBytes/(1+len(part)))))
	})
}

func FuzzUnpack(f *testing.F) {
	packed, _ := Append(nil, text(minBytes))
	f.Add(packed, uint16(minBytes))
	f.Fuzz(func(t *testing.T, packed []byte, size uint16) {
		room := make([]byte, int(size)+64)
		_ = Unpack(room[:size], packed)
		if !bytes.Equal(room[size:], make([]byte, 64)) {
			t.Error("it wrote past the content")
		}
	})
}

func BenchmarkText(b *testing.B) {
	content := text(20_000)
	packed, _ := Append(nil, content)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packed, _ = Append(packed[:0], content)
		}
	})
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			_ = Unpack(content, packed)
		}
	})
}
