# slow-globs-and-patterns

Status: fixed.

**Found by** a tester, a model, which sent the slowest patterns that the limits allow to a running cluster. The machine was busy, so the times are long.

| how it showed | cause | fix |
|---|---|---|
| A glob of 1,000 stars over 12,000 names got 503 after 8 s. Over long names it got no answer in 10 s, and kept its core after the client had gone. | Contents were matched in paced turns, within the search's limit on work. Names were matched outside both. | Names take the same turns, and count toward the same limit. |
| A glob with misplaced brackets, such as `[\][]`, did the same with 200 bytes. | Classes are copied into a regular expression, which reads them differently, so `{1000}` got through. | A glob has the same limit on its size as a regex. |
| Each commit of a session with 1,000 regular expressions took 3 s. With a few more it could never have committed. | A commit compiled all its searches, though it mostly needs only their folders. | They are compiled when first used. The commit takes under 0.2 s. |
| 128 wide ranges with `ignore_case` took 1 s to compile. | Go folds the case of each character in a range. | A query may have 16 ranges beyond ASCII. |

**Tests.** `TestAGlobEndsWithItsRequestOrItsTime` in `internal/replica`, and `TestBadQueriesSayWhatToMend` in `internal/base/grep`.
