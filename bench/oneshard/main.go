// Command oneshard has many sessions make one kind of small operation on one shard, and checks that each accept took effect once.
// Takes and parts need a cluster with --parts oneshard/, and puts and patches one with --observe.
package main

import (
	"cmp"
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
	name     = flag.String("op", "append", "append, add, take (of a line), put, patch, or a read of a section or a pointer")
	numbers  = flag.Int("numbers", 1, "the integers that adds and pointers share out")
	note     = flag.Bool("note", false, "also write a shard of its own in each commit")
	search   = flag.Bool("search", false, "have each session first search another folder")
	ifMatch  = flag.String("if-match", "", "a condition for each put")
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
	op, known := operations[*name]
	if !known {
		log.Fatalf("there is no operation %q", *name)
	}
	nodes, run := strings.Split(*urls, ","), rand.Text()
	shard := "oneshard/" + run
	send(http.MethodPut, nodes[0]+"/s/"+run+"/v1/shards/"+shard, "first", op.content())

	all, began := make([]writer, *writers), time.Now()
	var running sync.WaitGroup
	for i := range all {
		running.Go(func() {
			all[i].run(op, i, fmt.Sprint(nodes[i%len(nodes)], "/s/", run, "-", i), shard, began.Add(*duration))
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
	_, final := send(http.MethodGet, nodes[0]+"/s/"+run+"/v1/shards/"+shard, "last", "")
	fmt.Printf("%.0f accepts/s, %d failed, p99 %v, fewest for a writer %d, right content: %t\n", float64(len(total.accepted))/took.Seconds(),
		total.failed, total.waits[len(total.waits)*99/100].Round(time.Millisecond), fewest, op.holds == nil || op.holds(string(final), total.accepted))
}

func (w *writer) run(op operation, number int, session, shard string, until time.Time) {
	if *search {
		send(http.MethodGet, session+"/v1/search?prefix=elsewhere/&text=x", "", "")
	}
	for n := 0; time.Now().Before(until); n++ {
		key := fmt.Sprint(number, ".", n)
		path, body := op.request(shard, key, number)
		began, status := time.Now(), 0
		for status != http.StatusOK && time.Since(began) < time.Minute {
			if status, _ = send(cmp.Or(op.method, http.MethodPost), session+path, key, body); status == http.StatusConflict {
				return // all lines have been taken
			} else if status != http.StatusOK {
				if w.failed++; status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
					log.Fatalf("a request got %d", status)
				}
				time.Sleep(time.Second)
			}
		}
		if w.waits = append(w.waits, time.Since(began)); status == http.StatusOK {
			w.accepted = append(w.accepted, key)
		}
	}
}

func send(method, url, key, body string) (status int, answer []byte) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		log.Fatal(err)
	}
	if request.Header.Set("Idempotency-Key", key); method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	} else if method == http.MethodPut && key != "first" && *ifMatch != "" {
		request.Header.Set("If-Match", *ifMatch)
	}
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
