package mirror

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/sys/unix"
)

// listings knows how folders spell their names. A disk may ignore case, or Unicode's normal forms, and then opens a file under another's name.
type listings struct {
	mu    sync.Mutex
	names map[stamp]map[string]bool // by the folder's
}

// has reports whether a name that a folder can open is spelled just so there.
func (l *listings) has(folder *os.File, name string) bool {
	swapped := strings.Map(func(r rune) rune {
		if unicode.IsUpper(r) {
			return unicode.ToLower(r)
		}
		return unicode.ToUpper(r)
	}, name)
	isASCII := !strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII })
	if isASCII && (swapped == name || unix.Fstatat(int(folder.Fd()), swapped, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) != nil) {
		return true
	}
	info, err := folder.Stat()
	if err != nil {
		return true // so it is not taken for gone
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	const mostKept = 64
	now := trustedStamp(info)
	if l.names[now][name] {
		return true
	}
	again, err := openAt(folder, ".", unix.O_DIRECTORY)
	if err != nil {
		return true
	}
	defer again.Close()
	all, err := again.Readdirnames(0)
	names := map[string]bool{}
	for _, found := range all {
		names[found] = true
	}
	if l.names == nil || len(l.names) == mostKept {
		l.names = map[stamp]map[string]bool{}
	}
	if now != 0 {
		l.names[now] = names
	}
	return names[name] || err != nil
}

// isPlain reports whether only folders are above a name, and no link or file.
func (d *disk) isPlain(name string) bool {
	folder, err := d.folder(path.Dir(name), false)
	if err == nil {
		folder.Close()
	}
	return err == nil || errors.Is(err, fs.ErrNotExist)
}
