//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/gzip"

	"readgate/internal/delta"
)

// encodings compares whole bodies, deltas and gzip on real texts of 2 to 50 KB.
func encodings(root string) {
	var texts [][]byte
	must(filepath.WalkDir(root, func(path string, e fs.DirEntry, err error) error {
		if ext := filepath.Ext(path); err == nil && !e.IsDir() && (ext == ".go" || ext == ".md") {
			var b []byte
			if b, err = os.ReadFile(path); len(b) >= 2000 && len(b) <= 50000 {
				texts = append(texts, b)
			}
		}
		return err
	}))
	rand.Shuffle(len(texts), func(i, j int) { texts[i], texts[j] = texts[j], texts[i] })
	// Favour the longer texts, for a mean near 15 KB.
	texts = slices.DeleteFunc(texts, func(b []byte) bool { return len(b) < rand.IntN(10000) })[:1500]
	each := func(name string, f func(i int) int) {
		const rounds = 5
		cpu0, _ := usage()
		total := 0
		for n := range rounds * len(texts) {
			total += f(n % len(texts))
		}
		cpu, _ := usage()
		fmt.Printf("%-22s %6.1f us %6d bytes\n", name, (cpu-cpu0).Seconds()*1e6/rounds/float64(len(texts)), total/rounds/len(texts))
	}

	deltas := make([][]byte, len(texts))
	for _, edits := range []int{1, 5, 20} {
		next := slices.Clone(texts)
		for i := range next {
			for range edits {
				at, other := rand.IntN(len(next[i])-100), texts[rand.IntN(len(texts))]
				next[i] = slices.Concat(next[i][:at], other[1000+rand.IntN(900):][:80], next[i][at+rand.IntN(100):])
			}
		}
		each(fmt.Sprint("make, edits ", edits), func(i int) int {
			deltas[i], _ = delta.Make(texts[i], next[i], 1<<20)
			return len(deltas[i])
		})
		each("  apply", func(i int) int {
			got, err := delta.Apply(texts[i], deltas[i])
			if err != nil || len(got) != len(next[i]) {
				log.Fatal(err)
			}
			return len(got)
		})
	}
	each("make, rewrite", func(i int) int {
		d, _ := delta.Make(texts[i], texts[(i+1)%len(texts)], len(texts[i])/4)
		return len(d)
	})

	zipped := make([][]byte, len(texts))
	for _, level := range []int{6, 1} {
		w, err := gzip.NewWriterLevel(nil, level)
		must(err)
		each(fmt.Sprint("gzip ", level), func(i int) int {
			out := bytes.NewBuffer(zipped[i][:0])
			w.Reset(out)
			_, err := w.Write(texts[i])
			must(errors.Join(err, w.Close()))
			zipped[i] = out.Bytes()
			return out.Len()
		})
	}
	var r gzip.Reader
	each("gunzip", func(i int) int {
		must(r.Reset(bytes.NewReader(zipped[i])))
		n, err := r.WriteTo(io.Discard)
		must(err)
		return int(n)
	})

	// Both ends of a loopback connection, on one goroutine.
	l, err := net.Listen("tcp", "127.0.0.1:5500")
	must(err)
	from, err := net.Dial("tcp", l.Addr().String())
	must(err)
	to, err := l.Accept()
	must(err)
	buf := make([]byte, 64<<10)
	for _, c := range []struct {
		name   string
		bodies [][]byte
	}{{"warm-up", texts}, {"send whole", texts}, {"send gzip", zipped}} {
		each(c.name, func(i int) int {
			n, err := from.Write(c.bodies[i])
			must(err)
			_, err = io.ReadFull(to, buf[:n])
			must(err)
			return n
		})
	}
}
