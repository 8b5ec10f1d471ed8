# Clients at the limits

An independent test of 05431d30, by a model, on the unchanged program. The host had 7 to 25 runnable threads for each core, so it says nothing of the promised waits.
It found no lost commit and no new wrong answer. It found three ways to take a node's cores and memory.

## Finds
| input | result | control |
|---|---|---|
| 250 forks have each read 9,900 shards, which are then rewritten. Each sends one commit. `--memory 512MiB` | None was decided in 45 to 70 s, in five runs of five. One of 51 PUTs by other agents passed. In three runs of four, none did for 40 s after the load had ended. The peak was 624 to 1,585 MiB. With 4 GiB all were decided in 46 s | With one shard rewritten, all in 1 s. Release 9 decided 250 and 8, and served 84 of 87 other agents |
| One `stale_read` on an undeclared shard of 4 MB, with a digit on each line | The replays for the dashboard's advice take the node from 103 to 952 MiB. A CSV of short rows takes 384 MiB of 256 | 127 MiB with no rejection, and 160 with long lines |
| A merge of 60 KB that is 9,990 levels deep; merges of a million short entries | No answer after 33 s of CPU; 833 MiB of 256 | 200 at once; 172 MiB |

In the first, profiles show the commits in `Compact.unpackHash`. Their first look unpacks the stale reads before admission has charged for them, and copies `Out` for each read.
In the others, texts are bounded by their bytes, but cost by their lines. `audit.added` is quadratic in the depth.

## What held
The faults were kills, clean stops, pauses, stutters, empty disks and kills of all nodes. The first two checkers each caught a record with one commit taken out.

| record | size | checked |
|---|---|---|
| Merges of all four kinds, six runs on 3 and 6 nodes. Some had groups, scope `commit`, TLS and observe mode, or receipts, diffs, and dropped and cancelled fetches | 7,855 accepts, 13,509 texts, 40 faults | Each text is the replay of the accepted changes. No entry's update is lost |
| Observed and enforced agents on the same shards, under TLS | 2,143 accepts, 10 faults | The texts, replays of keys, and that `would_be: accepted` had current reads |
| Long sessions that fork, join, keep and move, with 128 MiB; once observed under TLS | 913 sessions with 2 million reads, 2,582 accepts, 13 faults | No stale accept, and the list of reads |
| 18 kinds of read in long sessions, handed on in six ways, with the leader killed | 318 cases | Every stale one is rejected, at any node |
| Floods of writes with no key, in pipelines and batches; once under TLS and past `--max-connections` | 55,975 writes, 9 faults | A 200 is stored once. None of 2,197 that got 429 is stored |
| The Python MCP SDK 1.28.1, under TLS | 491 increments, 8 faults, 20 reconnections | The counters are exact |
| A slow writer among quick ones, on declared shards | 16 shapes | It got through within 13 attempts |
| 19,000 connections to a node that may have 20,000 files | 13,950 served, 5,050 got 429 | Exactly the served appends are stored |
| aiohttp under TLS, timing out at a paused node or on a slow link | 24 fetches | None replaced a stale read |

Input past the API's limits on shards, commits, edits, folders, names, keys, types and headers was refused at once. Sessions with 9,990 names of 512 bytes, all stale, were rejected rightly, also after a restart.

The first run of the observed record reported five stale accepts. That checker did not know that an observed append to a current shard moves its read on. It was taught that, and run anew.

The earlier testers' kit ran once under TLS, with 162,778 requests and 8 faults, and **gave no clean verdict**. It was starved: it reported 6,321 refusals and late answers, and its audit did not finish.
I traced three more reports: two of the feed to commits that the audit had not settled, and one to kb12. The outage is that audit. I did not trace five failed probes. The three that it printed came after it had given up.

## Leads
- Over 14,000 open connections were not tried, since the host allows a process 20,000 files. Nor were network cuts, but for that one run, or merges by S3, deals, or nodes of two releases.
- Forty MCP reads of 4 MiB of control bytes took 525 MiB of 256, and forty `GET /v1/session` of 9,900 stale reads 460.
- A commit that is pursued after a 503 seems to be charged to no pass, and 1,024 may be.
- A hand-off's body has a limit of 1 MiB that the API's table lacks. A reset with `keep` cannot be split, so it cannot keep 10,000 names of over 100 bytes.
- Each key of a session with 9,990 long stale names gets a rejection of 16 MB, which is held for replays. I did not measure what blind retries add to the disk.
