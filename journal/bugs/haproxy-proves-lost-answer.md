# haproxy-proves-lost-answer

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** Through the shipped HAProxy file, a refetch that timed out counted as read, and a stale PUT overwrote a teammate's. It took one second of loss, or no fault at all if the timeout crossed the answer.

**Cause.** A close is proof if it acknowledges the whole answer. HAProxy acknowledges the answer itself, and passes on a close that never saw it. The client's kernel resets the connection once the answer comes, but HAProxy no longer reads that socket.

**Fix.** HAProxy does find that reset with its next write. So after a close from a listed balancer the node waits 30 ms, and writes one byte. We measured what follows, with HAProxy 2.6.12 and with 3.6-dev2:

| the client | through HAProxy | directly, or through a balancer of packets |
|---|---|---|
| read the answer | nothing; a second byte draws a reset | a reset that does not acknowledge the byte |
| had given up | the byte is acknowledged, and a reset follows | a reset before the byte |

So an acknowledged byte and a reset take the fetch back, and the node need not know what is in front of it.
If the close came over 300 ms after the answer, the node first waits as long again, and 400 ms more, by when TCP has sent a lost answer once more.

A loss can last longer than that. So a close that comes over 0.75 s after a short answer proves nothing. That session's next fetch at the node leaves its connection open, so that a slow client can give its next request as proof.

**The first form failed three times.** It took a close however late, and then asked that a second byte draw a reset. The independent test of the fix, by a model, found:

- A retransmission that got through between the two bytes looked just like that: [haproxy-proves-answer-after-longer-loss](haproxy-proves-answer-after-longer-loss.md).
- A client that ends TLS and goes on reading swallows the answer: [haproxy-proves-aiohttp-timeout](haproxy-proves-aiohttp-timeout.md).
- The same client, when honest and distant, never gave that reset: [haproxy-check-starves-tls-agents](haproxy-check-starves-tls-agents.md).

**Result.** Twelve clients set their timeouts to about the time that an answer took, for 25 s, with no fault. Each build ran once.

| | gave up | stale accepts | read the answer | rejected all the same |
|---|---|---|---|---|
| release 9 | 1,944 | 143 | 897 | 0 |
| now | 1,790 | 0 | 801 | 0 |

**What lost.**

| option | why |
|---|---|
| A redirect | The answer with the content is still the last, and can be lost in the same way. curl follows none by default. |
| Only the connection's next request | curl and `urllib` never send one, and a pool's first request after a timeout looks like theirs. |
| Only a prompt close | It misses the timeout that crosses the answer. |
| `option abortonclose`, splicing, `noepoll`, `tune.fd.edge-triggered` | We tried each. HAProxy passed on no reset. |
| Lua that looks at `fc_unacked` | Not built. The file would need a second one beside it, in another language. |
| The byte, without the test of its acknowledgement | An honest client that connects directly from the balancer's host, or through a balancer of packets, would always be rejected. |

**What is left.** An agent that gives up within those 0.75 s still gives false proof if the answer stays lost, or is lost at all and it waits under 300 ms, or if its reset takes over 40 ms to reach HAProxy. The node gets the same bytes at the same times as from a distant agent that has read the answer, which must get through.
A HAProxy that stalls for 20 ms at the byte can hide a reset too.

**Cost.** Through a listed balancer, proof takes 60 ms longer. After a close that took over 300 ms it takes up to 1.2 s, so an agent that commits at once is rejected once more, and [may lose a contended shard every time](haproxy-check-starves-far-writer.md).
An agent that always takes over 0.75 s, and opens a connection for each request, stays rejected. Release 9 gave it 3 s if it had said `Connection: close`, and else any time.

**Tests.** `TestProxyProvesNoAnswerThatItsClientGaveUpOn`, which failed before, and `TestProxyProvesTheAnswerOfAClientThatClosesSoonOrLate`, in `internal/verify/faulttest`. The prompt case depends on timing, so only the measurement shows it.
