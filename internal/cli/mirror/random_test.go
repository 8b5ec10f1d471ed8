package mirror_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	firstSeed = flag.Int("first-seed", 0, "of the random histories")
	seeds     = flag.Int("seeds", 24, "how many random histories to run")
)

// Two people edit and use git in their own clones, and pull from each other, while agents write. Every edit has a line of its own.
// A line leaves its shard only if somebody has removed it on purpose, one that has left never comes back, and none is there twice.
func TestOnlyAPersonsOwnEditChangesAShard(t *testing.T) {
	eachSeed(t, func(w *world) {
		for range 50 {
			w.step()
		}
		for _, p := range w.people {
			w.pass(p)
		}
	})
}

// Each person edits what the last pass has left, commits and pulls as the manual says. Nothing may then be a conflict, and every edit arrives.
func TestCommitsAndPullsCauseNoConflict(t *testing.T) {
	eachSeed(t, func(w *world) {
		for range 20 {
			p, name := w.people[w.random.IntN(2)], worldFiles[w.random.IntN(2)]
			switch w.random.IntN(5) {
			case 0, 1:
				w.agentEdits(name)
			case 2:
				p.sync()
				text, _ := w.edit(p.file(name), "person")
				if text == none || p.file(name) == none || slices.Contains(w.earlier, text) {
					continue
				}
				if p.write(name, text); w.random.IntN(2) == 0 {
					p.commit()
				}
				w.note("%s: %s is %q", p.dir, name, text)
				p.sync()
				p.both(name, text)
			default:
				if _, err := p.tryGit("pull", "--ff-only", "origin", "main"); err != nil || w.random.IntN(2) == 0 {
					p.sync()
					p.commit()
					if _, err := p.tryGit("pull", "--no-rebase", "--no-edit", "-X", "ours", "origin", "main"); err != nil { // one side has deleted it
						p.git("merge", "--abort")
					}
				}
				before := w.shard("a") + w.shard("b")
				w.note("%s: pulls %q and %q", p.dir, p.file("a"), p.file("b"))
				if p.sync(); w.shard("a")+w.shard("b") != before {
					w.Fatal("a pull has changed a shard")
				}
			}
			w.earlier = append(w.earlier, w.shard(name))
		}
	})
}

func eachSeed(t *testing.T, run func(*world)) {
	n := *seeds
	if testing.Short() {
		n = 2
	}
	for seed := *firstSeed; seed < *firstSeed+n; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { run(newWorld(t, seed)) })
	}
}

var worldFiles = []string{"a", "b", "sub/c"}

// A world is one random history.
type world struct {
	*site
	random *rand.Rand
	people []*site
	fresh  int
	log    []string
	// earlier has texts that the shards have had. To go back to one is a conflict.
	earlier []string
	// meant has the lines that a person has removed on purpose, and gone those that have left the cluster.
	meant, gone map[string]bool
	// deleted has the files that a person has removed on purpose.
	deleted map[string]bool
	// synced has each file's text when it was last in step, by its path.
	synced map[string]string
}

func newWorld(t *testing.T, seed int) *world {
	w := &world{site: newSite(t), random: rand.New(rand.NewPCG(uint64(seed), 7)), meant: map[string]bool{}, gone: map[string]bool{}, deleted: map[string]bool{}, synced: map[string]string{}}
	w.git("init", "-b", "main")
	w.save("readme", "so that the directory is never empty\n")
	for _, name := range worldFiles[:2] {
		var text string
		for range 8 {
			text += w.line("first")
		}
		w.save(name, text)
		w.earlier = append(w.earlier, text)
	}
	w.commit()
	bob := w.another()
	bob.git("clone", w.dir, ".")
	w.git("remote", "add", "origin", bob.dir)
	w.people = []*site{w.site, bob}
	for _, p := range w.people {
		p.git("branch", "side")
		p.sync()
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(strings.Join(w.log, "\n"))
		}
	})
	return w
}

func (w *world) line(by string) string {
	w.fresh++
	return fmt.Sprintf("%s %d\n", by, w.fresh)
}

func linesOf(text string) []string {
	if text == none {
		return nil
	}
	return slices.Collect(strings.Lines(text))
}

// edit adds, removes, replaces or moves a line, or removes all. It returns what has gone.
func (w *world) edit(text, by string) (_ string, removed []string) {
	lines := linesOf(text)
	at, kind := w.random.IntN(len(lines)+1), w.random.IntN(20)
	if kind == 0 && text != none {
		return none, lines
	}
	added := w.line(by)
	if kind < 10 && at < len(lines) {
		removed = []string{lines[at]}
		if lines = slices.Delete(lines, at, at+1); kind < 5 {
			return strings.Join(lines, ""), removed
		} else if kind < 7 && by == "agent" {
			added, removed, at = removed[0], nil, w.random.IntN(len(lines)+1)
		}
	}
	return strings.Join(slices.Insert(lines, at, added), ""), removed
}

