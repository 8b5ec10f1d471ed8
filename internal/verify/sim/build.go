package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	worldPackage  = "readgate/internal/verify/sim/world"
	socketPackage = "readgate/internal/net/socket"
	modelPackage  = "readgate/internal/verify/sim/kernel"
)

// The files that join the edited runtime to package world.
var (
	//go:embed testdata/runtime.go.txt
	runtimeFile string
	//go:embed testdata/hooks.go.txt
	hooksFile string
	//go:embed testdata/switches.go.txt
	switchesFile string
)

// An edit replaces text that occurs exactly once in a package of Go's own. The compiler
// sees it through an overlay, so no source file changes.
type edit struct{ pkg, old, new string }

func after(pkg, anchor, addition string) edit { return edit{pkg, anchor, anchor + addition} }

// build compiles package world's test with the markers of some probes and plants in effect,
// and returns the binary's path.
func build(ctx context.Context, dir string, names []string) (string, error) {
	sources := newSources(ctx)
	if err := sources.activate(names); err != nil {
		return "", err
	}
	for _, e := range thresholdEdits {
		if err := sources.apply(e); err != nil {
			return "", err
		}
	}
	if err := errors.Join(sources.add(worldPackage, "switches", switchesFile), sources.hideFloor(), sources.auditSkips()); err != nil {
		return "", err
	}
	return sources.compile(dir)
}

// compile adds the edited runtime and the model of TCP, and returns the path of package world's test.
func (s *sources) compile(dir string) (string, error) {
	for _, e := range runtimeEdits {
		if err := s.apply(e); err != nil {
			return "", err
		}
	}
	err := errors.Join(
		s.redirect(socketPackage, socketPackage+"/kernel", modelPackage),
		s.add("runtime", "simulated", runtimeFile), s.add(worldPackage, "simulated", hooksFile),
	)
	if err != nil {
		return "", err
	}
	overlay, err := s.writeOverlay(dir)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "world.test")
	_, err = goTool(s.ctx, "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, worldPackage)
	return binary, err
}

func goTool(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	var complaint strings.Builder
	cmd.Env, cmd.Stderr = append(os.Environ(), "CGO_ENABLED=0"), &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaint)
	}
	return string(out), nil
}

// sources holds Go files while they are being edited.
type sources struct {
	ctx    context.Context
	files  map[string][]string // by package
	text   map[string]string   // by path
	edited map[string]bool
}

func newSources(ctx context.Context) *sources {
	return &sources{ctx: ctx, files: map[string][]string{}, text: map[string]string{}, edited: map[string]bool{}}
}

func (s *sources) load(pkg string) ([]string, error) {
	if s.files[pkg] != nil {
		return s.files[pkg], nil
	}
	list, err := goTool(s.ctx, "list", "-f", "{{range .GoFiles}}{{$.Dir}}/{{.}}\n{{end}}", pkg)
	if err != nil {
		return nil, err
	}
	s.files[pkg] = strings.Split(strings.TrimSpace(list), "\n")
	for _, path := range s.files[pkg] {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if !s.edited[path] { // by a marker
			s.text[path] = string(text)
		}
	}
	return s.files[pkg], nil
}

func (s *sources) apply(e edit) error {
	paths, err := s.load(e.pkg)
	if err != nil {
		return err
	}
	found := 0
	for _, path := range paths {
		if n := strings.Count(s.text[path], e.old); n > 0 {
			s.text[path], s.edited[path], found = strings.Replace(s.text[path], e.old, e.new, 1), true, found+n
		}
	}
	if found != 1 {
		return fmt.Errorf("package %s has %q %d times, and internal/verify/sim expects it once: update the edit there", e.pkg, e.old, found)
	}
	return nil
}

// redirect makes a package import one package in place of another.
func (s *sources) redirect(pkg, from, to string) error {
	paths, err := s.load(pkg)
	for _, path := range paths {
		s.text[path], s.edited[path] = strings.Replace(s.text[path], strconv.Quote(from), strconv.Quote(to), 1), true
	}
	return err
}

func (s *sources) add(pkg, name, text string) error {
	paths, err := s.load(pkg)
	if err == nil {
		path := filepath.Join(filepath.Dir(paths[0]), name+".go")
		s.text[path], s.edited[path] = text, true
	}
	return err
}

// writeOverlay stores the edited files in dir, and returns the path of their list.
func (s *sources) writeOverlay(dir string) (string, error) {
	replace := map[string]string{}
	for path := range s.edited {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go.txt"))
		if err := os.WriteFile(replace[path], []byte(s.text[path]), 0o600); err != nil {
			return "", err
		}
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
