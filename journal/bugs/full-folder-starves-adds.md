# full-folder-starves-adds

Status: fixed. No release had it.

**Found by** the independent test of the fixes to grounds, takes and quotas, by a model.

**How it showed.** In a folder at its quota, 300 agents counted a number down, which changed no length. In 8 s, 31 adds were accepted and 745 got 429 or 503.

**Cause.** Since [riders-outgrow-quota](riders-outgrow-quota.md) a rider is charged the most that it can add, and for an add that is at least 2 bytes. So in a full folder each add left its convoy, and they raced. So did edits with a line break.

**Fix.** A rider that does not fit on that estimate is charged what it plainly adds, which is nothing for an add. Its convoy sends it back if it adds more, and it is then composed by itself and charged exactly.

**Also checked.** The estimate does not undercount a large append to a small Latin-1 shard. Only the shard's own text is converted there, and the appended bytes are stored as they are.

**Cost.** An add that does lengthen a shard in a full folder makes its convoy load the shard again.

**Test.** `TestAddsThatLengthenNothingRideInAFullFolder`.
