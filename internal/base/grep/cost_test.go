package grep

import (
	"runtime"
	"strings"
	"testing"

	"readgate"
)

// Compile takes both steps.
func Compile(prefix string, q Query) (*Search, error) {
	s, err := Prepare(prefix, q)
	if err != nil {
		return nil, err
	}
	return s, s.Compile()
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAPatternTakesNoMoreMemoryThanItCosts(t *testing.T) {
	for _, q := range []Query{
		{Regex: `^[\p{L}\p{N} ]{1,400}$`},
		{Regex: `^\pL{900}$`, IgnoreCase: true},
		{Regex: "^" + strings.Repeat(`\pL`, 340) + "$", IgnoreCase: true},
		{Regex: strings.Repeat(`(a?)`, 200) + `.{1000}b`},
		{Glob: strings.Repeat(`[\pL]`, 200)},
	} {
		before := liveBytes()
		s, err := Compile("", q)
		if err != nil {
			t.Fatal(err)
		}
		_, err = s.Find(readgate.Document{Exists: true, Content: []byte(strings.Repeat("a", 2000) + "b")}, func() error { return nil })
		took := liveBytes() - before
		if bytes, _ := s.Cost(); took > bytes || err != nil {
			t.Errorf("%.30s%.30s takes %d bytes, and costs %d: %v", q.Regex, q.Glob, took, bytes, err)
		}
		runtime.KeepAlive(s)
	}
}

func TestALongRepeatIsNotGoneThroughForItsSieve(t *testing.T) {
	allocations := func(regex string) float64 {
		return testing.AllocsPerRun(3, func() { _, _ = Compile("", Query{Regex: regex}) })
	}
	if long, short := allocations(`\pL{1000}`), allocations(`\pL{10}`); long > 2*short {
		t.Errorf("a long one takes %v allocations, and a short one %v", long, short)
	}
}
