# Advice is replayed before it is given

## The problem
`readgate observed` and the dashboard advise declarations. They asked only whether a losing PUT had the shape of some kind. So they advised commands that saved nothing, and some that made wrong data.
Kind, id, stamp and deal were each chosen by a count of their own, so no sample had been tried under the command that was printed.

## What is done
A sample has three texts: what the loser read, what it sent, and what it lost to. The node merges them under each whole declaration that the texts suggest, at most twelve, with the code that commits use.

| a declaration | if |
|---|---|
| fits a sample | the PUT merges into its own base, and leaves the frame alone |
| saves it | the PUT also merges into the winners' text |
| saves it if dealt | it claims the first open entry, and the same claim of another would merge |
| is unsafe | a number rises, or it merges two new mentions of one id; or, in over one sample of twenty, of any name that the base lacks |

The one that saves most is advised, if it fits four samples in five, saves half, and is unsafe for none. Half, because a declared shard loses its turns.

| option | why it lost |
|---|---|
| Keep the samples' texts, and replay them once the command is known. | They are on many nodes, may be large, and a purge would have to find them. Counts by declaration add up across nodes. |
| Judge the winners' changes for rising numbers too. | In observe mode a stale PUT overwrites, so a budget that only falls seems to rise. |
| Rule out a kind only if most samples are unsafe. | A serial number beside a budget may be in one PUT of ten. |

## What it cannot know
A replay shows that a PUT would be merged, and not that its plan rested on nothing else. A deal is taken to work on agents that look for the open mark.
A node of release 9 sends no replays, so its losses count only as waste during an upgrade.
