# The register's fixes, retested

An independent test, by a model that wrote none of them, of the fixes that followed [the first test on processes](register-on-processes.md): 8aa76663, 5a365bd3, ab7a4448, 03d648bc and 4b6619c1.
All five were read. The runs aimed at ab7a4448 and 4b6619c1, and the others had only the flood and the record. The machine's 8 cores had a load of 30 to 200, so no time here means much.

## Finds

| what happens | b139ff51 | release 9 | without the trigger | on 11fe1731 |
|---|---|---|---|---|
| One of three members loses the packets of its connections for questions. A retry there overwrites its session's later write, or passes on a stale read. | 16 of 16 | 16 | 0 | 0 |
| One of seven nodes is a round trip of 400 or 600 ms from the rest. A client sends it the whole stream of an upload that had broken off, and gets 503 eight times in a row. | 17 of 33 | 0 of 43 | 0 of 22 | 13 of 30 |

In the first, a member took its own ignorance for one member's word. A plain loss of 40% of its packets had shown it first, in 1 of 52 retries. On 11fe1731 that loss and short cuts let none of 544 retries and rests through.

The second was not traced. By reading, the question about uploads makes too many trips in a row, and each 503 leaves a sighting for the next try. At 200 ms, or among three nodes, one more try was enough. The control ran in an earlier run, with four tries.

## What held

- **A node that is no member,** with the first fault: all 24 retries and rests got 503.
- **The rest at a healed node,** among five on 11fe1731: none of 120 retries and rests passed.
- **A flood** of 72,000 broken uploads with keys at one of five nodes, and then a member's restart. All 24 rests got 400, and all 12 plainly stale retries 409. No honest history met a refusal, in 22.
  Of the retries over a later write, or after another commit's rejection, the 12 whose first copies were at other nodes got 409. The 12 whose first copies the flooded node had forgotten passed, as [kb7](bugs/kb7-retry-after-503.md) allows. After 48,800 none did.

## The record on 16 nodes

It had two groups, scope `commit` and seven faults, on 11fe1731. The checker's own load swamped the shared machine twice, so this run had only agents, teams, long sessions and resets, without canaries or probes of rules 11 and 12.

There was **no wrong answer in 25,579 requests**, with 5,511 checks of reads, 192 of listings and 337 of pages of the feed. It excused six rejections on a bad network. Seven flags were for time:

- Three were for gaps in accepts. Those are measured at each node, which means nothing without canaries. The whole cluster had no gap over 0.7 s.
- Two 503s came after 4.3 and 4.5 s, at a leader that heard nobody. Two more came from sound nodes after the leader was killed. These four were not traced.

The records behind the first test's ten flags are gone. Those runs had no audit, so this record was cut short at four points, which removed its audit too.
One cut had a page of the feed flagged, for a commit whose outcome only the audit had learnt. So that can cause such a flag. No read or listing was flagged that way.

## Leads

- A copy under 0.5 s old may have a flag only at its own node. A retry's node that does not hear that one in 150 ms goes on without it. This is from reading.
- After a flood at other nodes, the members may have dropped a copy that its own node still has. A far node would then do without it. This is from reading too.
- Not tried: TLS, tokens that end, cancellations that got 429, forks at a far node, S3 tools, and a cluster whose nodes are all far apart.
