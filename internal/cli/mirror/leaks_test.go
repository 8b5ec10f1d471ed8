package mirror_test

import (
	"os"
	"testing"
)

func TestWhatGitIgnoresIsNotSent(t *testing.T) {
	s := newRepo(t)
	s.run("branch old")
	s.save(".gitignore", ".env\nbuild/\n*.log\n")
	s.save("kept.log", "tracked")
	s.run("add -f kept.log .gitignore;commit -m ignore")
	secrets := []string{".env", "sub/.env", "build/out", ":odd.log"}
	for _, name := range secrets {
		s.save(name, "secret")
	}
	s.put(".env", "bait")
	s.put(".env", none)
	s.put("agents.log", "theirs")
	s.sync()
	s.both("kept.log", "tracked")
	s.both("agents.log", "theirs")

	s.run("switch old")
	for range 2 {
		s.sync("conflict .gitignore", "conflict kept.log")
	}
	s.run("switch main")
	s.sync()
	for _, name := range secrets {
		s.want(name, "secret", none)
	}
	s.write(".gitignore", ".env\n*.log\n")
	s.sync()
	s.both("build/out", "secret")
}

func TestADirectoryThatGitIgnoresAsAWholeIsSynced(t *testing.T) {
	s := newSite(t)
	s.save(".gitignore", "shared/\n")
	s.initRepo()
	s.dir = s.path("shared")
	s.save(".gitignore", ".env\n")
	s.save(".env", "secret")
	s.save("notes", "1")
	s.sync()
	s.both("notes", "1")
	s.want(".env", "secret", none)
}

func TestNothingIsWrittenThatGitHeeds(t *testing.T) {
	s := newRepo(t)
	s.run("config core.hooksPath .husky/_;config include.path ../team.config;config filter.tidy.clean ./tools/tidy;init --bare backup.git")
	s.save("tools/check", "true\n")
	s.save(".gitignore", "backup.git\n.husky\n")
	s.must(os.MkdirAll(s.path(".husky/_"), 0o777))
	s.must(os.Symlink("../../tools/check", s.path(".husky/_/pre-push")))
	s.sync()
	var troubles []string
	for _, name := range []string{".gitattributes", ".gitignore", ".husky/_/post-merge", ".husky/pre-commit", "backup.git/hooks/update", "sub/.GITIGNORE", "team.config", "tools/check", "tools/tidy"} {
		before := s.file(name)
		s.put(name, "planted\n")
		defer s.want(name, before, "planted\n")
		troubles = append(troubles, "left_out "+name)
	}
	s.put("tools/readme", "harmless")
	s.sync(troubles...)
	s.both("tools/readme", "harmless")
}

func TestOnlyFilesAreScratch(t *testing.T) {
	s := newSite(t)
	s.save("tickets/4913/notes", "1")
	s.save("drafts~/notes", "2")
	s.save("4913", "")
	s.put("orders/4913", "3")
	s.sync()
	s.both("tickets/4913/notes", "1")
	s.both("drafts~/notes", "2")
	s.both("orders/4913", "3")
	s.want("4913", "", none)
}
