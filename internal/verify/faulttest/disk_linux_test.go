package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// replicated lists the shapes in which a disk may be lost.
var replicated = everyShape[1:]

func (c *trial) empty(nodes ...int) {
	for _, i := range nodes {
		must(c.t, os.RemoveAll(c.nodes[i].Dir))
		must(c.t, os.Mkdir(c.nodes[i].Dir, 0o700))
	}
}

// backUp copies the nodes' directories file by file, as cp would, whether or not
// they are running. It returns a function that puts the copies back.
func (c *trial) backUp(nodes ...int) (restore func()) {
	copies := map[string]string{}
	for _, i := range nodes {
		from, to := c.nodes[i].Dir, filepath.Join(c.t.TempDir(), "copy")
		copies[from] = to
		must(c.t, filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
			target := to + strings.TrimPrefix(path, from)
			if err == nil && entry.IsDir() {
				return os.Mkdir(target, 0o700)
			}
			content, err := os.ReadFile(path)
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return errors.Join(err, os.WriteFile(target, content, 0o600))
		}))
	}
	return func() {
		for dir, copied := range copies {
			must(c.t, errors.Join(os.RemoveAll(dir), os.Rename(copied, dir)))
		}
	}
}

// Each node goes as soon as the last is ready, so in the end all data has been copied.
func TestEveryDiskIsEmptiedInTurn(t *testing.T) {
	onEach(t, replicated, rough, func(c *trial) {
		for victims := range slices.Chunk(c.byRank(), max(1, c.spare())) {
			c.kill(victims...)
			c.empty(victims...)
			c.start(victims...)
			c.awaitReady()
		}
	})
}

func TestAnOlderCopy(t *testing.T) {
	onEach(t, replicated, rough, func(c *trial) {
		victims := c.victims(true)
		c.kill(victims...)
		restoreStopped := c.backUp(victims...)
		c.start(victims...)
		c.recovers()
		restoreRunning := c.backUp(victims...)
		c.serves()

		for _, restore := range []func(){restoreRunning, restoreStopped} {
			c.kill(victims...)
			restore()
			c.start(victims...)
			c.recovers()
		}
	})
}

func TestALostDiskAndAKillOfAll(t *testing.T) {
	onEach(t, replicated, rough, func(c *trial) {
		victims := c.victims(true)
		restore := c.backUp(victims...)
		c.serves()
		c.kill(c.all()...)
		restore()
		c.start(c.all()...)
		c.recovers()

		victims = c.victims(true)
		c.kill(c.all()...)
		c.empty(victims...)
		c.start(c.all()...)
	})
}

// One node has missed some commits and another has forgotten them. They make a
// majority, and must not serve until the third is back.
func TestAForgetfulMajorityWaits(t *testing.T) {
	onEach(t, []shape{{3, 3}}, rough, func(c *trial) {
		for _, old := range []bool{false, true} {
			nodes := c.byRank()
			knows, forgets, misses := nodes[0], nodes[1], nodes[2]
			forget := func() { c.empty(forgets) }
			if old {
				forget = c.backUp(forgets)
				c.serves()
			}
			c.kill(misses)
			c.serves()
			c.kill(knows, forgets)
			forget()
			c.start(forgets, misses)
			last := c.witnesses[len(c.witnesses)-1]
			for _, i := range c.serving() {
				var a answer
				c.await("a node answers", func() bool { a = c.ask(i, "GET", last.path("waiting", "plan"), "", ""); return a.status != 0 })
				if a.status != 503 {
					c.t.Fatalf("node %d answered %d", i, a.status)
				}
			}
			c.start(knows)
			c.recovers()
		}
	})
}

// reboot leaves nodes that are down without their notes, as a new boot of their host would.
func (c *trial) reboot() { must(c.t, os.RemoveAll(c.notes())) }

