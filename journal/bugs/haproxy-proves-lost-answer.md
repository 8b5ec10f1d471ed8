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
If the close came over 100 ms after the answer, the network may be losing that. The node then first waits as long again, and 400 ms more, by when TCP has sent the answer once more. A second byte must then draw its reset, or the answer is still on its way.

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
| Only a prompt close | It misses the timeout that crosses the answer, and keeps a distant agent out for good. |
| `option abortonclose`, splicing, `noepoll`, `tune.fd.edge-triggered` | We tried each. HAProxy passed on no reset. |
| Lua that looks at `fc_unacked` | Not built. The file would need a second one beside it, in another language. |
| The byte, without the test of its acknowledgement | An honest client that connects directly from the balancer's host, or through a balancer of packets, would always be rejected. |

**What is left.** An agent that gives up within 100 ms of an answer that is lost, or whose reset takes over 40 ms to reach HAProxy, still gives false proof. So can a HAProxy that stalls for 20 ms just then.
To wait for a retransmission after every close would outlast the 250 ms for which a commit waits, and reject each recovery of an agent that does not think.

**Cost.** Through a listed balancer, proof takes 60 ms longer. After a late close it takes about a second, so an agent that commits at once is rejected once more.

**Tests.** `TestProxyProvesNoAnswerThatItsClientGaveUpOn`, which failed before, and `TestProxyProvesTheAnswerOfAClientThatClosesSoonOrLate`, in `internal/verify/faulttest`. The prompt case depends on timing, so only the measurement shows it.
