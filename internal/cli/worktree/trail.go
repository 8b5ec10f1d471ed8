package worktree

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"readgate"
)

// These bound the search of a large repository. A file's trail has its versions in the newest commits.
const (
	maxMoves    = 100
	maxCommits  = "200"
	maxVersions = 32
)

// A Text is what a file holds, if it exists.
type Text struct {
	Exists bool
	Bytes  []byte
	// blob names it, if git has given it.
	blob string
}

// A trail is the texts that git may have put into one file since a mark.
type trail struct {
	// left is HEAD's when the file last held its base. fork is that of the newest commit which HEAD has had in its history ever since.
	left, fork, head, index Text
	// brought is HEAD's after the last move that changed the file and was no commit, or nil.
	brought *Text
	// own has those that were committed here, older those from before left, and others those of other branches and stashes.
	own, older, others []Text
	// moved is set if there was a move that was no commit.
	moved bool
	// added is set if an older commit lacks the file.
	added bool
	// start is the commit of left.
	start string
}

// isEmpty reports whether git has never had the file.
func (t *trail) isEmpty() bool {
	return !t.left.Exists && !t.head.Exists && !t.index.Exists && t.brought == nil && len(t.own)+len(t.older)+len(t.others) == 0
}

// An Inquiry asks what git may have done to some files since a mark. It must be closed.
type Inquiry struct {
	view  *View
	mark  Mark
	moves []move
	names []string

	older, others map[string][]string // blobs, by name; an empty one stands for no file
	forks         map[string]string   // by the commit that was left
	staged        string              // the index, as ls-files lists it

	objects *exec.Cmd
	in      io.WriteCloser
	out     *bufio.Reader
}

// Since begins an inquiry about some files, which are named from the top.
func (v *View) Since(mark Mark, names []string) *Inquiry {
	return &Inquiry{view: v, mark: mark, moves: v.movesSince(mark), names: names, forks: map[string]string{}}
}

// Close ends the git that it may have started.
func (q *Inquiry) Close() {
	if q.objects != nil {
		_ = errors.Join(q.in.Close(), q.objects.Wait()) // its answers have been checked
	}
}

// text returns a blob. One that is too large for a shard is given a text that equals no other.
func (q *Inquiry) text(ctx context.Context, object string) (_ Text, err error) {
	if q.objects == nil {
		git := q.view.repo.command(ctx, "cat-file", "--batch")
		in, bad := git.StdinPipe()
		out, worse := git.StdoutPipe()
		if err := errors.Join(bad, worse, git.Start()); err != nil {
			return Text{}, err
		}
		q.objects, q.in, q.out = git, in, bufio.NewReader(out)
	}
	_, _ = fmt.Fprintln(q.in, object) // the answer will fail too
	header, err := q.out.ReadString('\n')
	if strings.HasSuffix(header, " missing\n") || strings.HasSuffix(header, " submodule\n") {
		return Text{}, nil
	}
	var id, kind string
	var size int64
	if err == nil {
		_, err = fmt.Sscan(header, &id, &kind, &size)
	}
	content := []byte(id)
	if err == nil && size <= readgate.MaxShardBytes {
		content, size = make([]byte, size), 0
		_, err = io.ReadFull(q.out, content)
	}
	if err == nil {
		_, err = io.CopyN(io.Discard, q.out, size+1)
	}
	if err != nil {
		return Text{}, &Error{top: q.view.repo.Top, said: fmt.Sprintf("it did not give %q: %v", object, err)}
	} else if kind != "blob" {
		return Text{}, nil
	}
	return Text{true, content, id}, nil
}

// InHead returns a file's text in the present commit.
func (q *Inquiry) InHead(ctx context.Context, name string) (Text, error) {
	return q.text(ctx, "HEAD:"+name)
}

// storedAt returns when git first stored a text that it has given, in nanoseconds. It is 0 if that is not known, as in a pack.
func (q *Inquiry) storedAt(t Text, birthOf func(*os.File) int64) int64 {
	f, err := os.Open(filepath.Join(q.view.commonDir, "objects", t.blob[:2], t.blob[2:]))
	if err != nil {
		return 0
	}
	defer f.Close()
	return birthOf(f) // git sets its other times whenever it is added again
}

// hasLooseText reports whether git has stored some content, with either kind of line end, that no file in the index has.
func (q *Inquiry) hasLooseText(ctx context.Context, content []byte) (bool, error) {
	for _, form := range slices.CompactFunc([][]byte{content, withLF(content)}, bytes.Equal) {
		id, err := q.view.repo.ask(ctx, string(form), "hash-object", "--stdin")
		if err != nil {
			return false, err
		}
		id = strings.TrimSpace(id)
		if found, err := q.text(ctx, id); err != nil {
			return false, err
		} else if found.Exists {
			if q.staged == "" {
				q.staged, err = q.view.repo.ask(ctx, "", "ls-files", "--stage")
			}
			return !strings.Contains(q.staged, id), err
		}
	}
	return false, nil
}

