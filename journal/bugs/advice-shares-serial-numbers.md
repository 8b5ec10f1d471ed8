# advice-shares-serial-numbers

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** Agents incremented `{"next_invoice": 5001}`, and `numbers:1%` was advised. 77 of 181 accepts then took a number that another had.

**Cause.** Any change of integers fitted that kind.

**Fix.** One sampled PUT in which a number rises rules the kind out for its shard. A PUT that moves numbers only by one does not count for it. The same goes for the winners' change when the losers only read.

**Tried, or not built.** Names such as `next` or `id` would be a guess in one language. Nothing in the requests tells a counter from a serial number, so a counter is now advised only `add`.

**Test.** `TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised` in `internal/server/waste`.
