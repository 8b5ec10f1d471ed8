# riders-outgrow-quota

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** Under a quota of 200 KiB, a blind append of 4 bytes to a Latin-1 shard of 190,000 left 378,104. Blind adds went on lengthening a large JSON shard past the limit.

**Cause.** A rider is charged before its convoy composes it. The estimate left out the conversion to UTF-8, and an add's digits.

**Fix.** The estimate is an upper bound. A rider that the quota would refuse on it is composed by itself, and charged exactly.

**Cost.** Adds in a full folder no longer rode, which caused [full-folder-starves-adds](full-folder-starves-adds.md).

**Test.** `TestARiderIsHeldToWhatItAddsToAFolder`.
