# rclone-update-drops-twin

Status: fixed.

**Found by** the independent test of the fixes to access and S3's tools, by a model.

**How it showed.** `rclone move --update` between shards of one commit deleted 9 of 20 sources uncopied, and ended with success.

**Cause.** [The fix for equal dates](rclone-move-drops-twin-of-one-commit.md) took a date's last digits from the MD5, so half of all targets looked newer. rclone's `NeedTransfer` skips an equal size and date, and with `--update` any later date. So the target must look older in both directions, which no fixed dates can do.

**Failed attempt.** `910c02ac` took it that rclone asks for the source's date first. Each HEAD held a roll call, and showed an earlier date than the run had seen for any other content of that millisecond. But rclone [can ask for the target's first](rclone-update-asks-target-first.md), and dates that change between runs broke [`bisync`](rclone-dates-drift.md) and [a plain `sync`](rclone-sync-skips-renamed-twin.md). It was taken out.

**Second failed attempt.** A trial refused rclone's delete of a shard that its run had neither copied nor fetched, if the run had seen a later date on another shard of that commit and last name. The move then lost 0 of 20. But other commands look at both and delete one on purpose. With ten such shards, a plain `bisync` made only 1 of 4 deletes and failed, also when it was run again, and `delete --max-age` made 1 of 10. Nor could the rule cover a `moveto` to another name, a local file, or a skipped `copy`. It was not kept.

**Earlier fix, since removed.** No date changes. A node keeps the last 4,096 dates that it has shown to rclone, and notes rclone's listings, downloads and copies as sightings. It refuses a delete with 400 if all this holds for the session's open connections:

- They have listed a folder above the source, and have neither downloaded nor copied the source.
- They have seen a twin, which has other content from the same millisecond, at the same relative path outside the widest such folder. A `bisync` or `delete --max-age` that lists a folder above both passes.
- The twin still has the version that was seen. So a move that has copied passes, even if the roll call misses that node.

With rclone 1.60.1 at one node of three, the move lost 10 of 20 before and 0 after, also with `--no-traverse`, `--max-age`, `--fast-list` and `--check-first`. With `--modify-window` it lost 20 before and 0 after. A second move without `--update` moved the rest. Twenty-six runs of other commands ended as before: rclone's `move`, `sync`, `delete`, `purge` and `bisync`, and moves and deletes by the AWS CLI and s3cmd.

**Its cost.** A delete after a look at a twin holds up to two roll calls and a barrier. The sightings [take some memory](downloads-fill-memory.md). Some deletes are refused needlessly, in [rclone-cannot-delete-twin](rclone-cannot-delete-twin.md) and these cases:

- Two `delete --max-age` of one session, run at once on the two folders, send the requests of that move. They were refused in 5 of 6 trials, and passed one after the other.
- Behind a TCP balancer, `move --no-traverse` can be refused for a source that equals its target, if a subfolder has a twin of that name. That happened in 6 of 20 such runs, and rclone's own retry finished each.
- So could a `bisync` behind one be, if the node that listed its root misses the roll call or runs version 7. That was not tried.

**What that left open.** The move still drops sources in these cases:

| case | lost | why |
|---|---|---|
| a balancer spreads its connections over the nodes | 5 to 10 of 20 | One node must see both dates and the delete. To share them would change what nodes send. |
| another `--user-agent`, or no keep-alives | 10 of 20 | The run cannot be followed. Nor can one behind an HTTP proxy. |
| `--use-server-modtime` | 20 of 20 | It sends no HEAD. |
| `--no-traverse --files-from` | 13 of 20 | It lists no folder. |
| into a subfolder of the source, as in `d d/old --exclude '/old/**'` | 13 of 20 | The twin is inside the listed folder, as in a `bisync`. |
| `moveto`, or a move of one object | 3 of 4 | It sends two HEADs of the source and the delete, and a HEAD of the target. So do a `deletefile` and any look at the target beside it. |

It also does once the listing is 10 minutes old, the node has shown 4,096 more dates, or a connection that saw one of them has closed. A skipped `copy` or a move from a local file sends no request that could be refused.

With `--update`, two shards of one commit are compared by their MD5 digits, and so is a local file that has kept the date of one. `d6ae0848` copied those if the sizes differed, but skipped equal sizes even on rclone's defaults, which is worse. `--use-server-modtime` and `--modify-window` make one commit's dates equal.

**Fix.** Every S3 delete puts what it removes in [the trash](../trash.md), in the same commit. The move now succeeds, as on any S3, and `readgate revert SHARD` brings the source back. That `--update` skips such a copy is [still open](aws-sync-skips-twin.md).

**Test.** `TestWhatRclonesUpdateSkipsIsInTheTrash` in `internal/server/httpapi`.
