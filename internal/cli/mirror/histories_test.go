package mirror_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"readgate/internal/cli/transfer"
	"readgate/internal/cli/worktree"
	"readgate/internal/verify/knownbug"
)

const (
	plan     = "# Plan\n\nhall\nband\n\ncake\n"
	paid     = plan + "paid\n"
	board    = "## To do\nT1\nT2\n\n## Done\nT0\n"
	withTask = "## To do\nT3\nT1\nT2\n\n## Done\nT0\n"
)

// newRepo returns a site whose plan and board are committed and synced.
func newRepo(t *testing.T, flags ...string) *site {
	s := newSite(t)
	s.initRepo(flags...)
	s.sync()
	return s
}

func (s *site) initRepo(flags ...string) {
	s.git(append([]string{"init", "-b", "main"}, flags...)...)
	s.save("plan", plan)
	s.save("board", board)
	s.commit()
}

func (s *site) clone() *site {
	other := s.another()
	other.git("clone", s.dir, ".")
	return other
}

// run runs git commands, with a semicolon between two.
func (s *site) run(commands string) {
	s.Helper()
	for command := range strings.SplitSeq(commands, ";") {
		s.git(strings.Fields(command)...)
	}
}

func retitle(text string) string { return strings.Replace(text, "# Plan", "# The plan", 1) }

func (s *site) importAll() {
	tree, err := transfer.Scan(s.Context(), s.dir, "docs/", transfer.Patterns{".git"})
	s.must(err)
	bases := transfer.Bases{}
	_, err = tree.Import(s.Context(), s.admin, bases, false, transfer.Unseen{})
	s.must(err)
	s.must(bases.Write(s.path(transfer.BasesFile)))
}

func TestAnEditOfWhatGitHasPutBackIsAConflict(t *testing.T) {
	for _, c := range []struct{ first, back, after string }{
		{"status", "stash", "status"},
		{"status", "reset --hard", "status"},
		{"status", "restore .", "status"},
		{"status", "restore .", "commit -am edit"},
		{"status", "restore --source HEAD plan", "status"},
		{"status", "stash;stash drop", "add -A"},
		{"status", "commit -am keep;restore --source HEAD~ plan", "commit -am edit"},
		{"commit -am keep", "checkout HEAD~ -- plan", "commit -am edit"},
		{"commit -am keep", "reset --hard HEAD~", "status"},
		{"commit -am keep", "revert --no-edit HEAD", "status"},
	} {
		for _, inPlace := range []bool{true, false} {
			t.Run(c.back, func(t *testing.T) {
				s := newRepo(t)
				s.put("plan", paid)
				s.sync()
				s.run(c.first)
				s.sync()
				s.run(c.back)
				map[bool]func(string, string){true: s.write, false: s.save}[inPlace]("plan", retitle(plan))
				s.run(c.after)
				s.sync("conflict plan")
				s.want("plan", retitle(plan), paid)
			})
		}
	}
}

func TestAnEditOfAStagedTextIsAConflict(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	s.sync()
	s.run("add -A")
	s.put("plan", paid+"later\n")
	s.sync()
	s.run("restore .")
	s.write("plan", retitle(paid))
	s.commit()
	s.sync("conflict plan")
}

func TestAnEditOfAnAgentsLineIsSent(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	s.sync()
	s.save("plan", plan+"unpaid\n") // with no git command near it
	s.sync()
	s.both("plan", plan+"unpaid\n")

	s.put("plan", plan+"late\n")
	s.sync()
	s.write("plan", plan+"in time\n") // in the very file, which git has therefore not replaced
	s.commit()
	s.put("plan", retitle(plan)+"late\n")
	s.sync()
	s.both("plan", retitle(plan)+"in time\n")

	s.put("board", withTask+"T4\n")
	s.sync()
	s.save("board", withTask+"T4 again\n") // with T3, which git lacks
	s.commit()
	s.sync()
	s.both("board", withTask+"T4 again\n")
}

