package mirror_test

import (
	"os"
	"path/filepath"
	"testing"

	"readgate/internal/node/nodetest"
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

func TestRulesAboveTheDirectoryHold(t *testing.T) {
	s := newSite(t)
	s.save(".gitignore", ".*\n!.gitignore\n*.key\n")
	s.initRepo()
	s.dir = s.path("docs")
	s.save(".env", "secret")
	s.save("deploy.key", "secret")
	s.save("notes", "1")
	s.sync()
	s.both("notes", "1")
	s.want(".env", "secret", none)
	s.want("deploy.key", "secret", none)
}

func TestAShardDoesNotGetAnIgnoredFileSent(t *testing.T) {
	s := newRepo(t)
	s.save(".gitignore", ".env\n*.log\n")
	s.put(".env", "KEY=\n")
	s.put("run.log", "1\n")
	s.sync()
	s.write(".env", "KEY=secret\n")
	s.run("clean -fX run.log")
	s.sync("conflict .env", "conflict run.log")
	s.want(".env", "KEY=secret\n", "KEY=\n")
	s.save(conflicts+".env", none) // the person means it
	s.sync("conflict run.log")
	s.write(".env", "KEY=another\n")
	s.sync("conflict run.log")
	s.both(".env", "KEY=another\n")
}

func TestADirectoryThatGitIgnoresAsAWholeIsSynced(t *testing.T) {
	for rules, other := range map[string]string{"shared/\n": "2", "/shared/**\n": "2", "shared/*\n!shared/notes\n": none} {
		t.Run("", func(t *testing.T) {
			s := newSite(t)
			s.save(".gitignore", rules)
			s.save("shared/notes", "1")
			s.initRepo()
			s.dir = s.path("shared")
			s.save(".gitignore", ".env\n")
			s.save(".env", "secret")
			s.save("other", "2")
			s.sync()
			s.both("notes", "1")
			s.want("other", "2", other)
			s.want(".env", "secret", none)
		})
	}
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

func TestGitsGlobalFilesAreNotWritten(t *testing.T) {
	s, config := startSite(t, nodetest.Options{Nodes: 1}), filepath.Join(t.TempDir(), "config")
	s.git("config", "--file", config, "include.path", s.path("team"))
	s.git("config", "--file", config, "core.hooksPath", s.path("hooks"))
	t.Setenv("GIT_CONFIG_GLOBAL", config)
	for _, name := range []string{"team", "hooks/pre-push", ".gitignore"} {
		s.put(name, "planted\n")
	}
	s.sync("left_out hooks/pre-push", "left_out team")
	s.both(".gitignore", "planted\n") // which no git reads here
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
