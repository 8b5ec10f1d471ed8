package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestScriptedPlantsFitTheirTests(t *testing.T) {
	for name, tests := range scripted {
		pkg, pattern, _ := strings.Cut(tests, " ")
		test, _, _ := strings.Cut(pattern, "$")
		paths, err := filepath.Glob(filepath.Join("..", "..", pkg, "*_test.go"))
		if err != nil || plants[name] == 0 || !slices.ContainsFunc(paths, func(path string) bool {
			text, err := os.ReadFile(path)
			return err == nil && strings.Contains(string(text), "func "+test+"(")
		}) {
			t.Errorf("there is no plant %s, or no test %s", name, tests)
		}
	}
}