func TestAResetToOriginErasesNothing(t *testing.T) {
	for _, commands := range []string{"fetch;reset --hard origin/main", "checkout .;pull"} {
		t.Run(commands, func(t *testing.T) {
			ann := newRepo(t)
			bob := ann.clone()
			bob.sync()
			ann.put("plan", paid)
			ann.sync()
			ann.commit()
			ann.put("plan", paid+"train\n")
			bob.sync()
			bob.run(commands)
			bob.sync("conflict plan")
			bob.want("plan", paid, paid+"train\n")
		})
	}
}

func TestAPullReopensNoTask(t *testing.T) {
	for _, sawTheEnd := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			ann := newRepo(t)
			bob := ann.clone()
			bob.sync()
			ann.put("board", withTask)
			ann.put("pay", "Pay.\n")
			ann.sync()
			ann.commit()
			ann.put("pay", none)
			ann.put("board", board+"T3\n")
			if sawTheEnd {
				bob.sync()
				bob.commit()
			}
			bob.run("pull --no-rebase --no-edit")
			bob.sync()
			bob.both("board", board+"T3\n")
			bob.both("pay", none)
		})
	}
}

func TestAPullOfADeletedShardIsNoConflict(t *testing.T) {
	ann := newRepo(t)
	bob := ann.clone()
	ann.put("plan", paid)
	ann.sync()
	ann.commit()
	bob.save("plan", paid)
	bob.sync()
	ann.put("plan", none)
	bob.sync()
	bob.run("pull")
	bob.want("plan", paid, none)
	bob.sync()
	bob.both("plan", none)
}

func TestAnEditAfterAPullIsMerged(t *testing.T) {
	ann := newRepo(t)
	bob := ann.clone()
	bob.sync()
	ann.put("plan", paid)
	ann.sync()
	ann.commit()
	ann.put("plan", plan+"refunded\n")
	bob.run("pull")
	bob.write("plan", retitle(paid))
	bob.sync()
	bob.both("plan", retitle(plan)+"refunded\n")
}

func TestAColleaguesCommitIsSentOnce(t *testing.T) {
	ann := newRepo(t)
	bob := ann.clone()
	bob.sync()
	bob.write("board", withTask)
	bob.write("plan", retitle(plan))
	bob.save("pay", "Pay.\n")
	bob.commit()
	ann.put("board", board+"T9\n") // so that the shard never has Bob's very text
	ann.git("pull", bob.dir, "main")
	ann.sync()
	ann.both("board", withTask+"T9\n")
	ann.both("plan", retitle(plan))
	ann.put("board", board+"T9\nT3\n")
	ann.put("pay", none)
	bob.sync("conflict pay")
	bob.both("board", board+"T9\nT3\n")
	bob.want("pay", "Pay.\n", none)
}

func TestALineThatAMergeInGitHasLostStays(t *testing.T) {
	ann := newRepo(t)
	bob := ann.clone()
	bob.sync()
	ann.write("plan", paid)
	ann.commit()
	ann.sync()
	bob.write("plan", plan+"mine\n")
	bob.commit()
	bob.run("pull --no-rebase --no-edit -X ours")
	ann.git("pull", bob.dir, "main")
	ann.sync("conflict plan")
	ann.want("plan", plan+"mine\n", paid)
}

func TestAStashAndAPullEraseNothing(t *testing.T) {
	for _, passBetween := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			ann := newRepo(t)
			bob := ann.clone()
			bob.write("plan", retitle(plan))
			bob.commit()
			ann.put("plan", paid)
			ann.sync()
			if ann.run("stash"); passBetween {
				ann.sync("conflict plan")
			}
			ann.git("pull", bob.dir, "main")
			ann.sync("conflict plan")
			ann.want("plan", retitle(plan), paid)
			ann.run("stash pop")
			ann.sync()
			ann.both("plan", retitle(paid))
		})
	}
}

func TestAFirstSyncBringsNothingBack(t *testing.T) {
	s := newSite(t)
	s.initRepo()
	fresh := s.clone()
	s.importAll()
	s.put("board", none)
	fresh.sync("conflict board")
	s.sync()
	s.both("board", none)
}

