# late-command-undoes-later-one

Status: fixed.

**Found by** a test of operators' commands on real processes, by a model.

**How it showed.** A command was slow, and another operator changed its subject meanwhile. In 10 of 14 pairs the slow one then undid the later one.

**Cause and fix.** It is the kind of which [lagging-node-purge-erases](lagging-node-purge-erases.md), [hung-import-undoes-later-import](hung-import-undoes-later-import.md) and [hung-set-undoes-later-set](hung-set-undoes-later-set.md) are cases. [The entry](../overtaken-commands.md) has the fix, its cost and what is left. With it none of the 14 was undone.

**Tests.** They are in `internal/server/httpapi/lateoperator_test.go`.
