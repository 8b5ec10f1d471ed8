package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Of a node's reads, 2% wait for content. It restarts half way, and its sampler is killed.
func TestTheSlowestHaveStepsOfTheirOwn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	w, began := newWriter(file), time.Now()
	for i, n := range []float64{5, 6, 7, 1, 2} {
		err := w.write(began.Add(time.Duration(i)*time.Second), values{
			"unanswered": 0, "verdicts_total,verdict=accepted": 10 * n,
			"peer_messages_total,purpose=push": 10 * n, "peer_messages_total,purpose=contents": 20 * n, "peer_messages_total,purpose=contents_reply": 20 * n,
			"sampled_requests_total,kind=read,within=0.004": 98 * n, "sampled_step_seconds_total,kind=read,step=order,within=0.004": 98 * n * 0.003,
			"sampled_requests_total,kind=read,within=0.064": 2 * n, "sampled_step_seconds_total,kind=read,step=fetch,within=0.064": 2 * n * 0.05,
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	var text strings.Builder
	if err := report(&text, []string{path}, time.Time{}, 0, 0, time.Minute); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"| order | disk, and the quorum | 3.00 |  |", "| fetch | waiting for a replica |  | 50.0 |", "| attempts/s | 10.0 |", "| read p99 ms | 53.8 |", "| 5.00 | contents 4.00, push 1.00 |"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %s in\n%s", want, &text)
		}
	}
}