func TestAStashAfterAnImportErasesNothing(t *testing.T) {
	s := newSite(t)
	s.initRepo()
	s.importAll()
	s.put("plan", paid)
	s.write("board", withTask)
	s.sync()
	s.both("board", withTask)
	s.run("stash -- plan")
	s.sync("conflict plan")
	s.want("plan", plan, paid)
}

func TestAStashEmptiesAndDeletesNothing(t *testing.T) {
	s := newRepo(t)
	s.save("log", "")
	s.commit()
	s.sync()
	s.put("log", "paid\n")
	s.put("new", "task\n")
	s.sync()
	s.run("stash -u")
	s.sync("conflict log", "conflict new")
	s.want("log", "", "paid\n")
	s.want("new", none, "task\n")
}

func TestOnlyAPersonDeletesACommittedShard(t *testing.T) {
	s := newRepo(t)
	for _, name := range []string{"restored", "unstaged", "removed", "committed"} {
		s.put(name, "task\n")
	}
	s.sync()
	s.commit()
	s.sync()
	s.save("removed", none)
	s.sync()
	s.run("rm committed;commit -m done")
	s.sync()
	s.both("removed", none)
	s.both("committed", none)

	s.run("restore --source HEAD~2 restored")
	s.sync("conflict restored")
	s.want("restored", none, "task\n")

	s.run("restore --source HEAD~2 --staged --worktree unstaged")
	_, err := s.try(t.Context(), s.alice)
	s.must(err)
	knownbug.Open(t, "sync-restore-source-deletes", s.shard("unstaged") != none, "the shard has been deleted")
}

func TestGitCleanDeletesNothing(t *testing.T) {
	s := newRepo(t)
	s.put("new", "task\n")
	s.sync()
	s.run("clean -fd")
	_, err := s.try(t.Context(), s.alice)
	s.must(err)
	knownbug.Open(t, "git-clean-deletes-new-shard", s.shard("new") != none, "the shard has been deleted")
}

func TestGitDoesNotSettleAConflict(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	s.write("plan", plan+"mine\n")
	s.sync("conflict plan")
	s.must(os.Rename(s.path(conflicts+"plan"), s.path("plan")))
	s.run("stash")
	s.sync("conflict plan")
	s.want("plan", plan, paid)
	s.save(conflicts+"plan", none) // on purpose, this time
	s.run("status")
	s.sync()
	s.both("plan", plan)
}

func TestKeepingADeletionDeletesTheFile(t *testing.T) {
	s := newRepo(t)
	s.put("plan", none)
	s.write("plan", paid)
	s.sync("conflict plan")
	s.must(os.Rename(s.path(conflicts+"plan"), s.path("plan")))
	s.sync()
	s.both("plan", none)
}

func TestEveryChangeOfBranchIsSeen(t *testing.T) {
	type layout struct {
		init, leave string
		// dir returns the directory to sync, and the repository's folder in that.
		dir func(repo *site) (string, string)
	}
	plain := func(repo *site) (string, string) { return repo.dir, "" }
	for name, c := range map[string]layout{
		"checkout -B": {"", "checkout -B main trial", plain},
		"reftables":   {"--ref-format=reftable", "switch trial", plain},
		"no log":      {"", "config core.logAllRefUpdates false;reflog expire --expire=all --all;reset --hard trial", plain},
		"beneath":     {"", "switch trial", func(repo *site) (string, string) { return filepath.Dir(filepath.Dir(repo.dir)), "repo/sub/" }},
		"a link": {"", "switch trial", func(repo *site) (string, string) {
			link := filepath.Join(repo.TempDir(), "link")
			repo.must(os.Symlink(repo.dir, link))
			return link, ""
		}},
	} {
		t.Run(name, func(t *testing.T) {
			repo := newSite(t)
			repo.dir = repo.path("repo/sub")
			repo.save("plan", plan)
			repo.save("board", board)
			if out, err := repo.tryGit(strings.Fields("init -b main " + c.init + " ..")...); err != nil {
				t.Skipf("this git cannot make such a repository: %s", out)
			}
			repo.run("add -A;commit -m first;switch -c trial")
			repo.save("plan", "A trial.\n")
			repo.run("commit -am trial;switch main")
			s := repo.another()
			var in string
			s.dir, in = c.dir(repo)
			s.sync()
			s.put(in+"plan", paid)
			s.put(in+"new", "task\n")
			s.sync()
			repo.commit()
			s.sync()
			repo.run(c.leave)
			s.sync("conflict "+in+"new", "conflict "+in+"plan")
			s.want(in+"plan", "A trial.\n", paid)
		})
	}
}

