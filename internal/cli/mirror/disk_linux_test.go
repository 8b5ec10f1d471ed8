package mirror_test

import (
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"readgate/internal/cli/transfer"
	"readgate/internal/node/nodetest"
)

// folding serves a folder as a disk that ignores case would. No two of its names may differ only in case, wherever they are.
type folding struct {
	fuse.RawFileSystem
	store string
}

func (f folding) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	_ = filepath.WalkDir(f.store, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && strings.EqualFold(entry.Name(), name) {
			name = entry.Name()
		}
		return nil
	})
	return f.RawFileSystem.Lookup(cancel, header, name, out)
}

// foldingSite is not parallel: a process that serves FUSE to itself can hang if it starts another meanwhile.
func foldingSite(t *testing.T) *site {
	s, store := startSite(t, nodetest.Options{Nodes: 1}), t.TempDir()
	root, err := fusefs.NewLoopbackRoot(store)
	s.must(err)
	server, err := fuse.NewServer(folding{fusefs.NewNodeFS(root, &fusefs.Options{}), store}, s.dir, &fuse.MountOptions{DirectMountStrict: true})
	if err != nil {
		t.Skip("FUSE cannot be mounted:", err)
	}
	go server.Serve()
	s.must(server.WaitMount())
	t.Cleanup(func() { s.must(server.Unmount()) })
	return s
}

func TestARenameInCaseDeletesNothing(t *testing.T) {
	s := foldingSite(t)
	s.save("readme", "1")
	s.save("specs/a", "2")
	s.sync()
	s.put("README", "1")
	s.put("readme", none)
	s.put("Specs/b", "3")
	for range 2 {
		s.sync("left_out Specs/b")
	}
	s.both("README", "1")
	s.want("specs/b", none, none)
}

func TestAnotherCasePassesNoExclude(t *testing.T) {
	s := foldingSite(t)
	s.exclude = transfer.Patterns{".env", "hooks"}
	s.save(".env", "secret")
	s.save("readme", "1")
	s.sync()
	s.put(".ENV", "bait")
	s.put(".ENV", none)
	s.put("Hooks/run", "planted")
	s.sync()
	s.want(".ENV", "secret", none)
	s.want("Hooks/run", none, "planted")
}

func TestAFileIsOnTheDiskBeforeItIsTheBase(t *testing.T) {
	s := newSite(t)
	dirty := func() uint64 {
		f, err := os.Open(s.path("notes"))
		s.must(err)
		defer f.Close()
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
			t.Skip("the kernel does not tell of dirty pages:", err)
		}
		return pages.Dirty
	}
	s.sync()
	s.write("notes", "A day's work.\n")
	var disk unix.Statfs_t
	if s.must(unix.Statfs(s.dir, &disk)); disk.Type == unix.TMPFS_MAGIC {
		t.Skip("there is no disk")
	}
	if s.sync(); dirty() > 0 {
		t.Error("a loss of power could empty the file, and then its shard")
	}
}

func TestAFileThatIsBeingWrittenIsNotSent(t *testing.T) {
	s := newSite(t)
	s.save("prices", "hall,900\nband,500\n")
	s.sync()
	f, err := os.Create(s.path("prices"))
	s.must(err)
	defer f.Close()
	_, err = f.WriteString("hall,900\n")
	s.must(err)
	s.sync("left_out prices")
	s.want("prices", "hall,900\n", "hall,900\nband,500\n")
	_, err = f.WriteString("band,500\ncake,50\n") // which only adds, as to a log that stays open
	s.must(err)
	s.sync()
	s.both("prices", "hall,900\nband,500\ncake,50\n")
}

func TestAReplacedFileKeepsWhoMayReadIt(t *testing.T) {
	s := newSite(t)
	s.save("salaries", "1")
	const name = "system.posix_acl_access"
	list := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range [][3]uint32{{0x01, 6, 0}, {0x02, 4, 4321}, {0x04, 0, 0}, {0x10, 4, 0}, {0x20, 0, 0}} { // the owner, a user, the group, the mask and others
		list = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(list, entry[0]|entry[1]<<16), entry[2])
	}
	_, _ = os.Chown(s.path("salaries"), 1234, 1235), unix.Setxattr(s.path("salaries"), name, list, 0) // as far as this user and this disk can
	rights := func() []byte {
		var stat syscall.Stat_t
		s.must(syscall.Stat(s.path("salaries"), &stat))
		found := make([]byte, len(list))
		_, _ = unix.Getxattr(s.path("salaries"), name, found)
		found, _ = binary.Append(found, binary.LittleEndian, []uint32{stat.Uid, stat.Gid, stat.Mode})
		return found
	}
	before := rights()
	s.sync()
	s.put("salaries", "2")
	s.sync()
	if s.both("salaries", "2"); !slices.Equal(rights(), before) {
		t.Errorf("its rights were %x, and are %x", before, rights())
	}
}
