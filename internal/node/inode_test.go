package node_test

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// badInodes makes some names of node 0 fail as ext4 does: they are listed, but cannot be opened, removed,
// renamed or replaced. They move with their directory.
type badInodes struct {
	errno syscall.Errno
	// inBlock makes them folders whose inodes are sound, and whose blocks are not.
	inBlock bool
	mu      sync.Mutex
	paths   []string
}

type diskWithBadInodes struct {
	vfs.FS
	bad *badInodes
}

func within(path, dir string) bool { return strings.HasPrefix(path+"/", dir+"/") }

func (b *badInodes) any(test func(bad string) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.paths, test)
}

func (b *badInodes) configure(cfg *node.Config) {
	if cfg.ID != 0 {
		return
	}
	cfg.FS = diskWithBadInodes{errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if b.any(func(bad string) bool {
			if b.inBlock && op.Path == bad && slices.Contains([]errorfs.OpKind{errorfs.OpStat, errorfs.OpMkdirAll, errorfs.OpOpenDir, errorfs.OpFileSync, errorfs.OpFileClose}, op.Kind) {
				return false
			}
			return within(op.Path, bad) || op.Kind == errorfs.OpRemoveAll && within(bad, op.Path)
		}) {
			return &fs.PathError{Op: "open", Path: op.Path, Err: b.errno}
		}
		return nil
	})), b}
}

func (d diskWithBadInodes) Rename(from, to string) error {
	if d.bad.any(func(bad string) bool { return within(from, bad) || within(to, bad) }) {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: d.bad.errno}
	}
	d.bad.mu.Lock()
	for i, bad := range d.bad.paths {
		if within(bad, from) {
			d.bad.paths[i] = to + bad[len(from):]
		}
	}
	d.bad.mu.Unlock()
	return d.FS.Rename(from, to)
}

// strike damages the last file that matches each pattern, or the directory that it names.
func (b *badInodes) strike(s *stage, patterns ...string) {
	files := slices.Sorted(maps.Keys(s.filesIn(0, "/data")))
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, pattern := range patterns {
		path := "/data/" + pattern
		for _, file := range files {
			if matches("/data/"+pattern, file) {
				path = file
			}
		}
		if _, err := s.Disks[0].Stat(path); err != nil {
			s.t.Fatal(err)
		}
		b.paths = append(b.paths, path)
	}
}

// stopsOnceAtMost starts node 0 until it stays up.
func (s *stage) stopsOnceAtMost() {
	s.t.Helper()
	for stops := 1; ; stops++ {
		err := s.TryRestart(0)
		if err == nil {
			select {
			case err = <-s.Nodes[0].Failed():
				_ = s.Nodes[0].Close() // its disk has failed
				s.Nodes[0] = nil
			case <-time.After(3 * time.Minute):
				return
			}
		}
		if s.t.Log("it stopped with", err); stops == 2 {
			s.t.Fatal("it stopped twice")
		}
	}
}

func TestADamagedInodeStopsANodeOnceAtMost(t *testing.T) { strikeInodes(t, syscall.EBADMSG, 0) }

func TestAnInodeInABadSectorStopsANodeOnceAtMost(t *testing.T) { strikeInodes(t, syscall.EIO, 1) }

// strikeInodes tries every kind of file. The short tests take half of them each.
func strikeInodes(t *testing.T, errno syscall.Errno, half int) {
	t.Parallel()
	for i, patterns := range []string{
		"tombstones/*.run", "blobs/*.segment", "blobs/*.index", "partitions/*.sst", "partitions/MANIFEST-*", "partitions/LOCK", "raft/*.segment", "raft/tally",
		"node.json", "partitions.flushes", "REPLICATED", "raft", "partitions", "blobs", "tombstones", "copies",
		"partitions/*.sst tombstones/*.run", "node.json raft/tally blobs/*.segment blobs/*.index REPLICATED",
	} {
		if !testing.Short() || i%2 == half {
			t.Run(patterns, func(t *testing.T) {
				bad := &badInodes{errno: errno}
				play(t, nodetest.Options{Nodes: 3, Configure: bad.configure}, func(s *stage) {
					s.Run("owner put plan " + marked("plan") + " => accepted v1")
					spendKeys(s.t, s.Nodes[1].Gateway(), "a")
					s.Stop(0)
					bad.strike(s, strings.Fields(patterns)...)
					s.stopsOnceAtMost()
					s.AwaitReady()
					s.Kill(0)
					s.restart(0)
					if u := s.Nodes[0].Tombstones(); u.Holes > 0 || u.Marks < 2000 {
						s.t.Errorf("it has the tombstones %+v", u)
					}
					s.Stop(1)
					s.on(0, "auditor get plan => v1 "+marked("plan"), "auditor put plan 2 => accepted v2")
					expectExpired(s.t, s.Nodes[0].Gateway(), "a")
				})
			})
		}
	}
}

