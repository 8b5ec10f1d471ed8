# log-pipe-kills-nodes

Status: fixed.

**Found by** the independent test of reports and commands, by a model.

**How it showed.** Three nodes logged into pipes whose readers had ended. One was killed. The other two logged that, and died of SIGPIPE at once.

**Cause.** Go ends a process whose write to descriptor 1 or 2 gets EPIPE, unless the program has said what to do with the signal. The log's queue meant to ignore a failed write, and never saw one.

**Fix.** `node` and `up` ignore SIGPIPE, so the write fails and the line is dropped.

**Siblings.** `up` would have died at its next line of output, and left its nodes running with nobody to stop them. The short commands keep the default, so `readgate ls | head` still ends quietly.

**Cost.** A node whose log has no reader goes on without a log.

**Test.** `TestNodeAndUpOutliveTheReaderOfTheirOutput` in `cmd/readgate`. The report's script passes.