// commands are what people do in git. Any may fail. FILE stands for one of the files.
var commands = []string{
	"commit -qam work", "add -A;commit -qm work", "add -A;commit -qm work", "add -A;commit -qm work", "add -A", "commit -qa --amend --no-edit",
	"pull --no-rebase --no-edit origin main", "pull --no-rebase --no-edit origin main", "pull --rebase --autostash origin main", "pull --ff-only origin main",
	"add -A;commit -qm work;pull --rebase origin main", "add -A;commit -qm work;pull --no-rebase --no-edit -X theirs origin main",
	"stash;pull --no-rebase --no-edit origin main;stash pop", "checkout .;pull --no-rebase --no-edit origin main",
	"stash", "stash -u", "stash pop", "stash pop", "stash apply", "restore .", "checkout -- FILE", "reset --hard", "reset", "status",
	"fetch;reset --hard origin/main", "reset --hard HEAD~", "reset --soft HEAD~", "switch side", "switch main", "switch main", "merge --no-edit side",
	"fetch;checkout origin/main -- FILE", "restore --source HEAD~ FILE", "fetch;merge --squash origin/main", "fetch;cherry-pick origin/main",
}

func (w *world) agentEdits(name string) {
	text, removed := w.edit(w.shard(name), "agent")
	for _, line := range removed {
		w.gone[line] = true
	}
	w.put(name, text)
	w.note("agent: %s is %q", name, text)
}

func (w *world) step() {
	who := w.random.IntN(2)
	p, by, name := w.people[who], []string{"ann", "bob"}[who], worldFiles[w.random.IntN(len(worldFiles))]
	switch kind := w.random.IntN(20); {
	case kind < 4:
		w.agentEdits(name)
	case kind < 8:
		text, removed := w.edit(p.file(name), by)
		if text == none {
			w.deletes(p, name)
		}
		for _, line := range removed {
			w.meant[line] = true
		}
		inPlace := w.random.IntN(2) == 0 && text != none && p.file(name) != none
		if inPlace {
			p.write(name, text)
		} else {
			p.save(name, text)
		}
		w.note("%s: %s is %q, in place: %v", by, name, text, inPlace)
	case kind < 14:
		line := strings.ReplaceAll(commands[w.random.IntN(len(commands))], "FILE", name)
		for command := range strings.SplitSeq(line, ";") {
			if strings.HasPrefix(command, "restore --source") {
				if _, err := p.tryGit("cat-file", "-e", "HEAD~:"+name); err != nil { // see journal/bugs/sync-restore-source-deletes.md
					continue
				}
			}
			_, err := p.tryGit(strings.Fields(command)...)
			w.note("%s: git %s: %v", by, command, err)
			w.endMerge(p)
		}
	case kind < 15: // the person keeps the shard
		if copied := p.file(conflicts + name); copied != none {
			w.must(os.MkdirAll(filepath.Dir(p.path(name)), 0o777))
			w.must(os.Rename(p.path(conflicts+name), p.path(name)))
			w.note("%s: keeps the shard of %s, %q", by, name, copied)
		}
	default:
		w.pass(p)
	}
}

// deletes notes that a person has removed a file on purpose, whatever git has put there since the last pass.
func (w *world) deletes(p *site, name string) {
	w.deleted[name] = true
	for _, line := range linesOf(w.synced[p.path(name)]) {
		w.meant[line] = true
	}
}

// endMerge gives up whatever git has left unfinished.
func (w *world) endMerge(p *site) {
	for sign, command := range map[string]string{"rebase-merge": "rebase", "MERGE_HEAD": "merge", "CHERRY_PICK_HEAD": "cherry-pick"} {
		if _, err := os.Stat(p.path(".git/" + sign)); err == nil {
			_, _ = p.tryGit(command, "--abort")
		}
	}
	for _, sign := range []string{"rebase-merge", "MERGE_HEAD", "CHERRY_PICK_HEAD"} { // which a local change may keep
		w.must(os.RemoveAll(p.path(".git/" + sign)))
	}
}

func (w *world) note(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) }

// pass syncs one directory, and checks what that has done to the shards.
func (w *world) pass(p *site) {
	before, files := map[string]string{}, map[string]string{}
	for _, name := range worldFiles {
		before[name], files[name] = w.shard(name), p.file(name)
	}
	troubles, err := p.try(w.Context(), p.alice)
	w.must(err)
	w.note("%s: syncs %q, with %q", []string{"ann", "bob"}[slices.Index(w.people, p)], files, troubles)
	for _, name := range worldFiles {
		text := w.shard(name)
		had, has := linesOf(before[name]), linesOf(text)
		for _, line := range had {
			if !slices.Contains(has, line) {
				if w.gone[line] = true; !w.meant[line] {
					w.Fatalf("%q has left %s, which was %q and is %q", line, name, before[name], text)
				}
			}
		}
		for i, line := range has {
			if w.gone[line] || slices.Contains(has[:i], line) || strings.HasPrefix(line, "<<<<<<<") {
				w.Fatalf("%q has come into %s again, which was %q and is %q", line, name, before[name], text)
			}
		}
		if text == none && before[name] != none && !w.deleted[name] {
			w.Fatalf("%s has been deleted", name)
		}
		if !slices.ContainsFunc(troubles, func(trouble string) bool { return strings.HasSuffix(trouble, " "+name) }) {
			p.both(name, text)
			w.synced[p.path(name)] = text
		}
	}
}
