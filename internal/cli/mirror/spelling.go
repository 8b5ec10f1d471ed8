package mirror

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/sys/unix"
	"golang.org/x/text/unicode/norm"
)

// listings knows how folders spell their names. A disk may ignore case, or Unicode's normal forms, and then opens a file under another's name.
type listings struct {
	mu      sync.Mutex
	folders map[uint64]listing // by inode
}

type listing struct {
	at    time.Time
	names map[string]bool
}

func swapCase(r rune) rune {
	if unicode.IsUpper(r) {
		return unicode.ToLower(r)
	}
	return unicode.ToUpper(r)
}

// has reports whether a name that a folder can open is spelled just so there. If that cannot be told it says yes, so that no file is taken for gone.
func (l *listings) has(folder *os.File, name string) bool {
	const mostKept = 256
	var stat unix.Stat_t
	opens := func(other string) bool {
		return other != name && unix.Fstatat(int(folder.Fd()), other, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil
	}
	if !opens(strings.Map(swapCase, name)) && !opens(norm.NFC.String(name)) && !opens(norm.NFD.String(name)) {
		return true
	}
	renamed := time.Unix(stat.Ctim.Unix()) // at the latest
	again, err := openAt(folder, ".", unix.O_DIRECTORY)
	if err != nil {
		return true
	}
	defer again.Close()
	if unix.Fstat(int(again.Fd()), &stat) != nil {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if known := l.folders[stat.Ino]; known.names[name] && isPast(renamed, known.at) {
		return true
	}
	found := listing{time.Now(), map[string]bool{}}
	all, err := again.Readdirnames(0)
	for _, one := range all {
		found.names[one] = true
	}
	if l.folders == nil || len(l.folders) == mostKept {
		l.folders = map[uint64]listing{}
	}
	l.folders[stat.Ino] = found
	return found.names[name] || err != nil
}

// isPlain reports whether only folders are above a name, and no link or file.
func (d *disk) isPlain(name string) bool {
	folder, err := d.folder(path.Dir(name), false)
	if err == nil {
		folder.Close()
	}
	return err == nil || errors.Is(err, fs.ErrNotExist)
}