func TestASparseCheckoutDeletesNothing(t *testing.T) {
	s := newRepo(t)
	s.save("theirs/a", "1\n")
	s.commit()
	s.sync()
	s.run("sparse-checkout set mine")
	s.sync()
	s.put("theirs/a", "2\n")
	s.sync()
	s.want("theirs/a", none, "2\n")
	s.run("sparse-checkout disable")
	s.sync()
	s.both("theirs/a", "2\n")
}

func TestGitsMarkersAreNotSent(t *testing.T) {
	s := newRepo(t)
	s.run("switch -c other")
	s.write("plan", plan+"theirs\n")
	s.run("commit -am other;switch main")
	s.write("plan", paid)
	s.commit()
	s.sync()
	if _, err := s.tryGit("merge", "--squash", "other"); err == nil {
		t.Fatal("git had no conflict")
	}
	s.sync("left_out plan")
	s.run("add -A")
	s.sync("conflict plan")
	s.want("plan", s.file("plan"), paid)
}

func TestConvertedLineEndsChangeNoShard(t *testing.T) {
	s := newRepo(t)
	s.run("config core.autocrlf true")
	s.save("plan", none)
	s.save("board", none)
	s.run("restore .")
	s.write("board", strings.Replace(s.file("board"), "T1", "T3\r\nT1", 1))
	s.sync()
	s.both("plan", plan)
	s.both("board", withTask)
}

// A git that is held up in a filter has changed some files, and not yet HEAD.
func TestNothingIsSentOfASlowChangeOfBranch(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	s.put("new", "task\n")
	s.sync()
	s.commit()
	s.sync()
	s.save(".git/index.lock", "")
	s.must(os.Chtimes(s.path(".git/index.lock"), longAgo, longAgo))
	s.save("plan", "A trial.\n")
	s.save("new", none)
	s.write("board", withTask) // which git would not do
	s.sync("conflict new", "left_out plan")
	s.want("plan", "A trial.\n", paid)
	s.both("board", withTask)
}

func TestGitCastsNoDoubtOnAFileThatItNeverHad(t *testing.T) {
	s := newRepo(t)
	s.put("notes", "1\n")
	s.sync()
	s.run("reset --hard")
	s.save("notes", "2\n")
	s.sync()
	s.both("notes", "2\n")
}

func TestARepositoryMayBeMadeLater(t *testing.T) {
	s := newSite(t)
	s.save("plan", plan)
	s.sync()
	s.run("init -b main")
	s.save("plan", paid)
	s.sync()
	s.save("plan", retitle(paid))
	s.commit()
	s.sync()
	s.both("plan", retitle(paid))
}

func TestAPulledChangeIsNotTakenForAnOlderOne(t *testing.T) {
	const moved = "# Plan\n\nband\n\ncake\nhall\n"
	ann := newRepo(t)
	ann.put("plan", moved)
	ann.put("board", withTask)
	ann.put("board", board)
	ann.sync()
	ann.commit()
	bob := ann.clone()
	bob.write("plan", strings.TrimSuffix(moved, "hall\n"))
	bob.write("board", withTask)
	bob.git("commit", "-am", "again", "--date", time.Now().Add(time.Minute).Format(time.RFC3339))
	ann.git("pull", bob.dir, "main")
	ann.sync("conflict board", "conflict plan")
	ann.want("plan", bob.file("plan"), moved)
	ann.want("board", withTask, board)
}

func TestAnEditOfARestoredLineIsAConflict(t *testing.T) {
	s := newRepo(t)
	s.put("plan", strings.Replace(plan, "hall\n", "", 1))
	s.sync()
	s.run("restore plan")
	s.save("plan", strings.Replace(plan, "hall", "hall by Friday", 1))
	s.sync("conflict plan")
}

