// Command oneshard has many sessions append or add to one shard without reading it, and checks that each accept took effect once.
package main

import (
	"bytes"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

var (
	urls     = flag.String("url", "http://127.0.0.1:7400", "the nodes, separated by commas")
	writers  = flag.Int("writers", 300, "sessions, each with one request in flight")
	size     = flag.Int("bytes", 20_000, "the shard's size at the start")
	add      = flag.Bool("add", false, "add 1 to an integer, in place of appending a line")
	note     = flag.Bool("note", false, "also write a shard of its own in each commit")
	line     = flag.Int("line", 20, "the bytes of a line")
	duration = flag.Duration("duration", 4*time.Second, "how long to run")
)

type writer struct {
	waits    []time.Duration
	accepted []string // the keys
	failed   int
}

func main() {
	flag.Parse()
	http.DefaultClient.Transport = &http.Transport{MaxIdleConnsPerHost: *writers}
	nodes, shard := strings.Split(*urls, ","), rand.Text()
	content := strings.Repeat("-", *size) + "\n"
	if *add {
		content = fmt.Sprintf(`{"rest": %q, "n": 0}`, content)
	}
	send(http.MethodPut, nodes[0]+"/s/"+shard+"/v1/shards/"+shard, "first", content)

	all, began := make([]writer, *writers), time.Now()
	var running sync.WaitGroup
	for i := range all {
		running.Go(func() {
			all[i].run(i, fmt.Sprint(nodes[i%len(nodes)], "/s/", shard, "-", i, "/v1/commits"), shard, began.Add(*duration))
		})
	}
	running.Wait()
	took := time.Since(began)

	var total writer
	fewest := len(all[0].accepted)
	for _, w := range all {
		total.waits, total.accepted = append(total.waits, w.waits...), append(total.accepted, w.accepted...)
		total.failed, fewest = total.failed+w.failed, min(fewest, len(w.accepted))
	}
	slices.Sort(total.waits)
	_, final := send(http.MethodGet, nodes[0]+"/s/"+shard+"/v1/shards/"+shard, "last", "")
	fmt.Printf("%.0f accepts/s, %d failed, p99 %v, fewest for a writer %d, right content: %t\n", float64(len(total.accepted))/took.Seconds(),
		total.failed, total.waits[len(total.waits)*99/100].Round(time.Millisecond), fewest, holds(final, total.accepted))
}

func (w *writer) run(number int, url, shard string, until time.Time) {
	for n := 0; time.Now().Before(until); n++ {
		key, change := fmt.Sprint(number, ".", n), `"add": {"pointer": "/n", "amount": 1}`
		if !*add {
			change = fmt.Sprintf(`"append": "%-*s\n"`, *line-1, key)
		}
		if *note {
			change += fmt.Sprintf(`}, {"shard": "%s-%d", "content": %q`, shard, number, key)
		}
		began, status := time.Now(), 0
		for status != http.StatusOK && time.Since(began) < time.Minute {
			if status, _ = send(http.MethodPost, url, key, fmt.Sprintf(`{"writes": [{"shard": %q, %s}]}`, shard, change)); status != http.StatusOK {
				if w.failed++; status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
					log.Fatalf("a commit got %d", status)
				}
				time.Sleep(time.Second)
			}
		}
		if w.waits = append(w.waits, time.Since(began)); status == http.StatusOK {
			w.accepted = append(w.accepted, key)
		}
	}
}

// holds reports whether the shard shows exactly the accepted commits.
func holds(content []byte, keys []string) bool {
	if *add {
		return bytes.HasSuffix(content, fmt.Appendf(nil, `"n": %d}`, len(keys)))
	}
	lines := strings.Fields(strings.TrimLeft(string(content), "-"))
	slices.Sort(lines)
	slices.Sort(keys)
	return slices.Equal(lines, keys)
}

func send(method, url, key, body string) (status int, answer []byte) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		answer, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if err != nil {
		log.Fatal(err)
	}
	return response.StatusCode, answer
}
