package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

// scripted names the ordinary tests that fail under some plants. Unlike a seed, such a test stays the same run when the product changes.
var scripted = map[string]string{}

var failedTest = regexp.MustCompile(`--- FAIL: (\S+)`)

// huntByTests runs a package's tests that match a pattern, with a plant as the only edit.
func (c *campaign) huntByTests(ctx context.Context, name, tests string) error {
	dir, err := os.MkdirTemp("", "readgate-sim")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	sources := newSources(ctx)
	if err := sources.activate([]string{name}); err != nil {
		return err
	}
	overlay, err := sources.writeOverlay(dir)
	if err != nil {
		return err
	}
	pkg, pattern, _ := strings.Cut(tests, " ")
	out, err := exec.CommandContext(ctx, "go", "test", "-vet=off", "-failfast", "-overlay", overlay, "-run", pattern, "readgate/internal/"+pkg).CombinedOutput()
	if failed := failedTest.FindAllSubmatch(out, -1); failed != nil {
		fmt.Fprintf(c.out, "%-40s %s %s\n", name, pkg, failed[len(failed)-1][1])
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: no test has a verdict: %w\n%.2000s", name, err, out)
	}
	return fmt.Errorf("%q did not find %s", tests, name)
}