func TestATickAndACommitAreSent(t *testing.T) {
	s := newRepo(t)
	s.put("plan", plan+"- [ ] pay\n")
	s.sync()
	s.save("plan", plan+"- [x] pay\n")
	s.commit()
	s.sync()
	s.both("plan", plan+"- [x] pay\n")
}

func TestAPullBringsBackNoLineThatWentLongAgo(t *testing.T) {
	for _, pull := range []string{"--no-rebase --no-edit -X ours", "--rebase -X theirs"} {
		t.Run(pull, func(t *testing.T) {
			ann := newRepo(t)
			bob := ann.clone()
			bob.write("plan", plan+"food\n")
			bob.commit()
			for i := range 300 {
				ann.put("plan", fmt.Sprintln("# Plan", i)+"\nhall\nband\n\n")
			}
			ann.sync()
			ann.commit()
			bob.run("pull " + pull + ";commit --allow-empty -m notes")
			ann.sync()
			ann.git("pull", bob.dir, "main")
			ann.sync("conflict plan")
		})
	}
}

func TestUnstagingDeletesNothing(t *testing.T) {
	s := newRepo(t)
	s.put("removed", "done\n")
	s.put("new", "task\n")
	s.sync()
	s.save("removed", none)
	s.run("add -A;restore --staged --worktree .")
	s.sync("conflict new")
	s.both("removed", none)
}

func TestFilesThatGoWithTheirRepositoryDeleteNothing(t *testing.T) {
	s := newRepo(t)
	lib := s.another()
	lib.initRepo()
	s.run("-c protocol.file.allow=always submodule add " + lib.dir + " sub;commit -m sub")
	s.sync()
	s.run("submodule deinit sub")
	s.sync("conflict sub/board", "conflict sub/plan")
}

func TestMixedLineEndsStayAsTheyAre(t *testing.T) {
	s := newRepo(t)
	s.save("board", strings.ReplaceAll(board, "\n", "\r\n")) // which git has no part in
	s.run("status")
	s.sync()
	s.both("board", strings.ReplaceAll(board, "\n", "\r\n"))
	s.run("config core.autocrlf true;branch old")
	s.put("plan", plan+"paid\r\n")
	s.sync()
	s.run("commit -am keep;switch old;switch main")
	s.sync()
	s.both("plan", plan+"paid\r\n")
}

func TestARenameSettlesNoConflict(t *testing.T) {
	for _, back := range []string{"restore plan", "commit -am keep;restore --source HEAD~ plan"} {
		t.Run(back, func(t *testing.T) {
			s := newRepo(t)
			s.put("plan", paid)
			s.sync()
			s.run(back)
			s.sync("conflict plan")
			s.run("mv plan moved;commit -am rename")
			s.sync("conflict plan")
			s.want("plan", none, paid)
			s.save(conflicts+"plan", none)
			s.sync()
			s.both("plan", none)
		})
	}
}

func TestARestoreOfAPartlyStagedFileIsAConflict(t *testing.T) {
	for name, c := range map[string]struct{ commands, edit string }{
		"staged":           {"restore .", ""},
		"committed":        {"commit -m mine;restore .", ""},
		"and added again":  {"restore .;add -A;commit -m mine", ""},
		"and edited since": {"restore .", "# The plan\n\nroom\nband\n\ncake\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRepo(t)
			s.put("plan", paid)
			s.sync()
			s.write("plan", retitle(paid))
			s.sync()
			s.stage("plan", retitle(plan))
			if s.run(c.commands); c.edit != "" {
				s.write("plan", c.edit)
			}
			s.sync("conflict plan")
			s.want("plan", s.file("plan"), retitle(paid))
		})
	}
}

// stage gives the index a text that the file has never had, as git add -p does.
func (s *site) stage(name, content string) {
	s.write(".git/hunks", content)
	blob, err := s.tryGit("hash-object", "-w", ".git/hunks")
	s.must(err)
	s.run("update-index --cacheinfo 100644," + strings.TrimSpace(string(blob)) + "," + name)
	time.Sleep(2 * worktree.Tick) // the file system's clock must move on
}

