# seed-100813

Status: fixed.

**Found by** a fresh seed of the simulation.

**How it showed.** A commit waited through a restart of all nodes, and got the `unread_target` that says its reads could not be proved. The checker called that groundless.

**Cause.** The checker was wrong. A node cannot rebuild a session's reads from before their last change, and [a refusal](refusal-is-no-read.md) is now such a change, as `out_of_bounds` always was. `mayBePartial` did not know that.

**Fix.** It counts an `unread_target`, a 412 and an edit's 422 among a session's changes. That excuses no accept.

**Test.** The seed, and the checker's `TestARefusalJustifiesNoOtherRejection`.
