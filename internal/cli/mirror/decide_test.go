package mirror

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// of returns the text for some content, where "-" stands for none.
func of(content string) text {
	if content == "-" {
		return text{}
	}
	return textOf([]byte(content))
}

func TestTheDecisionForOneFile(t *testing.T) {
	const base, top, end, both = "a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\n", "A\nb\nC\n"
	for _, c := range []struct {
		base, file, shard string
		open, doubt       cause
		want              string
		conflict          cause
	}{
		{base: base, file: base, shard: base, want: base},
		{base: base, file: top, shard: base, want: top},
		{base: base, file: base, shard: end, want: end},
		{base: base, file: top, shard: top, want: top},
		{base: base, file: top, shard: end, want: both},
		{base: base, file: "", shard: base, want: ""},
		{base: "-", file: "", shard: "-", want: ""},
		{base: "-", file: "-", shard: end, want: end},
		{base: base, file: "-", shard: base, want: "-"},
		{base: base, file: base, shard: "-", want: "-"},
		{base: "a\r\nb\r\nc", file: "A\r\nb\r\nc", shard: "a\r\nb\r\nC", want: "A\r\nb\r\nC"},
		{base: base, file: top, shard: "x\nb\nc\n", conflict: bothChanged},
		{base: base, file: top, shard: "a\nB\nc\n", conflict: bothChanged},
		{base: base, file: base + "d\n", shard: base + "e\n", conflict: bothChanged},
		{base: base, file: "a\r\nb\r\nc\r\n", shard: end, conflict: bothChanged},
		{base: "a\n\x00\nc\n", file: "A\n\x00\nc\n", shard: "a\n\x00\nC\n", conflict: bothChanged},
		{base: base, file: "-", shard: end, conflict: fileDeleted},
		{base: base, file: top, shard: "-", conflict: shardDeleted},
		{base: "-", file: top, shard: end, conflict: neverSynced},
		{base: base, file: top, shard: base, doubt: wentBack, conflict: wentBack},
		{base: base, file: top, shard: end, doubt: switched, conflict: switched},
		{base: base, file: "-", shard: base, doubt: emptied, conflict: emptied},
		{base: base, file: top, shard: base, open: wentBack, conflict: wentBack},
		{base: base, file: "-", shard: base, open: emptied, conflict: emptied},
		{base: base, file: top, shard: base, open: emptied, want: top},
		{base: base, file: top, shard: base, open: tookBack, want: top},
		{base: base, file: base, shard: end, open: switched, want: end},
		{base: base, file: end, shard: end, open: bothChanged, doubt: wentBack, want: end},
	} {
		got := decide(facts{file: of(c.file), shard: of(c.shard), base: of(c.base), hasBytes: true, open: c.open, doubt: c.doubt})
		if got.conflict != c.conflict || c.conflict == noCause && got.want.sum != of(c.want).sum {
			t.Errorf("%+v: got conflict %d and %q", c, got.conflict, got.want.bytes)
		}
	}
	if got := decide(facts{file: of(top), shard: of(end), base: text{sum: of(base).sum}}); got.conflict != bothChanged {
		t.Errorf("it merged %q without the base's content", got.want.bytes)
	}
}

// Every line is unique, so a result can be checked without a second merge.
func TestADecisionDropsNoChange(t *testing.T) {
	random, merges, fresh := rand.New(rand.NewPCG(1, 2)), 0, 0
	edit := func(lines []string, times int) []string {
		lines = slices.Clone(lines)
		for range times {
			at := random.IntN(len(lines) + 1)
			if random.IntN(2) == 0 {
				lines = slices.Delete(lines, at, min(at+1, len(lines)))
			}
			if fresh++; random.IntN(3) > 0 {
				lines = slices.Insert(lines, at, fmt.Sprintln(fresh))
			}
		}
		return lines
	}
	for range 5000 {
		base := edit(nil, 40)
		file, shard := edit(base, random.IntN(3)), edit(base, random.IntN(3))
		f := facts{base: of(strings.Join(base, "")), file: of(strings.Join(file, "")), shard: of(strings.Join(shard, "")), hasBytes: true}
		got := decide(f)
		f.file, f.shard = f.shard, f.file
		if mirrored := decide(f); mirrored.conflict != got.conflict || mirrored.want.sum != got.want.sum {
			t.Fatalf("%q, %q and %q: the result depends on the side", base, file, shard)
		}
		if got.conflict != noCause {
			if slices.Equal(file, base) || slices.Equal(shard, base) {
				t.Fatalf("%q, %q and %q conflict, though only one side changed", base, file, shard)
			}
			continue
		}
		if got.want.sum != f.file.sum && got.want.sum != f.shard.sum {
			merges++
		}
		result := slices.Collect(strings.Lines(string(got.want.bytes)))
		for _, line := range slices.Concat(base, file, shard) {
			inFile, inShard := slices.Contains(file, line), slices.Contains(shard, line)
			if belongs := inFile && inShard || !slices.Contains(base, line); slices.Contains(result, line) != belongs {
				t.Fatalf("%q, %q and %q gave %q", base, file, shard, result)
			}
		}
		if len(slices.Compact(slices.Sorted(slices.Values(result)))) != len(result) {
			t.Fatalf("%q, %q and %q gave a line twice: %q", base, file, shard, result)
		}
	}
	if merges < 500 {
		t.Errorf("only %d cases were merges", merges)
	}
}

func TestASaveJustBeforeAReplacementStays(t *testing.T) {
	d, err := openDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.root.Close()
	w := d.writer()
	if err := w.replace("a", file{}, of("saved"), true); err != nil {
		t.Fatal(err)
	}
	for _, c := range [][2]string{{"read", "new"}, {"read", "-"}, {"-", "new"}} {
		err := w.replace("a", file{text: of(c[0])}, of(c[1]), true)
		if now, _ := d.read("a"); err != errMoved || string(now.bytes) != "saved" { //nolint:errorlint // it is never wrapped
			t.Errorf("from %s to %s: got %v, and the file has %q", c[0], c[1], err, now.bytes)
		}
	}
}
