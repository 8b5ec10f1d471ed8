// Command s3 times a running cluster's S3 front end against its plain API, in turns, and checks every answer.
// Each session has an object of its own, and one request in flight.
package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"readgate/bench/internal/rig"
	"readgate/internal/server/s3api"
)

var (
	urls     = flag.String("url", "http://127.0.0.1:7400,http://127.0.0.1:7401,http://127.0.0.1:7402", "the nodes, whose metrics must need no token")
	token    = flag.String("token", "", "one that may write bench/")
	sessions = flag.Int("sessions", 64, "how many")
	size     = flag.Int("bytes", 15_000, "of an object")
	names    = flag.Int("objects", 1000, "in a listing")
	op       = flag.String("op", "get", "get, put or list")
	rounds   = flag.Int("rounds", 3, "of each protocol")
	duration = flag.Duration("duration", 2*time.Second, "of a round")
)

func main() {
	flag.Parse()
	http.DefaultClient.Transport = &http.Transport{MaxIdleConnsPerHost: *sessions}
	nodes := strings.Split(*urls, ",")
	for range *rounds {
		for _, protocol := range []string{"plain", "s3"} {
			round(nodes, protocol)
		}
	}
}

func round(nodes []string, protocol string) {
	folder, all := "bench/"+rand.Text()+"/", make([]*agent, *sessions)
	var running sync.WaitGroup
	for i := range all {
		all[i] = &agent{node: nodes[i%len(nodes)], session: rand.Text(), folder: folder, content: make([]byte, *size)}
		if protocol == "s3" {
			all[i].signer = v4.NewSigner()
		}
		running.Go(func() { all[i].prepare(i) })
	}
	running.Wait()
	cpu, began := cpuSeconds(nodes), time.Now()
	for _, a := range all {
		running.Go(func() { a.run(began.Add(*duration)) })
	}
	running.Wait()
	took, cpu := time.Since(began), cpuSeconds(nodes)-cpu
	var waits []time.Duration
	for _, a := range all {
		if waits = append(waits, a.waits...); *op == "put" {
			a.get()
		}
	}
	slices.Sort(waits)
	n := len(waits)
	fmt.Printf("%-5s %s: %6.0f/s, p50 %v, p99 %v, %.0f µs of the servers' CPU each\n", protocol, *op, float64(n)/took.Seconds(),
		waits[n/2].Round(100*time.Microsecond), waits[n*99/100].Round(100*time.Microsecond), cpu*1e6/float64(n))
}

func cpuSeconds(nodes []string) (sum float64) {
	for _, node := range nodes {
		sum += must(rig.Metric(context.Background(), node, "process_cpu_seconds_total"))
	}
	return sum
}

type agent struct {
	node, session, folder string
	signer                *v4.Signer // nil for the plain API
	content               []byte
	answer                bytes.Buffer
	waits                 []time.Duration
}

func (a *agent) prepare(number int) {
	if rand.Read(a.content); *op != "list" {
		a.put()
		return
	}
	for ; number < *names; number += *sessions {
		a.send(http.MethodPut, fmt.Sprint("/", a.folder, number), a.content)
	}
}

func (a *agent) run(until time.Time) {
	do := map[string]func(){"get": a.get, "put": a.put, "list": a.list}[*op]
	if do == nil {
		log.Fatalf("there is no operation %q", *op)
	}
	for began := time.Now(); began.Before(until); began = time.Now() {
		do()
		a.waits = append(a.waits, time.Since(began))
	}
}

// put changes a line's worth of the object.
func (a *agent) put() {
	rand.Read(a.content[:min(len(a.content), 40)])
	a.send(http.MethodPut, "/"+a.folder+a.session, a.content)
}

func (a *agent) get() {
	if !bytes.Equal(a.send(http.MethodGet, "/"+a.folder+a.session, nil), a.content) {
		log.Fatal("an object has the wrong content")
	}
}

func (a *agent) list() {
	path := "?prefix=" + a.folder
	if a.signer != nil {
		path = "/bench?list-type=2&prefix=" + strings.TrimPrefix(a.folder, "bench/")
	}
	answer := a.send(http.MethodGet, path, nil)
	if n := bytes.Count(answer, []byte(a.folder)) + bytes.Count(answer, fmt.Append(nil, "<Size>", *size, "<")); n != min(*names, 1000) {
		log.Fatalf("a listing has %d objects", n)
	}
}

// send returns the body of a 200, which is good until the next call.
func (a *agent) send(method, path string, body []byte) []byte {
	for key := rand.Text(); ; time.Sleep(100 * time.Millisecond) {
		response := must(http.DefaultClient.Do(a.request(method, path, key, body)))
		a.answer.Reset()
		must(a.answer.ReadFrom(response.Body))
		switch response.Body.Close(); response.StatusCode {
		case http.StatusOK:
			return a.answer.Bytes()
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		default:
			log.Fatalf("a request got %d: %s", response.StatusCode, a.answer.Bytes())
		}
	}
}

// request gives an S3 request the checksums that an SDK sends and asks for without TLS.
func (a *agent) request(method, path, key string, body []byte) *http.Request {
	if a.signer == nil {
		r := must(http.NewRequest(method, a.node+"/v1/shards"+path, bytes.NewReader(body)))
		r.SetBasicAuth(a.session, *token)
		r.Header.Set("Idempotency-Key", key)
		return r
	}
	r, sum := must(http.NewRequest(method, a.node+path, bytes.NewReader(body))), fmt.Sprintf("%x", sha256.Sum256(body))
	r.Header.Set("Amz-Sdk-Invocation-Id", key)
	if r.Header.Set("X-Amz-Content-Sha256", sum); body == nil {
		r.Header.Set("X-Amz-Checksum-Mode", "ENABLED")
	} else {
		r.Header.Set("X-Amz-Checksum-Crc32", s3api.Checksum(body))
	}
	credentials := aws.Credentials{AccessKeyID: a.session, SecretAccessKey: cmp.Or(*token, "none")}
	return must(r, a.signer.SignHTTP(r.Context(), credentials, r, sum, "s3", "us-east-1", time.Now()))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