// follow returns a file's trail. held reports whether a text is the file's base.
func (q *Inquiry) follow(ctx context.Context, name string, held func(Text) bool) (t trail, err error) {
	get := func(object string) Text {
		found, failure := q.text(ctx, object)
		err = errors.Join(err, failure)
		return found
	}
	at := func(commit string) Text {
		if commit == "" {
			return Text{}
		}
		return get(commit + ":" + name)
	}
	start, moves := q.mark.Commit, q.moves
	t.left, t.index = at(start), get(":0:"+name)
	t.head = t.left
	for i, m := range q.moves {
		if i < len(q.moves)-maxMoves {
			t.moved = true
			continue
		}
		next := at(m.commit)
		switch {
		case m.carries && held(next) && !same(next, t.head): // so the file had its base then
			if m.own {
				t.older = slices.DeleteFunc(slices.Concat(t.older, t.own, []Text{t.left}), func(old Text) bool { return !old.Exists })
			}
			start, moves, t = m.commit, q.moves[i+1:], trail{left: next, index: t.index, older: t.older}
		case m.own && !same(next, t.head):
			t.own = append(t.own, next)
		case !m.own:
			if t.moved = true; !same(next, t.head) {
				t.brought = &next
			}
		}
		t.head = next
	}
	t.start, t.added = start, t.left.Exists && !at(q.mark.Commit).Exists
	if err == nil {
		err = q.search(ctx)
	}
	for _, blob := range q.older[name] {
		if blob == "" {
			t.added = true
		} else {
			t.older = append(t.older, get(blob))
		}
	}
	for _, blob := range q.others[name] {
		if other := get(blob); !same(other, t.head) && !slices.ContainsFunc(t.own, other.Like) {
			t.others = append(t.others, other)
		}
	}
	if t.fork = t.left; start == "" { // as after a clone
		t.older = slices.DeleteFunc(t.older, func(old Text) bool { return same(old, t.head) || slices.ContainsFunc(t.own, old.Like) })
		if t.fork = t.head; t.brought != nil {
			t.fork = *t.brought
		}
		if i := slices.IndexFunc(t.older, held); i >= 0 {
			t.fork = t.older[i]
		}
	} else if t.moved && err == nil {
		fork, failure := q.fork(ctx, start, moves)
		t.fork, err = at(fork), errors.Join(err, failure)
	}
	return t, err
}

// fork returns the newest commit that a start, all moves from it, and what they have merged have in their histories, if any.
func (q *Inquiry) fork(ctx context.Context, start string, moves []move) (string, error) {
	if fork, ok := q.forks[start]; ok || len(moves) > maxMoves {
		return fork, nil
	}
	commits := start + "\n"
	for _, m := range moves {
		commits += m.commit + "\n"
	}
	kept, err := q.view.repo.ask(ctx, commits, "cat-file", "--batch-check=%(objectname)")
	if err != nil || kept != commits { // git may have dropped some
		return "", err
	}
	all := fields(commits, "\n")
	since, err := q.view.repo.ask(ctx, commits+"^"+start+"\n", "rev-list", "--boundary", "--stdin")
	if err != nil {
		return "", err
	}
	for _, line := range fields(since, "\n") {
		if parent, ok := strings.CutPrefix(line, "-"); ok {
			all = append(all, parent)
		}
	}
	fork, _, err := q.view.repo.askWhether(ctx, "", append([]string{"merge-base", "--octopus"}, all...)...)
	q.forks[start] = strings.TrimSpace(fork)
	return q.forks[start], err
}

// search finds the files' older and other blobs, once.
func (q *Inquiry) search(ctx context.Context) (err error) {
	if q.older != nil {
		return nil
	}
	left := q.mark.Commit
	if left == "" {
		left = "HEAD"
	}
	if q.others, err = q.blobs(ctx, true, "--all", "--reflog", "FETCH_HEAD", "--not", left, "HEAD"); err == nil {
		q.older, err = q.blobs(ctx, false, left)
	}
	return err
}

// blobs returns what some commits have made of the files, or else what they have replaced.
func (q *Inquiry) blobs(ctx context.Context, made bool, commits ...string) (map[string][]string, error) {
	found := map[string][]string{}
	list, err := q.view.repo.ask(ctx, "", slices.Concat([]string{"rev-list", "--ignore-missing", "-n", maxCommits}, commits, []string{"--"})...)
	if err != nil || list == "" {
		return found, err
	}
	args := []string{"--literal-pathspecs", "diff-tree", "--stdin", "--no-commit-id", "-m", "-r", "-z"}
	if made { // a first commit replaces nothing
		args = append(args, "--root")
	}
	out, err := q.view.repo.ask(ctx, list, slices.Concat(args, []string{"--"}, q.names)...)
	for change := range slices.Chunk(fields(out, "\x00"), 2) {
		var oldMode, newMode, blob, next string
		if _, _ = fmt.Sscan(change[0], &oldMode, &newMode, &blob, &next); made {
			blob = next
		}
		if strings.Trim(blob, "0") == "" {
			blob = ""
		}
		if name := change[len(change)-1]; (blob != "" || !made) && len(found[name]) < maxVersions && !slices.Contains(found[name], blob) {
			found[name] = append(found[name], blob)
		}
	}
	return found, err
}
