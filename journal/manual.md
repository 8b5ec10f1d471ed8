# A manual that a newcomer can apply

## The problem

The manual had grown to 82,000 words on over 40 pages. Each fix had added its exceptions beside the promise that it mended, so a user had to read the mechanism to find the rule.

We knew from two reviews by models that had not written it. One set Readgate up from the pages alone, and listed the passages that it could not understand, such as this one:

> That count outlasts a reset with `keep`, and an accept that leaves such reads in place, comes before the agent has read again, or has no key though the rejected commit had one.

It also could not tell which known issues applied to its three nodes, or that the documents have to move into Readgate. The other found figures from 13 builds, named by their commits, and the same figure in three places.

## The options

| option | why it lost, or won |
|---|---|
| Tighten each sentence, and keep the pages. | That is how the compressed passages came about. Fewer words for the same facts is harder to read. |
| Delete the exceptions. | The pages are the contract, and the checker cites them. A deleted exception makes a promise look stronger than it is. |
| Put each exception in its package's comment. | A release has no source, and a rule such as delivery spans five packages. |
| **Two layers.** | The manual says what is promised and what to do, and `docs/design` has each mechanism's exceptions. |

Only the last was built. The fourteen pages were written anew. Most passages under `docs/design` were moved there as they stood, so that no exception changed its meaning on the way. Only those that a reviewer had named were rewritten.

| where, in words by `wc -w` | before | after |
|---|---|---|
| the README and `docs/*.md` | 73,000 | 28,000 |
| `docs/design` | 8,400 | 25,800 |
| `docs/reference`, mostly generated | | 8,200 |
| the changelog | 12,300 | 4,800 |
| the swarm's and the checker's own pages, beside their code | | 5,500 |
| [earlier figures](earlier-figures.md) | | 8,900 |

So a user reads about a third of what they did, but much of the rest has moved and not gone. `docs/design` is still dense. It gets shorter only if the mechanisms lose exceptions.

## Generated lists

Cobra's generator writes a file for each command, repeats the shared flags in each, and brings two modules for its man pages. A test that walks the commands and calls pflag's `FlagUsages` is about 60 lines, and makes one page.

The first idea for metrics was to print a scrape. But no one scrape has them all: a quota's, or `awaits_holder`, appear only in some states. So the test reads the declarations in the source, and fails if a scrape has a metric that it did not find.

Tests now also hold the word budgets, and every link to a heading. The link test found one dead link that was already in the journal.

## Releases

Each release raised the format by one, so the format is its number. Semantic versions would have been a second number to look up, and would promise a compatibility that the format already states. [One table](../CHANGELOG.md#releases) maps them to commits.

## What the rewrite lost, and how we knew

The guess was that moving whole passages would lose nothing. Two checks showed otherwise.

- **A sample.** Of the old pages' 2,518 lines of over nine words, 1,291 appear nowhere word for word. Thirty of those were drawn at random, and the author, a model, looked each up. Twenty were whole. Ten had lost some or all of their fact.
  Two of the ten mattered. The promise that a retired admin token can do nothing was gone. And "to lose none, set `--drain`" had become too strong, since a connection that is being set up is reset whatever the drain.
- **Every name.** A script listed each short span of code in the old pages that the new ones lack. It found routes, headers, error codes and log messages.

A third of the sample is too many, so the old pages were gone through again, and about 60 sentences were put back.

A second sample of 30 then found 22 whole, and eight that had lost a clause. None of the eight was a promise about reads or commits. One was a limit, that other TCP relays may hide a reset as nginx does, and one was a restriction on what a launcher's `why` shows.
Those were put back too, and a last pass that looked only for limits, safety steps and upgrade steps added about 20 more. No sample was drawn after it, so expect that up to a quarter of the rewritten lines still lack some detail. The old pages are in the parent of the commit "Rewrite the manual on fourteen pages".

The lesson is to draw the sample before landing. What a rewrite drops is the last clause of a sentence, and that is where the exceptions were.

## A full reading by another model

A model that had written neither manual then read the old README and 27 of the old pages against the new ones and `docs/design`. It left out the pages on figures, the swarm, the checker, layout and architecture.
It made about 120 edits, of about 1,900 words in all. The five promises and the twelve rules had survived. These changes mattered most:

| the new manual | the old one, which still holds |
|---|---|
| said that any fetch counts as delivered if its client leaves the socket open. | Only a fetch that needs no proof does. The row contradicted the rule on its own page, and gave up the promise that an unread answer clears no stale read. |
| let a replaced read go once *a* rejection had named it. | It must be the session's latest rejection. |
| asked for proof only of a fetch that replaces another version. | After a take-back, every fetch needs it. |
| excused a lost cancellation at any "slow" node, and a commit 30 ms before a fetch. | The node must take over 150 ms, and the fetch must be on another connection. A stall can make that window longer than 30 ms. |
| kept in quarantine every session that the new cluster had answered. | A 429 or a 503 does not count. An operator who relied on the new sentence could lift the quarantine too early. |
| promised rising versions across a restore. | That holds if the time is right. |
| let a killed cluster serve once a majority is back. | A pair needs both its members. |
| did not say that going back after `finalize` ends in a quarantine, or that observe mode can overwrite the work of agents that are not observed. | Both hold. |

Four rows made a promise weaker or wider by dropping a qualifier, and three made one stronger than the product. A count of lost facts finds neither kind, since the sentence is still there.

One sentence was left out on purpose. It told a holder over its rate to keep each agent on one node, but nodes now tell each other of such a refused first copy.
The facts were restored from the old pages. Only the second row and that sentence were checked against the code.
