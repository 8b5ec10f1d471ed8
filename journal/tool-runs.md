# When may a tool's own request replace a stale read?

`aws s3 sync`, `rclone copy` and `s3cmd sync` list their destination before they upload, and show nothing of it. That listing replaced the agent's stale one, and [the stale write passed](bugs/sync-replaces-stale-listing.md).
But `rclone lsf` sends the very same request, and is how an honest agent reads again.

| option | result |
|---|---|
| A tool's listing never replaces. | An agent that has only rclone is rejected for ever. |
| Go by the command in `User-Agent`. | Only version 2 of the AWS CLI names it. `sync` down and `sync` up have one name. We add it: the listing of its `sync`, `cp`, `mv` or `rm` also needs a fetch from that folder to follow it. |
| It replaces only after a rejection has named it. | Sessions keep only each read's first decision, so it needs a new format. The same command again would pass, against rule 3. |
| It replaces nothing while the rejected connection is open. | The first design. It missed a run's first attempt, a second run, and a retry [at another node](bugs/rclone-retry-at-another-node.md) or [after a pause](bugs/rclone-retry-passes-at-one-node.md). |
| **It replaces once its run has ended, if no commit of the session was decided meanwhile.** | Chosen. |

A model sees nothing of a run until it ends. So no write in the run can rest on what the run read, and a run that writes was not made to show things. Its own rejection voids its listing, so a blind retry is rejected for ever.

## How

A run's end is the end of its connection, if the client ends it unasked. So a tool is never sent `Connection: close`; its next request or its close is the proof of delivery, as before.
Only a read that needs that proof is held back, so a run with nothing stale costs nothing more. A fetch permits a write as soon as it is proved, so the sent set has no gap.

The leader gives every read a position after which its session has had no decision. At the connection's end the node repeats the read like a HEAD, compares that position, and withdraws it.
That covers commits at all nodes, and needs no new message or format. In doubt, as after an election, the read replaces nothing.
The agent's next commit waits up to 250 ms for this, as it does for any proof.

rclone closes a connection that has been idle for a minute, and carries on. So a read that is over 50 s old at the end replaces nothing.

## A listing that may be hidden

Following runs was not enough. A dry run, a run [whose upload is refused](bugs/refused-upload-forgives-listing.md) and one that [closes its connection midway](bugs/closed-connection-taken-for-runs-end.md) all look like `lsf`, and the agent never heard of the change.
So the third option above is used as well, in a form that needs no new format. A commit that was decided after the folder's last change was rejected for it, and the leader gives each read the position of the last decision.
A listing that may be hidden replaces a stale one only if that is so, or if a download from the folder follows it. That is every listing of rclone's, and those with no delimiter of s3cmd and version 1 of the AWS CLI.

An honest `rclone lsf` then costs one rejection if the folder has changed since the session's last commit. That alone [starved an agent in a busy folder](bugs/busy-folder-starves-rclone.md), so a node also remembers its own rejections.

A commit at the node that is settling an ended run waits for that, however long it takes, so the next command needs no pause.

## What was tried

We ran rclone 1.60.1, the AWS CLI 2.9.19 and s3cmd 2.3.0 through a relay that gave each connection to the next of three nodes. Nine commands of the CLI and five of s3cmd each met a task that had been changed, and one that had been deleted.
None of the 28 cleared the stale read. A get afterwards did, except s3cmd's of a deleted object, which is only a HEAD. rclone 1.73.3 and the CLI 2.36.47 gave the same.

## What is left

The wrong accepts among these are [unshown-read-replaces](bugs/unshown-read-replaces.md). In version 8 nodes also ask each other for [writes that had no decision](bugs/tool-run-misjudged.md), and for [rejections](bugs/election-passes-for-rejection.md).

- After a rejection, a run that writes nothing, such as a dry run, sends what `lsl` or `ls --recursive` does, and its listing replaces. One of the two must. Only version 2 of the AWS CLI tells them apart.
- With `--no-connection-pooling`, s3cmd's `sync` after a rejection sends what `ls --recursive` and then `put` do, on as many connections. Its `get --delete-after-fetch` sends what `get` and then `del` do. The two commands must pass.
- A long-lived rclone, as under `mount`, never ends its run. Its stale reads are cleared by a separate `rclone cat` or `lsf`, which [does not let its rejected uploads through](bugs/rclone-writeback-lands-after-reread.md).
- Behind an HTTP proxy a connection's end means nothing, so the first design is kept there, for rclone alone.
- A program of one's own that lists and does not look is a model that lists and does look, as far as a node can tell.
