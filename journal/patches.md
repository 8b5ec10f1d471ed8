# Patches, copies and valid formats

## The problem
Agents written for other stores send PATCH and compressed bodies, and got 405 and 415. File tools have a move and an insert. And an edit that left a budget as `{"a":-5,` was accepted.

## Which library applies a patch
We meant to call one. Layout matters more here than in most stores: another agent edits the same text by quoting it, a rejection shows a diff of lines, and the log stores a delta.
A patch that prints the document afresh spoils all three. Each candidate ran the 108 enabled cases of json-patch/json-patch-tests, and one `replace` in an indented document. Times are from a busy machine.

| | cases failed | layout | merge patch | 14 KB | 3.9 MB |
|---|---|---|---|---|---|
| evanphx/json-patch 5.9.11 | 5 | keeps keys and numbers, and drops white space | drops nulls from objects inside arrays, and reorders new keys | 0.85 ms | 257 ms, 34 MB |
| tailscale/hujson | 6 | kept, but a new member is stuck on the last line | none | 0.96 ms | 214 ms, 99 MB |
| **our own, on `jsontext`** | 0 | kept | yes | 0.15 ms | 27 ms, 11 MB |

The first panics on a `test` of `[null]`, which would end a node. The second takes 9007199254740993 for 9007199254740992, and appends when an index is past the end.
Guarding either would have taken about as much code as the six operations, so neither was built into the product. `jsontext` still does all parsing, pointers, quoting and indenting.

The document is a tree of slices of its text, and only containers on a patch's paths are opened. That costs one pass for each level, besides the one that validates the text. The floor is one pass, at about 0.7 GB/s.
We considered splicing the text once for each operation, with no tree. But clients often send a whole document as a merge patch, which would take a pass for each member.
After 42 patches of each of two documents from Python, the text was byte for byte what `json.dumps(indent=2)` gives for the expected value.

Rule 12 takes any step of digits for an index. Only the document can tell it from a key, and staleness is judged before the document is loaded. The cost is a needless rejection of parallel patches to keys such as `2027`.

## A copy is a Put with a source
| option | why not |
|---|---|
| The front end reads the source, and sends a PUT. | A recorded read would replace a stale one, and an unrecorded one races with the commit. A retry would also have other content, and get `key_reused`. |
| A kind of commit for a move, like a take. | S3's copy would need the rule a second time. |
| **A write that names its source.** | Chosen. The source is a subject of the commit, so the leader checks it. A take now uses the same code. |

An unfetched source gets `unread_target` even if it is absent. Otherwise the answer would show its absence with no read.

## Valid formats
The check is on composed content, in the commit and in a convoy, so no kind of write can miss it. The format goes by the name and never by the type, which any PUT can change: curl sends a form's.

| to check 1 MiB, on a busy machine | time | allocated |
|---|---|---|
| JSON, `jsontext` | 2.6 ms | 0 |
| usual YAML, go-yaml 3 or 4 | 190 ms | 31 MB |
| `[0,0,...]` as YAML, go-yaml 3 | 0.5 s | 124 MB |
| the same, go-yaml 4 | 2.7 s | 986 MB |

We had guessed 80 ms and a limit of 1 MiB. The last row made it 256 KiB for a shard. We kept version 4, the current line, which the module already depended on.
YAML is parsed to nodes, so aliases are not expanded. A check of over about 3 ms does not ride in a convoy, where all others would wait for it.

## Compressed bodies
The body is read whole, its digests are checked, and it is then decoded up to the limit. 1 GiB of zeros in zstd gets its 413 in 8 ms.
Decoding never waits for memory, and gets 429 instead, because a waiting zstd decoder would hold a window of up to 8 MiB that nobody is charged for.

`/mcp` takes no compression. Its keys and cancellations are in the body, and a node that has no room for a post still has to find them there.

## A busy node and the Python SDK
A refused `initialize` or `tools/list` was a JSON-RPC error, which the SDK raises in the agent's program. Their answers are constants, so a busy node now gives them.
A refused upload was given up after 4 s, before its ID had come. It is now read to its end, under the limits of any request.
A cancellation that cannot be logged keeps its 503. A 202 promises that the read has stopped helping on every node.

## Reading several shards
`read_many` puts its reads in one round. From the Python SDK, nine shards of 14 KB took 9 ms against 70 one by one, and 64 took 18 against 575.
A read that is sent back for a better guess is placed later than those after it in the list. An answer's age was taken from its first read, so it now goes by the oldest.

## Checking it
A history records an insert or a patch as the edit that comes to the same text. So the checker holds the layout too, and shares no code with the product.
The simulation found each of six planted bugs within 16 seeds: a copy and a move of an unread source, the node's read of a source taken for a fetch, a line number and an index applied to a newer text, and an unchecked format.
On real processes, 16 agents made 5,057 patches, inserts and moves while the leader was killed six times. Every document ended with each accepted change once, in order.

## What plain requests pay
`closed` ran three times before and after these changes, alternately, on a quiet machine. An attempt cost 746, 609 and 619 µs before, and 640, 626 and 636 after. The first run was disturbed.
Through MCP it cost 888, 826 and 844 before, and 836, 820 and 802 after. So a change of up to 3% either way cannot be ruled out. `BenchmarkRoundTrip` allocates the same as before.
