# A node that executes itself again loses its name, or runs the loader

Status: fixed.

**Found by** a model's review of `fa49ec12`, which has a node [start again for its timers' slack](../cores.md).

**How it showed.** Started through a link to `readgate-1.2.3`, the process had that name, so tools that look for `readgate` missed it. Started as `ld.so ./readgate node`, it exited with 127.

**Cause.** It executed `os.Executable()`, which is the link's target in one case and the loader in the other.

**Fix.** It executes the path by which it was started, and only if that is the running program. Otherwise it goes on without slack.

**Test.** `TestAProgramKeepsItsNameWhenItStartsAgain`. The loader was tried only outside the tests.
