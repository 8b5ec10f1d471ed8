package main

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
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

func needBirths(t *testing.T) {
	if birthOf(t.TempDir()) == "" {
		t.Skip("this file system keeps no times of birth")
	}
}

func serveOnce(t *testing.T, port int, node []string, flags ...string) {
	t.Helper()
	stop := startProgram(t, slices.Concat(node, flags)...)
	awaitReady(t, port)
	must(t, stop(syscall.SIGTERM))
}

// wantWaiting runs a node until its status has a text. It must not serve.
func wantWaiting(t *testing.T, port int, text string, node []string) {
	t.Helper()
	stop := startProgram(t, node...)
	eventually(t, "its status says: "+text, func() bool {
		if code, _ := ask("GET", urlOf(port)+"/readyz", ""); code == http.StatusOK {
			t.Fatal("it serves")
		}
		_, status := ask("GET", urlOf(port)+"/v1/cluster", "")
		return strings.Contains(status, text)
	})
	must(t, stop(syscall.SIGTERM))
}

func wantDoubted(t *testing.T, port int, node []string, flags ...string) {
	t.Helper()
	wantWaiting(t, port, "have been copied", slices.Concat(node, flags))
}

// The note of the first run stays as it was when the copy was taken.
func TestANoteThatTheNodeHasLeftBehindClearsNoCopy(t *testing.T) {
	needBirths(t)
	for _, changed := range []string{"--dir", "--note-dir"} { // the second is also a move to another host
		t.Run(changed, func(t *testing.T) {
			port := ports.Reserve(t)
			node := singleNode(t, port, t.TempDir())
			data, old, elsewhere := filepath.Join(filepath.Dir(node[2]), "data"), t.TempDir(), filepath.Join(t.TempDir(), "elsewhere")
			serveOnce(t, port, node)
			must(t, os.CopyFS(old, os.DirFS(data)))
			if changed == "--dir" {
				must(t, os.Rename(data, elsewhere))
			}
			serveOnce(t, port, node, changed, elsewhere)
			must(t, os.RemoveAll(data))
			must(t, os.CopyFS(data, os.DirFS(old)))
			wantDoubted(t, port, node)
			wantDoubted(t, port, node, "--dir", old)
		})
	}
}

func TestAnOldNoteFileClearsNoCopyAfterAnEmptyStart(t *testing.T) {
	needBirths(t)
	port, notes, file := ports.Reserve(t), t.TempDir(), filepath.Join(t.TempDir(), "note")
	node := append(singleNode(t, port, notes), "--note-file", file)
	data, old := filepath.Join(filepath.Dir(node[2]), "data"), t.TempDir()
	serveOnce(t, port, node)
	must(t, os.CopyFS(old, os.DirFS(data)))
	oldNote, err := os.ReadFile(file)
	must(t, err)
	serveOnce(t, port, node)
	must(t, errors.Join(os.RemoveAll(notes), os.RemoveAll(data), os.WriteFile(file, oldNote, 0o600)))
	wantWaiting(t, port, `"formed":`, node)
	must(t, os.RemoveAll(data))
	must(t, os.CopyFS(data, os.DirFS(old)))
	wantDoubted(t, port, node)
}

// A single node has no peer that could notice.
func TestAnOldCopyOfFilesIsNoticedInAnotherBoot(t *testing.T) {
	needBirths(t)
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
			data, old := filepath.Join(filepath.Dir(node[2]), "data"), t.TempDir()
			serveOnce(t, port, node)
			must(t, os.CopyFS(old, os.DirFS(data)))
			serveOnce(t, port, node)
			must(t, os.RemoveAll(notes))
			putBack(t, data, old)
			wantDoubted(t, port, node)
		})
	}
}
