# What do S3's requests count as?

S3's SDKs could get and head a shard, and failed on all else. A request that is signed for S3 now gets the target of the plain request that does the same, as one at a mount does.
So arrival, first copies, admission, rights, turns and proof of delivery are the same code. [Tokens](s3-tokens.md) have their own entry. What was left is where S3 shows more, or its clients do more.

## Listings

A plain listing shows names, and goes stale only by a create or a delete. S3's also shows sizes, dates and tags.

| option | result |
|---|---|
| Show them, and record only the listing. | An agent that compares a tag with its copy, or sees that a file is empty, has read a version. Its stale write would be accepted. |
| Leave them out, or make them up. | Programs index `Size` and `LastModified`, and tools that copy believe them. |
| Record each object like a HEAD. | Right, but every listed object is a conflict. A page of 1,000 takes 41–45 ms of the servers' CPU, against 1.1–1.4 ms for a plain one, which is cached. |

We took the last, since a needless rejection is the lesser harm. The reads share one round, and load no content.

A prefix such as `plans/q3` is recorded as a page of `plans/` that reaches only over those names. So it goes stale with the folder, and cannot replace a listing that showed more.
It cannot replace itself either, since a record's reach starts at the folder's first name. A subject for each prefix would mend that, but every create would have to touch every prefix of its name. The message says what to list instead.

## Ranges and tags

The plain API ignores `Range`. An SDK takes whatever comes for the range that it asked for, so S3 obeys it, and only an answer with every byte is a fetch.
Adding up the parts of a download would need state for each session, and is not needed: boto3's parts are 8 MiB, and a shard is at most 4.

The tag stays the version. An MD5 would cost a pass over each write and a stored field, and `If-Match` would miss a change and its undoing. rclone takes only 32 hexadecimal digits for an MD5, and the three SDKs never compare.
`Last-Modified` is the revision's time, and its look-up is 6% of a node's profile under gets. With the present time instead, `rclone sync` would upload every file each time.

## rclone

We traced 1.60.1 and 1.73.3, which send the same operations.

- **It runs a failed command again, twice.** Its HEADs replace nothing. But for a folder it lists again, which would replace the stale listing, and the same write would pass. Without the guard below, the test shows just that.
  A pause after a rejection cannot tell that from a quick agent. But the retry comes from the process that still holds the rejected connection, and a model's next command from a new one. So the node looked at that socket. It now [follows each run](tool-runs.md), and does that only where it cannot.
- **It never gets an object that is gone.** See [the bug](bugs/rclone-cannot-read-absence.md).
- **`cat` lists the object's folder.** We thought of answering a listing that follows a HEAD with that one object, which would spare many conflicts. The second attempt of a `sync` looks the same, and would delete the local files. So we did not.

## Cost

[The page](earlier-figures.md#s3) has the figures. A plain request pays for one look at its `Authorization` header: 62 ns and no allocation, in `BenchmarkPlainRequest`, against about 120 µs for a read.
Under gets of 15 KB, the signature is 6% of a node's profile, the date 6% and the CRC32 3%. We left those.

## In the simulation

15% of the requests that S3 has too are sent that way, so copies of one commit may come by either protocol. Its first run failed on every seed, because an S3 404 had no `Shard-Version`, and because nodes with wrong clocks refused signatures that proved nothing.
The planted bugs `first-range-counts` and `listed-object-unread` were each found within four seeds.
