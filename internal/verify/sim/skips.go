package main

import (
	_ "embed"
	"errors"
	"path/filepath"
)

// auditSkips, among the names of a build's markers, has it hold every roll call that marks have spared; see README.md.
const auditSkips = "audit of skips"

// auditedPlants are looked for with that audit.
var auditedPlants = []string{"mark-has-no-flags", "late-mark-passes", "marks-stand-for-notices", "marks-stand-for-take-backs"}

//go:embed testdata/audit.go.txt
var auditFile string

func (s *sources) auditSkips() error {
	err := s.apply(edit{gatewayPackage, "if w.found.Slow && !w.hasOutcome() {", "w.auditSkip(ctx, q); if w.found.Slow && !w.hasOutcome() {"})
	paths, loadErr := s.load(gatewayPackage)
	if loadErr == nil {
		path := filepath.Join(filepath.Dir(paths[0]), "audit_simulated.go")
		s.text[path], s.edited[path] = auditFile, true
	}
	return errors.Join(err, loadErr)
}
