package faulttest

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/ports"
)

// A statefulSet is a cluster whose nodes live as its pods do. A pod keeps its name and its volume.
// Each start has a new address behind that name, and a new /dev/shm, with no note from an earlier one.
type statefulSet struct {
	*cluster
	pods      []*pod
	members   []int // of the sequencer, before any fault, with the leader first
	starts    int
	noteFiles bool // each pod has a --note-file, off its volume

	witnesses []witness
	mu        sync.Mutex
	accepted  []string // the shards that the load has been told it created
}

type pod struct {
	volume  string
	name    net.Listener           // stands for its DNS name, and passes connections on
	address atomic.Pointer[string] // of its latest start
}

// startPods founds a cluster in three zones, and keeps committing through every pod until the test ends.
func startPods(t *testing.T, size int, noteFiles bool) *statefulSet {
	t.Parallel()
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	s := &statefulSet{cluster: &cluster{shape: shape{size, 3}, t: t, dir: t.TempDir(), port: ports.Reserve(t)}, noteFiles: noteFiles}
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	t.Cleanup(s.end)
	for i := range size {
		name, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", s.port+100+i))
		must(t, err)
		t.Cleanup(func() { _ = name.Close() })
		p := &pod{volume: filepath.Join(s.dir, fmt.Sprint("pod", i)), name: name}
		s.pods, s.nodes = append(s.pods, p), append(s.nodes, &node{URL: fmt.Sprint("http://127.0.0.1:", s.port+i), Dir: p.volume})
		go p.resolve()
	}
	s.command("cluster", "init", "--home", filepath.Join(s.dir, "init"), "--address", s.pods[0].name.Addr().String(), "--note-dir", s.notes())
	s.schedule(s.all()...)
	s.await("pod 0 listens", func() bool { return s.ask(0, "GET", "/healthz", "", "").status != 0 })
	s.command("cluster", "found", "--url", s.nodes[0].URL)
	s.awaitReady()
	s.await("nothing moves", func() bool { return s.status().Moving == 0 })
	s.await("each zone has a member", func() bool {
		s.members = s.byRank()[:3]
		return 1<<(s.members[0]%3)|1<<(s.members[1]%3)|1<<(s.members[2]%3) == 0b111
	})
	s.awaitReady()
	for i := range size {
		load.Go(func() { s.commitThrough(i) })
	}
	s.serves()
	return s
}

func (s *statefulSet) command(args ...string) {
	s.t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Env = []string{}
	if out, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("readgate %v: %v\n%s", args, err, out)
	}
}

// resolve connects whoever calls the pod's name to its present address.
func (p *pod) resolve() {
	for {
		caller, err := p.name.Accept()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			address := p.address.Load()
			if address == nil {
				return
			}
			called, err := net.Dial("tcp", *address)
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(called, caller) // either end may go
				_ = called.Close()
			}()
			_, _ = io.Copy(caller, called)
		}()
	}
}

// schedule starts pods. One whose volume is empty joins first, and so gets a new key.
func (s *statefulSet) schedule(pods ...int) {
	var names []string
	for _, p := range s.pods {
		names = append(names, p.name.Addr().String())
	}
	for _, i := range pods {
		p, n := s.pods[i], s.nodes[i]
		config := filepath.Join(p.volume, "node.toml")
		if _, err := os.Stat(config); err != nil {
			s.command("cluster", "join", "--home", p.volume, "--secret", filepath.Join(s.dir, "init", "cluster.secret"), "--id", strconv.Itoa(i),
				"--address", names[i], "--seeds", strings.Join(names, ","), "--listen", strings.TrimPrefix(n.URL, "http://"), "--zone", strconv.Itoa(i%3),
				"--tokens=auto", "--memory=256MiB", "--procs=2", "--log-level=debug", fmt.Sprint("--drain=", timeout))
		}
		s.starts++
		p.address.Store(new(fmt.Sprintf("127.0.1.%d:%d", s.starts, s.port+100+i)))
		n.Command = []string{program, "node", "--config", config, "--peer-listen", *p.address.Load(), "--note-dir", fmt.Sprint(s.notes(), s.starts)}
		if s.noteFiles {
			n.Command = append(n.Command, "--note-file", p.volume+".note")
		}
	}
	s.start(pods...)
}