// waitsFor shows that a node answers 503, and that its log and its status name the node that it
// waits for, and the command that would end the wait.
func (c *trial) waitsFor(node, other int) {
	c.t.Helper()
	says := func(text []byte) bool {
		return strings.Contains(string(text), fmt.Sprintf("Node %d is waiting for node %d.", node, other)) &&
			strings.Contains(string(text), fmt.Sprint("readgate cluster vouch ", node))
	}
	c.await("the status and the log say why", func() bool {
		status, _ := exec.Command(program, "cluster", "status", "--url", c.nodes[node].URL).Output() // it may not listen yet
		log, _ := os.ReadFile(c.nodes[node].Dir + ".log")
		return says(status) && says(log)
	})
	last := c.witnesses[len(c.witnesses)-1]
	for range 2 { // together they outlast every timeout after which a node resumes
		if a := c.ask(node, "GET", last.path("waiting", "plan"), "", ""); a.status != http.StatusServiceUnavailable {
			c.t.Fatalf("node %d answered %d", node, a.status)
		}
	}
}

// The copy is taken after one node has stopped, so that one cannot know it to be old.
func TestAnOldCopyThatOnlyAnAbsentNodeKnowsOfWaits(t *testing.T) {
	onEach(t, []shape{{3, 3}}, rough, func(c *trial) {
		for _, reboots := range []bool{false, true} {
			nodes := c.byRank()
			knows, forgets, misses := nodes[0], nodes[1], nodes[2]
			c.kill(misses, forgets)
			forget := c.backUp(forgets)
			c.start(forgets)
			c.recovers()
			c.kill(knows, forgets)
			forget()
			if reboots {
				c.reboot()
			}
			c.start(forgets, misses)
			c.waitsFor(forgets, knows)
			c.start(knows)
			c.recovers()
		}
	})
}

func TestARebootOfAll(t *testing.T) {
	onEach(t, everyShape, rough, func(c *trial) {
		c.kill(c.all()...)
		c.reboot()
		c.start(c.all()...)
	})
}

func TestAfterARebootAnOperatorCanStandInForANodeThatIsLate(t *testing.T) {
	onEach(t, []shape{{3, 3}}, rough, func(c *trial) {
		nodes := c.byRank()
		c.kill(c.all()...)
		c.reboot()
		c.start(nodes[1:]...)
		c.waitsFor(nodes[1], nodes[0])
		for _, i := range nodes[1:] {
			c.await("the operator's word is taken", func() bool {
				return exec.Command(program, "cluster", "vouch", fmt.Sprint(i), "--url", c.nodes[nodes[1]].URL).Run() == nil
			})
		}
		c.servesInQuarantine()
		// The earlier agents go on, with their keys, so that the checker sees any read or outcome that was lost.
		c.await("the quarantine is lifted", func() bool {
			return exec.Command(program, "lift-quarantine", "--earlier-agents-stopped", "--url", c.nodes[nodes[1]].URL).Run() == nil
		})
		pruned := c.witnesses
		c.witnesses, c.vouched = nil, true
		c.serves()
		c.start(nodes[0]) // which exits if it has a commit that the others lack
		c.awaitReady()
		for _, w := range pruned {
			fresh := w.findsItsCommit(c.cluster, nodes[0])
			c.expect(http.StatusGone, nodes[0], "PUT", w.path("early", fresh), fresh, "from a stale read")
		}
	})
}

// servesInQuarantine shows that the running nodes have the witnesses' commits, and take only those of a session that was reset.
func (c *trial) servesInQuarantine() {
	c.t.Helper()
	c.awaitReady()
	for _, node := range c.serving() {
		for _, w := range c.witnesses {
			fresh := w.findsItsCommit(c.cluster, node)
			for _, session := range []string{"early", "late", fresh} {
				c.expect(http.StatusGone, node, "PUT", w.path(session, fresh), fresh, "from any read")
			}
			c.expect(http.StatusNoContent, node, "DELETE", "/s/"+w.name+"."+fresh+"/v1/session", "", "")
			c.expect(http.StatusOK, node, "PUT", w.path(fresh, fresh), "after", "from no read")
		}
	}
}

// corrupt damages each of a node's files that match.
func (c *trial) corrupt(node int, pattern string, damage func([]byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(c.nodes[node].Dir, pattern))
	if must(c.t, err); len(paths) == 0 {
		c.t.Fatalf("node %d has no %s", node, pattern)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(c.t, err)
		must(c.t, os.WriteFile(path, damage(content), 0o600))
	}
}

