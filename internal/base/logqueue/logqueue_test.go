package logqueue

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
)

func TestAStuckOutputCostsLinesButNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 100_000
		line, dropped := []byte("a line of some thirty-odd bytes\n"), 0
		r, out := io.Pipe()
		w := New(out, func(n int) { dropped += n })
		for range lines {
			_, _ = w.Write(line)
		}
		go func() {
			w.Close()
			_ = out.Close()
		}()
		text, _ := io.ReadAll(r)
		if dropped == 0 || !bytes.Equal(text, bytes.Repeat(line, lines-dropped)) {
			t.Errorf("%d bytes were written and %d lines dropped", len(text), dropped)
		}
	})
}
