# How an undo knows that text has moved

This describes the first design. [The trash](trash.md) has since replaced all that compares texts.

`revert --session` must not erase the only copy of someone's work. It knew a move by its shape, one commit that deletes a shard and writes another.
Agents also move text by a copy and a delete, by a fetch, a write and a delete in either order, or by cutting a line from one list and pasting it into another.

| option | why it lost, or won |
|---|---|
| Keep a copy's source in the record | It needs a new format, and misses every move in which the agent sends the content itself. |
| Hold all that the session wrote after it had read a shard that is left | It needs no guess. But in scope `session` a read lasts for ever, so one shard that a colleague has mended by hand would stop the rest of the undo. |
| Link shards with equal content | It misses a task that was marked as taken on the way. |
| Link shards by the text that one has lost and another has gained | Chosen. It asks what the revert would destroy, and not what the agent meant. |

A text is a set of hashes: of the whole, of each line, and of each two words in a row. Only words count, so JSON that was laid out anew still matches.
Single words would link any two English texts. So would any one shared pair, such as "of the", which is why a whole line or a third of the smaller set must be shared.
Text that is still in the source is not lost, so it links nothing.

## Which side asks
The first design (`bac787b8`) asked of each source which shards have its text. An independent test broke it in eight ways within ten minutes.

| what it did | what went wrong |
|---|---|
| It indexed a piece for its first 64 holders. | The 65th task of one form was credited with its few rare pieces alone, and deleted. |
| It linked every holder of a shared line. | One finished task held all 39 others that had the same last line. |
| It took one whole copy for each source. | That one might have been deleted since. |
| It trusted only lines of five words. | A pasted `T17` was lost, as was a sentence in Japanese. |

Now each shard that the revert would change asks where its gained text came from. Sources are tried by the rare pieces that they share, and each explains only what those before it have not.
That gives the rule which matters directly: whatever leaves a shard is the session's own, or comes back in a linked source. A task's own source explains its boilerplate, so no other is linked.
What no shard of the session's explains is looked for in the shards that its commits had read. There a short line proves nothing, since `status: open` leaves some shard all the time.

A wrong link leaves a shard and says why. A missed link erases text, though only from the current version: the history keeps the source's. A text that was rewritten in other words is missed, but then the session had destroyed it already.

## The order
A link has a direction: a shard may go back only with its source, or after it. The new name of a whole move also points back at its source, so that a task is never both open and done.
Each strongly connected set of shards is one conditional commit, and those go in topological order. Taking all connected shards as one would fail for an agent that appends to one log in each of a thousand moves.
