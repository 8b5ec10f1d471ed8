# full-disk-test-races-exit

Status: fixed.

**Found by** a run of CI.

**How it showed.** `TestAFullDisk` failed once with "node 0 exited before the node gives up". The node had done just what the test waits for.

**Cause.** The fault tests' `await` first asks whether its condition holds, and then whether any node has exited. This node exited between the two.

**Fix.** `await` asks once more before it fails. It passes nothing that it would have failed had it looked a moment later. The product is unchanged.

**Test.** `TestAFullDisk` in `internal/verify/faulttest`. The window is microseconds wide, and no test forces it.
