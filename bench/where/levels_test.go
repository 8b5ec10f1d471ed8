package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLevelsShowALateGrowth(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	w, began := newWriter(file), time.Now()
	for i, megabytes := range []float64{0, 100, 200, 250} {
		err := w.write(began.Add(time.Duration(i)*time.Minute), values{"blob_bytes": 1e6 * megabytes, "verdicts_total,verdict=accepted": 600 * float64(i)})
		if err != nil {
			t.Fatal(err)
		}
	}
	var text strings.Builder
	if err := levels(&text, []string{path}, []string{"blob_bytes", "verdicts_total"}, began, 0, 3*time.Minute, time.Minute); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"| 60 | 200 |", "| +25.0% |", "| 120 | 10.0 |", "| +0.0% |"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %s in\n%s", want, &text)
		}
	}
}
