# up-kills-draining-nodes

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** `up --drain 20s` killed its nodes after 8 s.

**Cause.** The time between SIGTERM and SIGKILL was a constant.

**Fix.** It is the drain, plus the timeout of a request, plus 5 s.

**Cost.** With the defaults, a node that hangs is killed after 9.8 s, not 8.

**Tests.** `TestUpLetsItsNodesDrain` in `cmd/readgate`.