// evict sends members SIGTERM, and waits until they have exited. An idle connection keeps each draining until
// it has heard from the other members that run, so that what it leaves behind does not depend on the machine's speed.
func (s *statefulSet) evict(pods ...int) {
	s.t.Helper()
	members := slices.DeleteFunc(s.serving(), func(i int) bool { return !slices.Contains(s.members, i) })
	logOf := func(i int) []byte {
		text, _ := os.ReadFile(s.nodes[i].Dir + ".log")
		return text
	}
	idle, logged := &http.Client{Transport: new(http.Transport)}, map[int]int{}
	for _, i := range pods {
		response, err := idle.Head(s.nodes[i].URL + "/healthz")
		must(s.t, err)
		must(s.t, response.Body.Close())
		logged[i] = len(logOf(i))
	}
	s.signal(syscall.SIGTERM, pods...)
	for _, i := range pods {
		for _, peer := range members {
			line := fmt.Sprintf(`since the stop began" node=%d peer=%d`, i, peer)
			if slices.Contains(pods, peer) {
				line = fmt.Sprintf(`is stopping too" node=%d peer=%d`, i, peer)
			}
			s.await("a pod logs "+line, func() bool { return peer == i || bytes.Contains(logOf(i)[logged[i]:], []byte(line)) })
		}
	}
	idle.CloseIdleConnections()
	s.awaitExit(pods...)
}

// commitThrough creates shards through one pod, whenever that is up.
func (s *statefulSet) commitThrough(pod int) {
	for ; s.t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
		name := rand.Text()
		if s.ask(pod, "PUT", "/s/"+name+"/v1/shards/load/"+name, "", name).status == http.StatusOK {
			s.mu.Lock()
			s.accepted = append(s.accepted, "load/"+name)
			s.mu.Unlock()
		}
	}
}

// serves waits until the running pods commit, with no operator. They must have every commit that was accepted, and every read.
func (s *statefulSet) serves() {
	s.t.Helper()
	s.mu.Lock()
	missing := slices.Clone(s.accepted)
	s.mu.Unlock()
	via := s.serving()[0]
	for cursor := new(""); cursor != nil; {
		var page struct {
			Shards []string
			Next   *string
		}
		a := s.expect(http.StatusOK, via, "GET", "/s/auditor/v1/shards?prefix=load/&cursor="+url.QueryEscape(*cursor), "", "")
		must(s.t, json.Unmarshal([]byte(a.body), &page))
		missing, cursor = slices.DeleteFunc(missing, func(name string) bool { return slices.Contains(page.Shards, name) }), page.Next
	}
	if len(missing) > 0 {
		s.t.Fatalf("%d accepted commits are lost", len(missing))
	}
	s.witnesses = append(s.witnesses, newWitness(s.cluster, via))
	for _, i := range s.serving() {
		for _, w := range s.witnesses {
			w.testify(s.cluster, i)
		}
	}
}

// misses waits until every running pod knows that some others are down.
func (s *statefulSet) misses(pods ...int) {
	s.t.Helper()
	for _, i := range s.serving() {
		s.await("the pods are missed", func() bool {
			return strings.Count(s.ask(i, "GET", "/v1/cluster", "", "").body, `"up":false`) == len(pods)
		})
	}
	s.serves()
}

// asksForAVouch waits until a pod's status and metrics name the command that ends its wait.
func (s *statefulSet) asksForAVouch(pod int) {
	s.t.Helper()
	command := fmt.Sprint("readgate cluster vouch ", pod)
	s.await("its metrics say "+command, func() bool {
		return strings.Contains(s.ask(pod, "GET", "/metrics", "", "").body, `readgate_awaits_command{command="`+command+`"} 1`)
	})
	s.await("its status says "+command, func() bool {
		out, _ := exec.Command(program, "cluster", "status", "--url", s.nodes[pod].URL).CombinedOutput() // it fails while nothing is served
		return bytes.Contains(out, []byte(command))
	})
}
