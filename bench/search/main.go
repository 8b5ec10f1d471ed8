// Command search times searches of a running cluster by HTTP and by MCP, and checks their answers.
// It then measures what searchers do to the other agents of a busy folder.
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	urls     = flag.String("url", "http://127.0.0.1:7400", "the nodes, separated by commas")
	shards   = flag.Int("shards", 10_000, "in the large folder")
	size     = flag.Int("bytes", 15_000, "of each shard")
	repeats  = flag.Int("repeats", 5, "of each search")
	agents   = flag.Int("agents", 300, "that each read and edit a shard of the folder ten times a second")
	sessions = flag.Int("searchers", 10, "sessions that have searched the folder, and commit in turn")
	searches = flag.Int("searches", 1, "that each of those has made")
	duration = flag.Duration("duration", 3*time.Second, "of each turn of those; 0 leaves them out")
)

// One shard in needleEvery has a line that the rare patterns match. The first few shards make a small folder.
const (
	needle                   = "TODO: fly to Lisbon on 2027-06-01, and tell ann@example.com\n"
	needleEvery, smallShards = 1000, 20
)

var (
	nodes []string
	run   = fmt.Sprint("search", time.Now().UnixNano())
)

func nameOf(i int) string {
	if i < smallShards {
		return fmt.Sprintf("%s/small/%d.md", run, i)
	}
	return fmt.Sprintf("%s/%d/%d.md", run, i%100, i)
}

func main() {
	flag.Parse()
	nodes, http.DefaultClient.Transport = strings.Split(*urls, ","), &http.Transport{MaxIdleConnsPerHost: *agents}
	seed()
	needles := (*shards + needleEvery - 1) / needleEvery
	for _, c := range []struct {
		folder, query string
		want          int
	}{
		{"/", "text=Lisbon", needles}, {"/", "text=lisbon&ignore_case=true", needles}, {"/", "regex=TODO|FIXME", needles},
		{"/", `regex=\w%2B@\w%2B\.com`, needles}, {"/", "text=edit", 50}, {"/", "glob=*001.md", needles - 1},
		{"/small/", "text=Lisbon", 1}, {"/small/", "glob=*.md", smallShards},
	} {
		fmt.Printf("%-8s %-30s", c.folder, c.query)
		for _, mcp := range []bool{false, true} {
			var took waits
			for range *repeats {
				took.time(func() { search(newSession(), run+c.folder, c.query, mcp, min(c.want, 50)) })
			}
			fmt.Printf("  MCP %-5t median %v, worst %v", mcp, took.at(0.5), took.at(1))
		}
		fmt.Println()
	}
	var group errgroup.Group
	const together, each = 8, 4
	began := time.Now()
	for range together {
		group.Go(func() error {
			for range each {
				search(newSession(), run+"/", "regex=TODO|FIXME", false, min(needles, 50))
			}
			return nil
		})
	}
	_ = group.Wait() // a failure ends the program
	fmt.Printf("%d at a time: %.1f large searches a second\n", together, together*each/time.Since(began).Seconds())
	if *duration > 0 {
		compareTurns()
	}
}

func seed() {
	const perCommit = 50
	words := strings.Fields("the of and to in budget launch Risk List plan is for with 2027 team spec review Owner: - on be status Task")
	var group errgroup.Group
	group.SetLimit(4)
	for first := 0; first < *shards; first += perCommit {
		group.Go(func() error {
			var writes []any
			for i := first; i < min(first+perCommit, *shards); i++ {
				text := []byte("edit 0\n")
				for len(text) < *size {
					text = append(append(text, words[rand.IntN(len(words))]...), "           \n"[rand.IntN(12)])
				}
				if i%needleEvery == 0 {
					text = append(text, needle...)
				}
				writes = append(writes, object{"shard": nameOf(i), "content": string(text)})
			}
			send(newSession()+"/v1/commits", object{"writes": writes})
			return nil
		})
	}
	_ = group.Wait() // a failure ends the program
}

// newSession returns the base URL of one.
func newSession() string { return fmt.Sprint(nodes[rand.IntN(len(nodes))], "/s/", rand.Uint64()) }

func search(session, prefix, query string, mcp bool, want int) {
	var answer []byte
	if query = "prefix=" + prefix + "&" + query; mcp {
		arguments := object{}
		for name, values := range must(url.ParseQuery(query)) {
			arguments[name] = values[0]
		}
		var response struct {
			Result struct{ Content [1]struct{ Text string } }
		}
		call := object{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": object{"name": "search", "arguments": arguments}}
		must(0, json.Unmarshal(send(session+"/mcp", call), &response))
		answer = []byte(response.Result.Content[0].Text)
	} else {
		answer = send(session+"/v1/search?"+query, nil)
	}
	var page struct{ Matches []struct{ Shard string } }
	if must(0, json.Unmarshal(answer, &page)); len(page.Matches) != want {
		log.Fatalf("%s has %d matches, and not %d: %.300s", query, len(page.Matches), want, answer)
	}
}

type object = map[string]any

// send makes a GET, or a POST if there is a body. It ends the program unless that gets 200 in the end.
func send(url string, body object) []byte {
	for key := fmt.Sprint(rand.Uint64()); ; time.Sleep(time.Second) {
		request := must(http.NewRequest(http.MethodGet, url, nil))
		if body != nil {
			request = must(http.NewRequest(http.MethodPost, url, bytes.NewReader(must(json.Marshal(body)))))
			request.Header.Set("Idempotency-Key", key)
		}
		response := must(http.DefaultClient.Do(request))
		answer := must(io.ReadAll(response.Body))
		switch response.Body.Close(); response.StatusCode {
		case http.StatusOK:
			return answer
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			log.Print("a request got ", response.StatusCode)
		default:
			log.Fatalf("%s got %s", url, answer)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type waits []time.Duration

func (w *waits) time(f func()) {
	began := time.Now()
	f()
	*w = append(*w, time.Since(began))
}

func (w waits) at(quantile float64) time.Duration {
	if slices.Sort(w); len(w) == 0 {
		return 0
	}
	return w[int(quantile*float64(len(w)-1))].Round(100 * time.Microsecond)
}
