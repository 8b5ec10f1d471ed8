# full-disk-test-races-exit

Status: fixed.

**Found by** a run of CI.

**How it showed.** `TestAFullDisk` failed once with "node 0 exited before the node gives up". The node had done just what the test waits for.

**Cause.** The fault tests' `await` first asks whether its condition holds, and then whether any node has exited. This node exited between the two.

**Fix.** The test says beforehand that this node's exit is expected. The product is unchanged.

**Failed attempt.** At first `await` asked once more before it failed. A reviewer, a model, showed that this could forgive any node's exit in any wait.

**Test.** `TestAFullDisk` in `internal/verify/faulttest`. The window is microseconds wide, and no test forces it.