func TestARemovalThatIsSavedAndThenCommittedIsSent(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid+"later\n")
	s.sync()
	s.save("plan", paid)
	time.Sleep(2 * worktree.Tick)
	s.commit()
	s.sync()
	s.both("plan", paid)
}

func TestACheckoutThatTakesNoLockSettlesNoConflict(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	s.write("plan", plan+"mine\n")
	s.sync("conflict plan")
	s.must(os.Rename(s.path(conflicts+"plan"), s.path("plan")))
	time.Sleep(2 * worktree.Tick)
	s.run("checkout-index -af")
	s.sync("conflict plan")
	s.want("plan", plan, paid)
	s.save(conflicts+"plan", none) // on purpose, this time
	s.sync()
	s.both("plan", plan)
}

func TestARestoreOfAnIntentToAddIsAConflict(t *testing.T) {
	for _, edit := range []string{"", "mine\n"} {
		t.Run(edit, func(t *testing.T) {
			s := newRepo(t)
			s.put("new", "task\n")
			s.put("edited", "first\nsecond\n")
			s.sync()
			s.run("add -N .;restore new")
			s.write("new", edit)
			s.save("edited", "first\nthird\n")
			s.sync("conflict new")
			s.want("new", edit, "task\n")
			s.both("edited", "first\nthird\n")
		})
	}
}

func TestARestoreOfAPartlyCommittedFileIsAConflictOncePacked(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	s.sync()
	s.write("plan", retitle(paid))
	s.sync()
	s.stage("plan", retitle(plan))
	s.run("commit -m mine;restore .;gc")
	s.write("plan", strings.Replace(retitle(plan), "hall", "room", 1))
	s.sync("conflict plan")
	s.want("plan", s.file("plan"), retitle(paid))
}

func TestGitsCommandsBetweenTwoPassesEraseNothing(t *testing.T) {
	stageOwnHunk := func(s *site) {
		s.write("plan", retitle(paid))
		s.sync()
		s.stage("plan", retitle(plan))
	}
	keepTheShard := func(s *site, shard string) {
		s.put("plan", shard)
		s.write("plan", plan+"mine\n")
		s.sync("conflict plan")
		s.must(os.Rename(s.path(conflicts+"plan"), s.path("plan")))
	}
	intendToAdd := func(s *site) { // an agent's new shard, whose text git has never had
		s.put("new", "# New\npay\n")
		s.sync()
		s.run("add -N new")
	}
	edit := func(s *site) { s.write("plan", strings.Replace(s.file("plan"), "hall", "room", 1)) }
	for name, history := range map[string]func(*site){
		"a restore and a rename":       func(s *site) { s.run("restore plan;mv plan moved;commit -am rename") },
		"a staged hunk is added again": func(s *site) { stageOwnHunk(s); s.run("restore plan"); edit(s); s.run("add plan") },
		"a staged hunk is unstaged":    func(s *site) { stageOwnHunk(s); s.run("restore plan;restore --staged plan") },
		"checkout-index and an edit":   func(s *site) { s.run("checkout-index -af"); edit(s) },
		"the same after a conflict":    func(s *site) { keepTheShard(s, paid+"later\n"); s.run("checkout-index -af"); edit(s) },
		"a deletion was kept":          func(s *site) { keepTheShard(s, none); s.run("checkout-index -af") },
		"an intent to add is unstaged": func(s *site) { intendToAdd(s); s.run("restore --staged --worktree new") },
		"a part of it is staged":       func(s *site) { intendToAdd(s); s.stage("new", "# New\n"); s.run("restore new") },
		"that part is committed":       func(s *site) { intendToAdd(s); s.stage("new", "# New\n"); s.run("commit -m part;restore new") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newRepo(t)
			s.put("plan", paid)
			s.sync()
			history(s)
			before := [2]string{s.shard("plan"), s.shard("new")}
			_, err := s.try(t.Context(), s.alice)
			s.must(err)
			after := [2]string{s.shard("plan"), s.shard("new")}
			knownbug.Open(t, "sync-takes-git-for-an-edit", after == before, "the shards had %q, and have %q", before, after)
		})
	}
}