// A node with no peers gives up only what it can do without, or reports as lost.
func TestADamagedInodeCostsASingleNodeNoOtherFile(t *testing.T) {
	for pattern, serves := range map[string]bool{"tombstones/*.run": true, "blobs/*.index": true, "copies": true, "blobs/*.segment": false, "node.json": false, "raft/tally": false} {
		t.Run(pattern, func(t *testing.T) {
			bad := &badInodes{errno: syscall.EBADMSG}
			play(t, nodetest.Options{Nodes: 1, Configure: bad.configure}, func(s *stage) {
				s.Run("owner put plan " + marked("plan") + " => accepted v1")
				spendKeys(s.t, s.Nodes[0].Gateway(), "a")
				s.Stop(0)
				if bad.strike(s, pattern); !serves {
					for range 3 {
						s.fails(s.TryRestart(0), syscall.EBADMSG.Error())
					}
					if s.hasSetAside(0) {
						s.t.Error("it set files aside")
					}
					bad.paths = nil // as a repair of the file system may
				}
				s.stopsOnceAtMost()
				s.on(0, "auditor get plan => v1 "+marked("plan"))
			})
		})
	}
}

func TestAFolderWithADamagedBlockStopsANodeOnceAtMost(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"blobs", "raft", "partitions", "tombstones", "bundles", "copies"} {
		t.Run(folder, func(t *testing.T) {
			bad := &badInodes{errno: syscall.EBADMSG, inBlock: true}
			play(t, nodetest.Options{Nodes: 3, Configure: bad.configure}, func(s *stage) {
				s.Run("owner put plan " + marked("plan") + " => accepted v1")
				s.Stop(0)
				bad.strike(s, folder)
				s.stopsOnceAtMost()
				s.AwaitReady()
				s.Stop(1)
				s.on(0, "auditor get plan => v1 "+marked("plan"))
			})
		})
	}
}

// The start is cut short at each of its renames in turn.
func TestAStartThatEndsWhileItSetsFilesAsideHidesNone(t *testing.T) {
	t.Parallel()
	for patterns, enough := range map[string]int{"blobs/*.index": 4, "blobs/*.index copies": 16} {
		for renames := range int64(enough + 1) {
			t.Run(patterns, func(t *testing.T) {
				bad := &badInodes{errno: syscall.EBADMSG}
				var limited atomic.Bool
				var made atomic.Int64
				configure := func(cfg *node.Config) {
					bad.configure(cfg)
					cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if op.Kind == errorfs.OpLock { // it has begun to open the stores
							limited.Store(false)
						}
						if limited.Load() && (op.Kind == errorfs.OpRename && made.Add(1) > renames || made.Load() > renames) {
							return syscall.EROFS
						}
						return nil
					}))
				}
				play(t, nodetest.Options{Nodes: 1, Configure: configure}, func(s *stage) {
					s.Run("owner put plan " + marked("plan") + " => accepted v1")
					s.Stop(0)
					bad.strike(s, strings.Fields(patterns)...)
					s.fails(s.TryRestart(0), syscall.EBADMSG.Error())
					limited.Store(true)
					if err := s.TryRestart(0); err != nil {
						if renames == int64(enough) {
							s.t.Error("there are more renames to try:", err)
						}
						limited.Store(false)
						s.stopsOnceAtMost()
					}
					s.AwaitReady()
					s.on(0, "auditor get plan => v1 "+marked("plan"))
				})
			})
		}
	}
}

func TestADirectoryThatCannotBeSearchedEndsTheStart(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.ENOTDIR, syscall.EBADMSG, syscall.EIO} {
		t.Run(errno.Error(), func(t *testing.T) {
			var shut atomic.Bool
			configure := func(cfg *node.Config) {
				cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if len(op.Path) > 4096 && shut.Swap(false) {
						t.Error("it looks ever deeper")
					}
					if shut.Load() && strings.HasPrefix(op.Path, "/data/") {
						return &fs.PathError{Op: "open", Path: op.Path, Err: errno}
					}
					return nil
				}))
			}
			play(t, nodetest.Options{Nodes: 1, Configure: configure}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1")
				s.Stop(0)
				shut.Store(true)
				s.fails(s.TryRestart(0), errno.Error())
				shut.Store(false)
				s.restart(0)
				s.on(0, "auditor get plan => v1 1")
			})
		})
	}
}
