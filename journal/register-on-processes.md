# The register on real processes

An independent test of [the register](register.md), by a model that wrote none of it.

**The question for a machine of 32 cores.** With up to 30 nodes on cores that are not full, does this build accept a retry that release 9 rejects, or reject an honest agent? On a shared machine the nodes' lateness hides both.
