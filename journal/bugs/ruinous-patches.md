# ruinous-patches

Status: fixed.

**Found by** a tester, a model, which read the code for patches and `--valid`, and sent the worst cases to a running cluster. Fuzzing had missed all of them, since each needs 20 KB or more of one shape.

| request | before | cause |
|---|---|---|
| A JSON Patch copies a value of 9,999 levels into itself, and then goes into the copy. | The node panicked. | The code asserted that the document's text can be decoded. It was valid at the start, but the decoder stops at 10,000 levels. With only the first copy, the shard was stored, and no longer passed for JSON. |
| A merge patch of 200,000 members goes into an object that follows 3 MB of spaces. | No answer in 8 s, and the core stayed busy after the client had gone. | Each member looked through those spaces for its indentation. A merge never looks at the deadline. |
| A merge patch adds 4 MB beneath 62 new levels. | 503 after 7 s | Each level laid the value out again. |
| 1,000 operations on an object of 240,000 members, or on a number of 4 MB. | 503 after 3.8 s, which asks for a retry | Each operation went through it all again. |
| YAML of 254 KB has a `%TAG` with a prefix of 128 KB, and uses it 18,000 times. | 2.3 GB resident, and 503 after 10 s | The library copies the prefix into each tag. |

**Fix.** The limits on members and on added bytes bounded a patch's memory, but not its time. A patch now also has one budget for all the text that it goes through, and gets 413 past it.
It counts bytes and not time, so that a request gets the same answer on every node. New objects are laid out once. A result that is too deep gets 413. A `%TAG` prefix may have 256 characters.

**An option that lost.** Looking at the deadline in every loop would free the core, but the answer would still be a 503 after 4 s, which clients repeat.

**What held.** Bodies in gzip and zstd that are cut short at any byte, expand to 256 MiB, or have 250,000 frames; YAML with aliases, 256 KiB of any one bracket or indicator, or 16,000 directives (0.6 s); JSON of 4 million levels.

**Tests.** `TestARuinousPatchIsRefused` in `internal/gateway/patch`, and `TestYAML` in `internal/gateway/syntax`.
