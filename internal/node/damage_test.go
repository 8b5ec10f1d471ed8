package node_test

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/pebbledb"
)

// These show that a start destroys neither data nor the evidence that a disk is old.

func (s *stage) must(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
}

// filesIn returns the contents of the files beneath a directory of a node's disk, by path.
func (s *stage) filesIn(i int, dir string) map[string]string {
	s.t.Helper()
	files := map[string]string{}
	names, _ := s.Disks[i].List(dir) // one that is missing has none
	for _, name := range names {
		f, err := s.Disks[i].Open(dir + "/" + name)
		s.must(err)
		if info, _ := f.Stat(); info.IsDir() {
			maps.Copy(files, s.filesIn(i, dir+"/"+name))
		} else {
			content, err := io.ReadAll(f)
			s.must(err)
			files[dir+"/"+name] = string(content)
		}
		s.must(f.Close())
	}
	return files
}

func (s *stage) overwrite(i int, path, content string) {
	s.t.Helper()
	f, err := s.Disks[i].Create(path, vfs.WriteCategoryUnspecified)
	s.must(err)
	_, err = f.Write([]byte(content))
	s.must(err, f.Close())
}

// newest returns the last file of a node's database whose name has a prefix, and its content.
func (s *stage) newest(i int, prefix string) (path, content string) {
	files := s.filesIn(i, "/data/partitions")
	path = slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(p string) bool { return !strings.HasPrefix(p, "/data/partitions/"+prefix) }))
	return path, files[path]
}

// refusesToStart shows that a node which has peers names its damage, and leaves its database as it is.
func (s *stage) refusesToStart(i int) {
	s.t.Helper()
	before := s.filesIn(i, "/data/partitions")
	for range 2 {
		network := memnet.New(1)
		n, err := node.Start(node.Config{
			ClusterID: "test", ID: cluster.NodeID(i), Address: nodetest.Address(i), Seeds: []string{"peer"}, FS: s.Disks[i], Dir: "/data",
			Network: network.Attach(nodetest.Address(i)), Logger: slog.New(slog.DiscardHandler), MemoryBytes: 64 << 20,
		})
		if err == nil {
			s.must(n.Close())
		}
		network.Close()
		if !errors.Is(err, pebbledb.ErrDamaged) {
			s.t.Fatalf("its start gave %v, and not damage", err)
		}
	}
	if !maps.Equal(s.filesIn(i, "/data/partitions"), before) || s.hasSetAside(i) {
		s.t.Fatal("a refused start changed the database")
	}
}

// damages are the ways to harm a stopped node's directory.
var damages = map[string]func(s *stage, i int){
	"its label is blank": func(s *stage, i int) { s.overwrite(i, "/data/node.json", "") },
	"its manifest's end is garbled": func(s *stage, i int) {
		path, content := s.newest(i, "MANIFEST")
		s.overwrite(i, path, content[:len(content)-1]+string([]byte{^content[len(content)-1]}))
	},
	"its manifest is cut in half": func(s *stage, i int) {
		path, content := s.newest(i, "MANIFEST")
		s.overwrite(i, path, content[:len(content)/2])
	},
	"its manifest's marker is gone": func(s *stage, i int) {
		path, _ := s.newest(i, "marker.manifest")
		s.must(s.Disks[i].Remove(path))
	},
	"its database is gone": func(s *stage, i int) { s.must(s.Disks[i].RemoveAll("/data/partitions")) },
	"its log is gone":      func(s *stage, i int) { s.must(s.Disks[i].RemoveAll("/data/raft")) },
}

// writeAndCheckpoint makes a commit, and waits until the log has been cut behind it.
const writeAndCheckpoint = "owner put plan 1 => accepted v1 \n sleep 25s"

func TestTheOnlyCopyIsNeverSetAside(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 2, Replicas: 1}, func(s *stage) {
				s.Run(writeAndCheckpoint)
				s.Kill(s.all()...)
				for _, i := range s.all() {
					damage(s, i)
					s.refusesToStart(i)
				}
			})
		})
	}
}

func TestADamagedNodeWithPeersHealsAndDeletesNothingThatItSetAside(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1")
				for i, disk := range []*vfs.MemFS{s.Disks[0], vfs.NewCrashableMem()} { // a founder's, and one that has joined
					s.Stop(0)
					s.Disks[0] = disk
					s.restart(0)
					for range 2 - i {
						time.Sleep(25 * time.Second)
						s.Kill(0)
						before := s.filesIn(0, "/data/damaged")
						damage(s, 0)
						s.restart(0)
						after := s.filesIn(0, "/data/damaged")
						for path := range before {
							if _, ok := after[path]; !ok {
								s.t.Fatal("a start deleted", path)
							}
						}
						s.on(0, "auditor get plan => v1 1")
					}
				}
			})
		})
	}
}

// putBack kills all nodes, and starts them on copies of some disks, or on empty ones.
func (s *stage) putBack(disks []*vfs.MemFS) {
	s.Kill(s.all()...)
	for _, i := range s.all() {
		if s.Disks[i] = vfs.NewCrashableMem(); disks != nil {
			s.Disks[i] = disks[i].CrashClone(vfs.CrashCloneCfg{})
		}
		s.Restart(i)
	}
}

func (s *stage) copiesOfDisks() (disks []*vfs.MemFS) {
	for _, i := range s.all() {
		disks = append(disks, s.copyOfDisk(i))
	}
	return disks
}

func TestAStartOnAnotherDirectoryLeavesTheNoteArmed(t *testing.T) {
	for _, between := range []string{"empty", "older"} {
		t.Run(between, func(t *testing.T) {
			playOn(t, []int{1, 3}, nil, func(s *stage) {
				other := map[string][]*vfs.MemFS{"older": s.copiesOfDisks()}[between]
				s.Run("sleep 5s \n owner put plan 1 => accepted v1 \n sleep 1s")
				old := s.copiesOfDisks()
				s.Run("owner put plan 2 => accepted v2")
				s.Kill(s.all()...)
				current := slices.Clone(s.Disks)
				for _, disks := range [][]*vfs.MemFS{other, old} {
					s.putBack(disks)
					s.refuse(s.all()...)
				}
				s.putBack(current) // which needs no operator
				s.AwaitReady()
				s.Run("auditor get plan => v2 2")
			})
		})
	}
}

func TestANodeStartsWithAnyMemory(t *testing.T) {
	huge := func(cfg *node.Config) { cfg.MemoryBytes, cfg.WindowSize = 512<<30, 1<<10 }
	play(t, nodetest.Options{Configure: huge}, func(s *stage) { s.Run("owner put plan 1 => accepted v1") })
}
