// Package knownbug marks the test of an open bug as expected to fail.
//
// Such a test sets the scene as any other, and fails as usual if it cannot. It then hands over the one
// check that the bug breaks. The bug's name is that of its file in journal/bugs.
package knownbug

import "testing"

// Open marks a bug that shows in every run, so its test needs a fixed schedule. holds says whether the product did
// what it promises, and the rest says what it did. The test fails once the promise holds, so that the mark goes with the bug.
func Open(t testing.TB, name string, holds bool, format string, args ...any) {
	t.Helper()
	if holds {
		t.Errorf("the known bug %s has gone: make this check an assertion, and take the bug out of the known issues", name)
		return
	}
	t.Logf("expected failure, for the known bug "+name+": "+format, args...)
}
