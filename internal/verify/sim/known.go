package main

// openBugs marks the seeds that show an open bug, by its name in journal/bugs. Each still runs, and only this failure of it is expected.
// A change to the code can give a seed another history, so a marked seed may pass.
var openBugs = map[uint64]struct{ name, failure string }{
	500: {"lost-list-blocks-replay", "FAILED: waited in vain for an answer"},
}

// openBug returns the name of the open bug for which a result's failure is expected, or "".
func (r result) openBug() string {
	if bug := openBugs[r.seed]; r.failure == bug.failure {
		return bug.name
	}
	return ""
}
