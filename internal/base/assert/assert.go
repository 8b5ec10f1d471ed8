// Package assert stops a node whose own logic has broken an invariant. The checks are always on.
//
// A node that stops costs the cluster a moment, and one that goes on may give a wrong answer.
// But nothing from outside may stop a node. So what an agent sends, or a peer's delayed or
// repeated message, is never asserted: it is refused or ignored.
package assert

// That panics unless an invariant holds. It is inlined, and costs one branch.
func That(holds bool, invariant string) {
	if !holds {
		panic("broken invariant: " + invariant)
	}
}
