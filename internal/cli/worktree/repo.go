// Package worktree asks git what it may have done to the files of a work tree, what it ignores, and what it would run.
//
// It changes nothing, and has git run no filter or hook. It reads none of git's files: their times only say when to ask again.
package worktree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// A Repo is the repository of one work tree.
type Repo struct {
	// Top is the folder that has the .git.
	Top string

	mu   sync.Mutex
	view *View
}

// IsTop reports whether a folder has a .git.
func IsTop(folder string) bool {
	_, err := os.Lstat(filepath.Join(folder, ".git"))
	return err == nil
}

// An Error is a question that git could not answer.
type Error struct {
	top    string
	status int
	said   string
}

func (e *Error) Error() string { return fmt.Sprintf("git cannot be asked about %s: %s", e.top, e.said) }

func (r *Repo) command(ctx context.Context, args ...string) *exec.Cmd {
	git := exec.CommandContext(ctx, "git", append([]string{"-c", "core.fsmonitor=false", "-c", "safe.bareRepository=explicit", "-c", "log.showSignature=false"}, args...)...)
	git.Dir = r.Top
	// A hook that runs readgate has variables that name its own repository and index.
	git.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "GIT_") && !strings.HasPrefix(v, "GIT_CONFIG_") })
	git.Env = append(git.Env, "GIT_CEILING_DIRECTORIES="+filepath.Dir(r.Top), "GIT_OPTIONAL_LOCKS=0", "GIT_NO_LAZY_FETCH=1", "LC_ALL=C")
	return git
}

// ask runs git, and returns what it printed.
func (r *Repo) ask(ctx context.Context, input string, args ...string) (string, error) {
	git := r.command(ctx, args...)
	git.Stdin = strings.NewReader(input)
	out, err := git.Output()
	if ctx.Err() != nil {
		return "", ctx.Err()
	} else if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return "", &Error{r.Top, exit.ExitCode(), string(bytes.Join(bytes.Fields(exit.Stderr), []byte(" ")))}
	} else if err != nil {
		return "", &Error{r.Top, -1, err.Error()}
	}
	return string(out), nil
}

// askWhether is ask for the commands that exit with 1 to say no.
func (r *Repo) askWhether(ctx context.Context, input string, args ...string) (out string, yes bool, err error) {
	out, err = r.ask(ctx, input, args...)
	if failure, ok := errors.AsType[*Error](err); ok && failure.status == 1 {
		return "", false, nil
	}
	return out, err == nil, err
}

// fields splits what ends each with a separator.
func fields(out, separator string) []string {
	all := strings.Split(out, separator)
	return all[:len(all)-1]
}
