# One judge: deciding a commit apart from waiting for it

## The problem
At 7a78ec15 one type, `gateway.commit`, had 225 methods in 54 files, and embedded the whole gateway. Its tests of a commit asked replicas, joined queues, waited for turns
and staged blobs between one another, and `judge` called itself again when one of those had made an earlier test void. Six modes were flags on 115 lines.
So no rule could be tested without a node, a loop could not judge without a goroutine, and a convoy finished a commit by writing to another goroutine's fields.

## The options

| option | result |
|---|---|
| Split the type into smaller ones, and let the tests go on waiting | Not built. The order of the tests and of the waits would still be one thing, which is what stands in the way of a flat loop. |
| Gather every fact first, and then decide once | Not built. Which facts are needed depends on the earlier tests. A stale commit would load and edit megabytes, wait for a turn, and count folders before being rejected. |
| A judge that is a coroutine, and yields its questions | Not built. It keeps the old shape, with a stack for each commit, and a fact that goes out of date must still unwind it. |
| **A pure function that returns what it lacks, and is called again from the top** | Chosen. Nothing is resumed, so nothing can be resumed on a void fact. The price is that the early tests run again for each need. |

A plain PUT calls `Decide` three times: for its base, for its content, and for the accept. The last call, with five subjects, takes 0.6 µs on a loaded machine (`BenchmarkDecide`), and allocates nothing.

## What was decided on the way
- **Facts have two lifetimes.** A head, a base and a part's answer name their version, and outlast an attempt. The rest, such as "this is over its quota", are in `Gathered`, and are dropped whenever any head changes.
  That one rule replaces every place where the old judge restarted itself. The maker keeps what it has made of a base, so dropping a fact repeats no work.
- **A need is marked as met, and is not inferred from the facts.** A replica may not know who wrote a version, so "the writer is still empty" would ask for ever.
- **Four of the six modes are the policy:** enforce, observe, force and reject-only. A reset has a loop of its own. A take is an intent whose writes a chooser has picked, and riding is a fact about a subject.
- **Staging comes after the accept,** since no test looks at its result. The limit on folders and on the trash moved in front of it, into the judge.
- **A refusal has claims too,** as before. A 412 that rested on an old version would be a wrong answer.
- **The loop's first step can be taken early.** A commit's first operation goes with its node's next round, so `Prepare` and `Run` are two calls of one loop.

## What is not in the judge
Three kinds of rule are still in the gateway, because each is interleaved with its loading, or is about the request and not the commit.

| rule | where | the judge sees |
|---|---|---|
| Whether a part's or a search's answer has changed, and rule 12 for those | `parts.go`, `partparallel.go`, `searchcheck.go` | `Part.Changed`, `Search.Stale` |
| Which reads count: the span, the roll call, and the facts that a commit asks for again | the witness | `Testimony` |
| Whether the sender's token, naming and restore allow any request | `keyed`, shared with resets | `Barred`, `Deferred` |

So a commit that need not hold a roll call differs only in `witness.consult`. A loop with its own record of a session fills in `Testimony` and the heads, and calls `Decide`.
A new kind of write is a function in `compose`, and a case in `trial.permit` if it needs no read.

## Showing that no answer changed
The commit "Run the new judge beside the old one" has both. The old judge goes first and notes what it finds out. `Decide` starts from what was known before that, and gets each further fact only when it asks.
The node panics if the two differ in the verdict, the refusal's text, what it reveals, a byte of the outcome or the decision, the touched folders, or a claim. It also panics if `Decide` asks for a fact that the old one never sought.

    go run ./internal/verify/sim -seeds 60

| seeds | accepts | riders' accepts | rejections | refusals | rides | fences | a take's next choice | differences |
|---|---|---|---|---|---|---|---|---|
| 1 to 60 | 74,683 | 7,168 | 75,311 | 35,449 | 3,791 | 146 | 1 | 0 |
| 100,000 to 101,999 | 2,697,827 | 320,281 | 2,832,090 | 1,068,420 | 156,066 | 5,939 | 346 | 0 |

Three of those 2,000 seeds failed for other reasons: replicas differed in two, and in one the simulated operator vouched wrongly.

The simulation has no observe mode, quotas or tokens, and its takes seldom lose a race. The scripts in `internal/gateway/testdata` and the short tests of `node` and `httpapi` have those, and passed with the comparison on.

The first 60 seeds failed 11 times, and neither cause was a difference in the rules. Six were the harness: the simulation hides the floor by editing `Gateway.shown`, and the new facts had read it from the map.
Five were a panic in the replay of a rejection, from a change of the same day.

The comparison allows three differences, none of which a client can see:

- `Decide` tests a write's condition before the commit waits for a convoy or in a line. So it gives a 412 at once, where the old one gave it after the wait.
- A fence, or a refusal from before the permits, claims no fetches. The old one sent those of its previous judgement.
- A commit that has had its 503 and cannot be rejected now ends with a refusal. It used to end with an error that took no round.

The comparison covers `Decide`, and not the new loop or its gathering, which came after it. For those there are the scripts, the checker and the planted bugs, which moved with their statements.
All 26 plants in the judge and its gathering are still found.

## What it costs
`bench/compare --quick`, with three nodes, in turn with release 8. The new builds also have the other changes of version 9.

| machine | µs for each accept, release 8 | new |
|---|---|---|
| six cores of a busy host, right after the switch | 1,173, 1,192, 1,131 | 1,253, 1,223, 1,208 |
| the same, once a barrier needed no goroutine | 1,307, 1,037, 1,177, 1,047, 1,128 | 1,198, 1,283, 1,034, 1,050, 1,033 |
| an idle 32-core EPYC, with `--loads 2`, before that change | 873, 873, 827, 809 | 874, 853, 802, 819 |

The first row looked like a loss of 5%. Profiles showed much less: `Decide` was 0.5% of the servers' CPU, and the whole commit had grown by about that share. That is about three times what `BenchmarkDecide` suggests, probably because its code is cold.
They also showed that most commits start a goroutine only to ask for a barrier, and grow its stack. Asking with a callback took that from 0.58% to 0.11%. A commit's steps are now 9.7% of the profile in both builds.
The server's own calls of `Arrive` keep a goroutine, since one is made with the admission's queue locked.

In `BenchmarkCycle` the loop, the judge and the maker allocate nothing. What a plain commit still allocates is for its roll call, its barrier and its view.
The code has not shrunk: a fact that crosses a package's border has to be named and described.

## Wrong guesses
- The first table tests hung. Their model gave the newest base for an older head, and a need for a base is the one that is inferred and not marked.
- I expected the comparison to find slips in the rewritten rules. It found none. Both of its failures were outside the judge.

## With all of release 9's changes so far

`bench/compare --quick --warmup 4s --duration 7s --loads 1,2,3.2`, three times in turn, with merges, the trash and the stricter rules in the build. These are µs of CPU for each accept.

| load | release 8 | now |
|---|---|---|
| 1 | 1,034, 934, 993 | 935, 985, 1,082 |
| 2 | 940, 863, 855 | 860, 932, 876 |
| 3.2 | 944, 817, 815 | 909, 890, 863 |

The ranges overlap at each load. At the highest the median is 9% worse, and three runs cannot tell that from the host's noise.
Six more pairs at load 3.2 settled that: release 8 took 900, 854, 867, 884, 816 and 815, and this build 900, 849, 848, 843, 839 and 808.
