package mirror_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"readgate/internal/cli/mirror"
	"readgate/internal/cli/worktree"
)

// Each edit is saved by a rename and committed, with no pass between the two.
func TestEverydayEditsAreSentAfterACommit(t *testing.T) {
	for name, c := range map[string]struct{ first, agents, mine string }{
		"a task where one has gone": {"Book the hall\nPrint the menu\n", "Book the hall\n", "Book the hall\nOrder the red flowers\n"},
		"a note on a ticked task":   {"[ ] Book the hall\n", "[x] Book the hall\n", "[x] Book the hall (paid)\n"},
		"a claimed task, finished":  {"[ ] Book the hall\n", "[ann] Book the hall\n", "[x] Book the hall\n"},
		"a script without CRs":      {"echo 1\n", "echo 1\r\necho 2\r\n", "echo 1\necho 2\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRepo(t)
			s.save(".gitattributes", "* text=auto\n")
			s.save("tasks", c.first)
			s.commit()
			s.sync()
			s.put("tasks", c.agents)
			s.sync()
			s.save("tasks", c.mine)
			s.commit()
			s.sync()
			s.both("tasks", c.mine)
		})
	}
}

func TestASecondRewordingIsSent(t *testing.T) {
	s := newRepo(t)
	for _, place := range []string{"hall", "room", "barn"} {
		s.save("tasks", "# Tasks\nBook the "+place+"\n")
		s.commit()
		s.sync()
	}
	s.both("tasks", "# Tasks\nBook the barn\n")
}

func TestOneLikeLineClearsNoOther(t *testing.T) {
	s := newRepo(t)
	s.put("plan", plan+"## Notes\nThe hall is closed\n")
	s.sync()
	s.run("restore plan")
	s.save("plan", plan+"## Notes from the call\n")
	s.sync("conflict plan")
}

func TestMovesAndRemovalsAreSent(t *testing.T) {
	s := newRepo(t)
	s.save("old", "1\n")
	s.save("changed", "2\n")
	s.commit()
	s.put("report", "3\n")
	s.sync()
	s.must(os.Rename(s.path("report"), s.path("done")))
	s.commit()
	s.sync()
	s.both("report", none)

	s.put("changed", "4\n")
	s.sync()
	s.run("rm -f changed")
	s.sync()
	s.both("changed", none)

	time.Sleep(2 * worktree.Tick) // the file system's clock must move on
	s.run("status")
	time.Sleep(2 * worktree.Tick)
	s.save("old", none)
	s.sync()
	s.both("old", none)
}

func TestAPullOfATaskThatHasBeenTakenIsNoConflict(t *testing.T) {
	ann := newRepo(t)
	bob := ann.clone()
	bob.sync()
	ann.write("board", withTask)
	ann.commit()
	ann.sync()
	ann.put("board", board)
	bob.sync()
	bob.run("pull")
	bob.sync()
	bob.both("board", board)
}

func TestAnEditRightAfterARestoreIsAConflict(t *testing.T) {
	s := newRepo(t)
	s.put("plan", paid)
	m := s.follow()
	s.run("restore --source HEAD plan")
	s.save("plan", strings.Replace(plan, "hall", "room", 1))
	await(func() bool { return m.Count(mirror.Conflict) == 1 || s.shard("plan") != paid })
	if got := s.shard("plan"); got != paid {
		t.Errorf("the shard has %q", got)
	}
}
