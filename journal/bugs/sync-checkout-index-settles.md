# sync-checkout-index-settles

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** A person moved a conflict's copy over the file, and ran `git checkout-index -af` before the next pass. Sync sent the old text.

**Cause.** That command takes no lock, so the file passed for the person's own settlement, which is not doubted.

**Fix.** A new file that has the index's very text settles nothing, and is a conflict, unless an editor was seen to save it. Deleting the copy again sends it.

**Cost.** One question to git for a file that was replaced, unless a running sync saw an editor do that.

**What remains.** An edit after that command, and a conflict that was settled for a deletion, are open, as [sync-takes-git-for-an-edit](sync-takes-git-for-an-edit.md).

**Test.** `TestACheckoutThatTakesNoLockSettlesNoConflict`, in `internal/cli/mirror`.
