package swarm

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func load(t *testing.T, name string, settings ...string) *Workload {
	t.Helper()
	w, err := Load(name, settings...)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestShippedWorkloadsLoadAndAreDocumented(t *testing.T) {
	docs, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range Shipped() {
		if load(t, name); !bytes.Contains(docs, []byte("`"+name+"`")) {
			t.Errorf("README.md does not mention %s", name)
		}
	}
}

func TestLaterLayersChangeOnlyTheirOwnKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mine.toml")
	text := "\ufeffinclude = ['peak']\r\nwarmup = '3s'\r\n[group.agents]\r\nreads = 20\r\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	w := load(t, path, "group.agents.think=1s", "group.agents.write=append", "load=2")
	w.Scale(0.1)
	g := w.LargestGroup()
	if w.Warmup != 3*time.Second || w.Load != 2 || w.LargestFolder().Shards != 20000 ||
		g.Reads != 20 || g.Think != time.Second || g.Write != writeAppend || g.Agents != 500 || g.Rate != 800 || g.ReadSkew != 0.99 {
		t.Errorf("got %+v with %+v", w, g)
	}
}

func TestLoadAndScaleReachTheClosedLoopButNotHotWriters(t *testing.T) {
	w := load(t, "closed", "include=['hot']", "load=4")
	hot := *w.Groups["writers"]
	w.Scale(2)
	thinking := func(group string) time.Duration {
		return newPacer(&Swarm{Config: Config{Workload: w}}, w.Groups[group], rand.New(rand.NewPCG(1, 2))).thinking
	}
	if g := w.Groups["agents"]; g.Agents != 10000 || g.Rate != 0 || w.LargestFolder().Shards != 400000 || thinking("agents") != 125*time.Millisecond {
		t.Errorf("the closed loop is %+v, and thinks for %v", g, thinking("agents"))
	}
	if *w.Groups["writers"] != hot || thinking("writers") != hot.Think {
		t.Errorf("the hot writers are %+v, and think for %v", w.Groups["writers"], thinking("writers"))
	}
}

func TestASecureWorkloadRefusesToRunInTheClear(t *testing.T) {
	for url, token := range map[string]string{"http://127.0.0.1:0": "secret", "https://127.0.0.1:0": ""} {
		_, err := Open(t.Context(), Config{Workload: load(t, "closed-tls"), Cluster: Cluster{Nodes: []Member{{URL: url}}}, Token: token})
		if err == nil || !strings.Contains(err.Error(), "needs https:// URLs and a token") {
			t.Errorf("%s with token %q: got %v", url, token, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for setting, want := range map[string]string{
		"group.agents.thnk=1s":      "unknown key group.agents.thnk",
		"group.agents.write_to=doc": "write_to",
		"group.agents.hang_ups=5":   "chance",
		"folder.docs.window=3":      "move_every",
		"duration=10":               "whole seconds",
		"prefix=a b/":               "prefix",
		"include=['nonesuch']":      "one of careless",
	} {
		if _, err := Load("peak", setting); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a word on %q", setting, err, want)
		}
	}
}

func TestPeakHasTheCustomersShape(t *testing.T) {
	w := load(t, "peak")
	f, rng := newFolder("", w.LargestFolder()), rand.New(rand.NewPCG(1, 2))
	const draws = 200000
	var readBytes, top float64
	for range draws {
		s := f.pick(rng, w.LargestGroup().ReadSkew, 0)
		if s.bytes() < 2000 || s.bytes() > 50000 {
			t.Fatalf("%s has %d bytes", s.name(), s.bytes())
		}
		if readBytes += float64(s.bytes()) / draws; s.number == 0 {
			top += 1.0 / draws
		}
	}
	if math.Abs(readBytes-15000) > 750 || top < 0.06 || top > 0.09 {
		t.Errorf("a read has %.0f bytes, and the top shard takes %.3f of them", readBytes, top)
	}
}

func TestEditsAreSmallAndKeepTheSize(t *testing.T) {
	c, rng, g := newCorpus(1), rand.New(rand.NewPCG(1, 2)), load(t, "peak").LargestGroup()
	for _, size := range []int{1, 2000} {
		var d draft
		d.rewrite(c, rng, size)
		for range 5000 {
			base := bytes.Clone(d.text)
			d.edit(c, rng, base, size, g)
			undone := bytes.Join([][]byte{d.text[:d.from], d.old, d.text[d.to:]}, nil)
			if !bytes.Equal(undone, base) || d.to-d.from > 600 || len(d.text) > size+100 {
				t.Fatalf("an edit of %d bytes made %d, by adding %d", len(base), len(d.text), d.to-d.from)
			}
		}
	}
}
