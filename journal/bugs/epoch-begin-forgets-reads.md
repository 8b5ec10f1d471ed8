# epoch-begin-forgets-reads

Status: fixed.

**Found by** the review of the code, by a model.

**How it showed.** `epoch begin planners` was refused while the holder had a token, and passed once that was revoked. With its next token an agent's stale plan was accepted, and a payment's key ran twice.

**Cause.** The table knew only the holders that have a token now, and took any other for new.

**Fix.** The table has a register of the holders that have had a token in the common epoch. Each other epoch already lists its own. `epoch begin` takes only a holder that the register rules out, unless it is given `--agents-have-stopped`.
The sibling was `epoch list`, from which an operator learns whose agents to stop before a retirement. It left out a holder that was between tokens.

[The design of epochs](../epochs.md#who-is-in-which) had two reasons against a register. Both are met by letting it say that it does not know.
- Holders from before the upgrade are unknown, and a node of version 7 drops the field when it writes the table. So the register begins at version 8, and is whole only if the table or the common epoch began then.
- It grows without bound. So past 256 KiB, or when tokens need its room, it is dropped, and starts again as not whole. Charging it to the table's 4 MiB would have let old names keep a token from being issued.

**Cost.** A new field in the table, from version 8. A cluster that had tokens at version 7 needs the flag for every `epoch begin`, until its common epoch is retired.

**Tests.** `TestNoEpochIsBegunForAHolderThatIsBetweenTokens` in `internal/cli/transfer`. `TestATableOfVersion7MayHaveForgottenAnyHolder` and `TestARegisterThatIsFullForgetsOnTheSafeSide` in `internal/server/access`.
