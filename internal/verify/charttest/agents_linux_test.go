package charttest

import (
	"crypto/rand"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

// agents is the load on a release, and what it has been told.
type agents struct {
	scheme, token string
	tls           *tls.Config
	load          sync.WaitGroup

	mu           sync.Mutex
	accepted     []string // shards that hold their own names
	lastAccept   time.Time
	longestPause time.Duration
}

// ask returns 0 if there is no answer.
func (r *release) ask(ordinal int, token, method, path, body string) (status int, answer string) {
	ip := r.pods[ordinal].ip.Load()
	if ip == nil {
		return 0, "it is down"
	}
	request, _ := http.NewRequestWithContext(r.t.Context(), method, r.scheme+"://"+*ip+":7400"+path, strings.NewReader(body))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: r.tls, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

// expect sends a request until it is decided, and fails the test on any other status.
func (r *release) expect(want, ordinal int, token, method, path, body string) (answer string) {
	r.t.Helper()
	var status int
	r.await(nameOf(ordinal)+" answers "+path, func() bool {
		status, answer = r.ask(ordinal, token, method, path, body)
		return status != 0 && status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests
	})
	if status != want {
		r.t.Fatalf("%s %s on %s: got %d %.200s, want %d", method, path, nameOf(ordinal), status, answer, want)
	}
	return answer
}

func (r *release) awaitStarted(ordinals ...int) {
	r.t.Helper()
	for _, i := range ordinals {
		r.expect(http.StatusOK, i, "", "GET", r.StartupProbe.HTTPGet.Path, "")
	}
}

func (r *release) awaitReady(ordinals ...int) {
	r.t.Helper()
	for _, i := range ordinals {
		r.expect(http.StatusOK, i, "", "GET", r.ReadinessProbe.HTTPGet.Path, "")
	}
}

func (r *release) isReady(ordinal int) bool {
	status, _ := r.ask(ordinal, "", "GET", r.ReadinessProbe.HTTPGet.Path, "")
	return status == http.StatusOK
}

// found does as the chart's notes say, leaves one agent with a stale read, and keeps committing through every pod until the test ends.
func (r *release) found() {
	r.scheme = strings.ToLower(r.StartupProbe.HTTPGet.Scheme)
	r.start(0, 1, 2)
	r.awaitStarted(0, 1, 2)
	r.exec(0, "cluster", "found")
	r.awaitReady(0, 1, 2)
	for _, word := range strings.Fields(r.exec(0, "token", "issue", "team", "--write", "/")) {
		if strings.HasPrefix(word, "rg_") {
			r.token = word
		}
	}
	r.expect(http.StatusNotFound, 0, r.token, "GET", "/s/stale/v1/shards/plan", "")
	r.expect(http.StatusOK, 1, r.token, "PUT", "/s/writer/v1/shards/plan", "a plan")
	for i := range maxPods {
		r.load.Go(func() { r.commitThrough(i) })
	}
}

func (r *release) commitThrough(ordinal int) {
	for ; r.t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
		name := rand.Text()
		if status, _ := r.ask(ordinal, r.token, "PUT", "/s/"+name+"/v1/shards/"+name, name); status == http.StatusOK {
			r.mu.Lock()
			if len(r.accepted) > 0 {
				r.longestPause = max(r.longestPause, time.Since(r.lastAccept))
			}
			r.accepted, r.lastAccept = append(r.accepted, name), time.Now()
			r.mu.Unlock()
		}
	}
}

// serves checks that a pod has every commit that was accepted, and the stale read.
func (r *release) serves(ordinal int) {
	r.t.Helper()
	r.mu.Lock()
	accepted := r.accepted
	r.t.Logf("%d commits so far, with a longest pause of %v", len(accepted), r.longestPause)
	r.mu.Unlock()
	listed := r.exec(ordinal, "ls")
	for _, name := range accepted {
		if !strings.Contains(listed, name) {
			r.t.Fatalf("the accepted commit of %s is lost", name)
		}
	}
	r.expect(http.StatusConflict, ordinal, r.token, "PUT", "/s/stale/v1/shards/"+rand.Text(), "from a stale read")
}
