# The text shown, the text sent and the text stored

## The problem
Before merges, a version was one text: what a GET showed, what a PUT sent and what was stored. Merges, offers and receipts each broke that, and each front went on assuming it.
Testers found eight bugs of this kind, three of which lost acknowledged work. Four more came from a rule that was written twice.

## Who can bear what
| difference | who cannot bear it | what it gets |
|---|---|---|
| A download has marks. | whatever holds a body to a HEAD's size | the stored text |
| A rejection shows changes in place of a download. | a tool whose copy is a file | the advice to download |
| An upload is merged, or loses its marks. | rclone | a rejection or a refusal |

HTTP and MCP bear all three. S3 decides once, in `tolerance`. The core knows only `Write.Exact`.
Three Go types for the three texts were weighed. They would have touched every signature that has content, and caught none of these bugs, which were all in what a client does next.

## One position, two texts
A merge's answer must give its position, and models name that as their version. Once the session has also fetched that position, no request shows which text a write was made from.

| option | why it lost, or won |
|---|---|
| No `ETag` for a merge | Done, but MCP and `Shard-Version` still give the number. |
| The writer goes on naming its base. | That number then names two texts for a sub-agent which holds the base. |
| A fetch does not replace a merged read. | The next commit would be held to a text that the agent has rightly left behind, and every refetch would cost a rejection. |
| Merge from whichever text is nearer. | It is a guess, and a wrong one drops a change. |
| Reject unless the PUT is nearer to the fetched text. | Chosen. It is the guard that moved shards have. |
| The same after any earlier text | Two agents that take turns at a quiet budget would each be rejected every time. A named version protects there, as in an undeclared shard. |

The first sketch had no way out. On a moved shard the refetch shows a new version, which pushes the doubtful text away. On an unmoved one it changed nothing, so an honest agent would have been rejected for ever.
A session now remembers that a PUT from this very version was refused, and that it has fetched since. That is a new rule of applying, so the guard waits for version 10.

Any fetch of the session lifts the guard, as any fetch replaces a read. So a sub-agent that is rejected, and sends the same text again after another has fetched, gets through.

The verdict is `unread_target`. A `stale_read` would have had to name a version that is current, or a read that no longer counts.
The checker has that rule: such a rejection needs a merge, a later fetch, and no later write.
