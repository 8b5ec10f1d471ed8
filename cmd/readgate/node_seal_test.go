package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

// copyOver makes one directory like another, as rsync --inplace --delete does: a file that both have stays the same file.
func copyOver(t *testing.T, to, from string) {
	t.Helper()
	former := to + ".former"
	must(t, os.Rename(to, former))
	must(t, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		must(t, err)
		if entry.IsDir() {
			return os.Mkdir(filepath.Join(to, name), 0o700)
		}
		_ = os.Rename(filepath.Join(former, name), filepath.Join(to, name)) // it may not have that file
		content, err := os.ReadFile(filepath.Join(from, name))
		must(t, err)
		return os.WriteFile(filepath.Join(to, name), content, 0o600)
	}))
}

// A single node has no peer that could notice.
func TestAnOldCopyOfFilesIsNoticedInAnotherBoot(t *testing.T) {
	if birthOf(t.TempDir()) == "" {
		t.Skip("this file system keeps no times of birth")
	}
	for name, putBack := range map[string]func(t *testing.T, to, from string){
		"in place": copyOver,
		"anew": func(t *testing.T, to, from string) {
			must(t, os.RemoveAll(to))
			must(t, os.CopyFS(to, os.DirFS(from)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			port, notes := ports.Reserve(t), t.TempDir()
			node := singleNode(t, port, notes)
			first, moved := filepath.Join(filepath.Dir(node[2]), "data"), filepath.Join(t.TempDir(), "moved")
			run := func(dir string) {
				stop := startProgram(t, append(node, "--dir", dir)...)
				awaitReady(t, port)
				must(t, stop(syscall.SIGTERM))
			}
			run(first)
			must(t, os.CopyFS(moved, os.DirFS(first)))
			run(moved) // which the note for its first path shows to be whole
			must(t, os.RemoveAll(notes))
			run(moved)
			must(t, os.RemoveAll(notes))
			putBack(t, moved, first)
			stop := startProgram(t, append(node, "--dir", moved)...)
			eventually(t, "it says that its files are copies", func() bool {
				_, status := ask("GET", urlOf(port)+"/v1/cluster", "")
				return strings.Contains(status, "have been copied")
			})
			must(t, stop(syscall.SIGTERM))
		})
	}
}
