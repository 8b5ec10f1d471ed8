# one-json-line-merges-by-member

Status: fixed.

**Found by** the independent test of clients, by a model, on `1768d0bc`.

**How it showed.** A declared list of JSON Lines was down to one line. Ann replaced its task T1 by T2, and Bob marked T1 done. Both got 200, and the shard said that T2 was done. Two claims of one task passed likewise.

**Cause.** One line of JSON Lines is also a valid object, whose members are a list's entries. The merge and its audit both went by the bytes.

**Fix.** If the shard's name or the PUT's type says JSON Lines, a text that reads as one object is judged as a whole: any change of it makes the read stale.

**What lost.** To parse such a text as lines would also merge an append to it. But it changes the keys that sessions store and release 9 reads. To refuse every object on one line would stop the merges of all compact JSON.

**What is left.** With neither that name nor that type, the same bytes are an object whose members must merge. The manual says so. A commit that only reads the shard goes by its name alone.

**Test.** `TestTheOnlyLineOfJSONLinesIsOneEntry`.

**Cost.** While such a list has one line, its writers conflict.