// garble changes eight bytes, and the first after each that is no padding.
func garble(content []byte) []byte {
	for at := len(content) / 16; at < len(content); at += len(content)/8 + 1 {
		content[at] ^= 0x55
		if next := slices.IndexFunc(content[at+1:], func(b byte) bool { return b != 0 }); next >= 0 {
			content[at+1+next] ^= 0x55
		}
	}
	return content
}

func halve(content []byte) []byte { return content[:len(content)/2] }

func TestACorruptedFile(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{
		"raft/*.segment", "raft/*.index", "partitions/*.sst", "partitions/MANIFEST-*", "*/OPTIONS-*",
		"blobs/*.segment", "blobs/*.index", "node.json",
	} {
		t.Run(strings.NewReplacer("/", " ", "*", "").Replace(pattern), func(t *testing.T) {
			onEach(t, []shape{{3, 3}}, rough, func(c *trial) {
				victim := c.victims(true)[0]
				for _, damage := range []func([]byte) []byte{garble, halve} {
					c.await("there is such a file", func() bool {
						paths, _ := filepath.Glob(filepath.Join(c.nodes[victim].Dir, pattern))
						if len(paths) == 0 { // a start makes tables and indexes of what the last incarnation left
							c.kill(victim)
							c.start(victim)
							c.awaitReady()
						}
						return len(paths) > 0
					})
					c.kill(victim)
					c.corrupt(victim, pattern, damage)
					c.supervised = true // the damage may show only when it is read
					c.start(victim)
					c.recovers()
				}
			})
		})
	}
}

func TestAMissingFileOfTheLog(t *testing.T) {
	onEach(t, []shape{{3, 3}}, rough, func(c *trial) {
		victim := c.victims(true)[0]
		for _, fromEnd := range []int{1, 2} {
			for range 2 { // each incarnation begins a segment
				c.kill(victim)
				c.start(victim)
				c.recovers()
			}
			c.kill(victim)
			paths, err := filepath.Glob(filepath.Join(c.nodes[victim].Dir, "raft/*.segment"))
			must(c.t, err)
			must(c.t, os.Remove(paths[max(0, len(paths)-fromEnd)]))
			c.start(victim)
			c.recovers()
		}
	})
}

func TestWritesFail(t *testing.T) {
	onEach(t, redundant, rough, func(c *trial) {
		victims := c.victims(true)
		for _, i := range victims {
			must(c.t, unix.Prlimit(c.nodes[i].process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 4096, Max: 4096}, nil))
		}
		c.awaitExit(victims...)
		c.serves()
		c.start(victims...)
	})
}

func TestAFullDisk(t *testing.T) {
	onEach(t, []shape{{1, 1}, {3, 3}}, rough, func(c *trial) {
		victim := c.victims(true)[0]
		dir := c.nodes[victim].Dir
		c.kill(victim)
		data := filepath.Join(c.t.TempDir(), "data")
		must(c.t, errors.Join(os.Rename(dir, data), os.Mkdir(dir, 0o700)))
		if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=256m"); err != nil {
			c.t.Skip("cannot mount a small disk:", err)
		}
		c.t.Cleanup(func() { must(c.t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
		must(c.t, os.CopyFS(dir, os.DirFS(data)))
		must(c.t, os.RemoveAll(filepath.Join(dir, "raft", "seal"))) // the small disk stands for its own, and not for a copy
		c.start(victim)
		c.recovers()

		ballast, err := os.Create(filepath.Join(dir, "ballast"))
		must(c.t, err)
		defer ballast.Close()
		filling, stop := context.WithCancel(c.t.Context())
		var filler sync.WaitGroup
		filler.Go(func() {
			for block := make([]byte, 4096); filling.Err() == nil; {
				if _, err := ballast.Write(block); err != nil {
					time.Sleep(5 * time.Millisecond)
				}
			}
		})
		defer filler.Wait()
		defer stop()
		c.await("the node waits for room", func() bool {
			_ = os.RemoveAll(filepath.Join(dir, "reserve")) // it would last for minutes; the node may be changing it
			log, _ := os.ReadFile(dir + ".log")
			return strings.Contains(string(log), "the disk is full, so the node waits")
		})
		c.nodes[victim].paused = true // it serves nobody, but must not exit
		c.carriesOn()
		stop()
		filler.Wait()
		must(c.t, ballast.Truncate(0))
		c.nodes[victim].paused = false
	})
}
