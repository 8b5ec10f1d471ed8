# vouch-or-founder-beside-another-host

Status: open.

**Found by** the author of [the fixes for hosts](../hosts.md), a model, by reasoning. None of the three has been run, and no fix has been tried.

**How it would show.** Two clusters could both accept commits:
- after a vouch for a new host, while the old one still runs and a second voter is away;
- if a copy of node 0's directory from before any other node joined meets only new, empty nodes;
- with `--trust-disks`, if a directory and its copy both run.

**Cause.** In the first and the last, an operator's word takes the place of the proof that fences off the other process. In the second, the nodes see exactly what they see when a cluster is founded.

**Test.** None yet.
