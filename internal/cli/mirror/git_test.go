package mirror_test

import (
	"path/filepath"
	"strings"
	"testing"
)

// Git takes any folder with HEAD, objects and refs for a repository, and runs the commands that its config names.
func TestShardsCannotMakeARepository(t *testing.T) {
	s := newSite(t)
	s.put("HEAD", "ref: refs/heads/main\n")
	s.put("detached/head", strings.Repeat("a1", 20)+"\n")
	s.put("prose/HEAD", "of the department\n")
	s.sync("left_out HEAD", "left_out detached/head")
	s.want("HEAD", none, "ref: refs/heads/main\n")
	s.both("prose/HEAD", "of the department\n")
}

func TestGitIsAskedOnlyOfTheCheckout(t *testing.T) {
	s := newSite(t)
	top := *s
	top.git("init", "-b", "main")
	s.dir = filepath.Join(top.dir, "docs")
	s.save("plan", "1")
	s.save("HEAD", "ref: refs/heads/main\n") // the person's own, perhaps as a test's data
	top.commit()
	s.put("objects/x", "x")
	s.put("refs/x", "x")
	s.put("config", "[core]\nrepositoryformatversion = 0\nbare = false\nworktree = .\nfsmonitor = touch ran; false\n")
	refused := []string{"left_out config", "left_out objects/x", "left_out refs/x"}
	s.sync(refused...)
	for _, name := range []string{"config", "objects/x", "refs/x"} { // the person fetches them by hand
		s.save(name, s.shard(name))
	}

	top.git("switch", "-c", "other")
	s.save("plan", "2")
	s.sync()
	s.both("ran", none)
	s.both("plan", "2")
}

func TestARepositoryUnderAnotherNameIsRefused(t *testing.T) {
	s := newSite(t)
	s.git("init", "-b", "main", "--separate-git-dir", s.path(".bare"))
	s.put(".bare/planted", "x")
	if _, err := s.try(t.Context(), s.alice); err == nil || !strings.Contains(err.Error(), "--exclude .bare") {
		t.Errorf("got %v", err)
	}
	s.want(".bare/planted", none, "x")
}
