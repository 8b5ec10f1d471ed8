package worktree

import (
	"context"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// Ignored returns those of some files that git ignores and does not track. They are beneath a folder, which is empty or ends in a slash.
// If git ignores the folder as a whole, only the rules within it count.
func (v *View) Ignored(ctx context.Context, folder string, names []string) (ignored []string, err error) {
	check := func(flags []string, names []string) ([]string, error) {
		out, _, err := v.repo.askWhether(ctx, "./"+strings.Join(names, "\x00./")+"\x00", append(flags, "check-ignore", "--no-index", "--stdin", "-z")...)
		return fields(out, "\x00"), err
	}
	var found []string
	cut := "./"
	whole, err := v.ignoresAsAWhole(ctx, folder)
	if whole {
		found, err = check([]string{"--git-dir", v.gitDir, "-C", folder, "--work-tree", "."}, names)
	} else if err == nil {
		var full []string
		for _, name := range names {
			full = append(full, folder+name)
		}
		found, err = check(nil, full)
		cut += folder
	}
	for _, name := range found {
		name = strings.TrimPrefix(name, cut)
		if status, err := v.Status(ctx, folder+name); err != nil {
			return nil, err
		} else if status == Untracked {
			ignored = append(ignored, name)
		}
	}
	return ignored, err
}

// ignoresAsAWhole reports whether a rule keeps a folder out of git: by its name, or by its name and a star with no exception but for hidden files.
func (v *View) ignoresAsAWhole(ctx context.Context, folder string) (bool, error) {
	if folder == "" {
		return false, nil
	}
	out, _, err := v.repo.askWhether(ctx, "./"+strings.TrimSuffix(folder, "/")+"\x00./"+folder+"any\x00", "check-ignore", "--no-index", "--stdin", "-z", "--verbose", "--non-matching")
	answers := fields(out, "\x00") // a file, a line, a pattern and the path, twice
	if len(answers) != 8 || err != nil {
		return false, err
	} else if answers[2] != "" && answers[2][0] != '!' {
		return true, nil
	} else if strings.HasPrefix(answers[6], "!") || !strings.HasSuffix(strings.TrimRight(answers[6], "*"), path.Base(folder)+"/") {
		return false, nil
	}
	out, err = v.repo.ask(ctx, "", "--literal-pathspecs", "ls-files", "-z", "--", folder)
	return err == nil && !slices.ContainsFunc(fields(out, "\x00"), func(name string) bool { return path.Base(name)[0] != '.' }), err
}

// Fold returns one spelling for all the names that some file system would take for the same.
func Fold(name string) string {
	parts := strings.Split(name, "/")
	for i, part := range parts {
		parts[i] = strings.TrimRight(strings.Map(func(r rune) rune {
			if unicode.Is(unicode.Cf, r) {
				return -1
			}
			return unicode.ToLower(unicode.ToUpper(r))
		}, part), ". ")
	}
	return strings.Join(parts, "/")
}

// A guard has the folded paths of what git runs, or reads as its configuration.
type guard struct {
	files   map[string]bool
	folders []string // each ends in a slash
}

var (
	// namesPaths matches the keys whose values are a file, or a command that may name some.
	namesPaths = regexp.MustCompile(`^(alias|pager)\.|\.(path|clean|smudge|process|driver|command|cmd|textconv|program|helper|fsmonitor|editor|pager|sshcommand|askpass|external|difffilter|attributesfile|excludesfile)$`)
	hookName   = regexp.MustCompile(`^((pre|post|prepare|applypatch|commit|reference|push-to|sendemail|fsmonitor|proc|p4)-[a-z0-9-]+|update)$`)
	ownFiles   = []string{".gitignore", ".gitattributes", ".gitmodules", ".lfsconfig"}
)

// Outside returns the view of git from outside any work tree. Only Heeds may be asked of it.
func Outside() *View { return &View{repo: &Repo{Top: "/"}} }

// Heeds reports whether git would run a file, or read it as its configuration. The file need not exist. It is beneath dir, which has no links in it.
func (v *View) Heeds(ctx context.Context, dir, name string) (bool, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.guarded) > time.Second { // a person's own configuration changes without a stir
		g, err := v.findGuard(ctx)
		if err != nil {
			return false, err
		}
		v.guard, v.guarded = g, time.Now()
	}
	file := Fold(filepath.Join(dir, name))
	return v.guard.files[file] || v.gitDir != "" && slices.Contains(ownFiles, path.Base(file)) || slices.ContainsFunc(v.guard.folders, func(folder string) bool {
		if folder == Fold(v.repo.Top)+"/" { // hooks lie among all other files
			return path.Dir(file)+"/" == folder && hookName.MatchString(path.Base(file))
		}
		return strings.HasPrefix(file+"/", folder)
	}), nil
}

func (v *View) findGuard(ctx context.Context) (*guard, error) {
	g := &guard{files: map[string]bool{}}
	locate := func(from, name string) string {
		if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(name, "~/") {
			name = home + name[1:]
		} else if !filepath.IsAbs(name) {
			name = filepath.Join(from, name)
		}
		return Resolve(name)
	}
	add := func(from, name string) { g.files[Fold(locate(from, name))] = true }
	addHooks := func(folder string) {
		if g.folders = append(g.folders, Fold(folder)+"/"); filepath.Base(folder) == "_" { // husky's hooks run those of the folder above
			g.folders = append(g.folders, Fold(filepath.Dir(folder))+"/")
		}
		hooks, _ := os.ReadDir(folder) // there may be none
		for _, hook := range hooks {   // which may be a link into the work tree
			add(folder, hook.Name())
		}
	}
	if v.gitDir != "" {
		g.folders = []string{Fold(Resolve(v.gitDir)) + "/", Fold(Resolve(v.commonDir)) + "/"}
		addHooks(Resolve(v.hooks))
	} else if _, err := exec.LookPath("git"); err != nil {
		return g, nil
	}
	out, err := v.repo.ask(ctx, "", "config", "--list", "--show-origin", "-z")
	for setting := range slices.Chunk(fields(out, "\x00"), 2) {
		origin, inFile := strings.CutPrefix(setting[0], "file:")
		key, value, _ := strings.Cut(setting[len(setting)-1], "\n")
		if !filepath.IsAbs(origin) {
			origin = filepath.Join(v.repo.Top, origin)
		}
		if inFile {
			add("", origin)
		}
		switch {
		case strings.HasPrefix(key, "include"):
			add(filepath.Dir(origin), value)
		case (key == "core.hookspath" || key == "init.templatedir") && (filepath.IsAbs(value) || strings.HasPrefix(value, "~/")): // of other repositories too
			addHooks(locate("", value))
		case namesPaths.MatchString(key):
			for _, word := range append(strings.Fields(value), value) {
				if word = strings.Trim(word, `!"';`); strings.ContainsAny(word, "./") {
					add(v.repo.Top, word)
				}
			}
		}
	}
	return g, err
}

// Resolve follows the links of a path, whose end need not exist.
func Resolve(name string) string {
	if resolved, err := filepath.EvalSymlinks(name); err == nil {
		return resolved
	}
	folder := Resolve(filepath.Dir(name))
	target, err := os.Readlink(name)
	if err != nil {
		target = filepath.Base(name)
	}
	if filepath.IsAbs(target) {
		return filepath.Clean(target)
	}
	return filepath.Join(folder, target)
}
