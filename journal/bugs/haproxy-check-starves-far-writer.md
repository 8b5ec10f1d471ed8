# haproxy-check-starves-far-writer

Status: fixed. It was never released.

**Found by** the independent test of the fixes to proxies, by a model.

**How it showed.** At a round trip of 120 ms, an agent had no accept in 20 s on a shard that a teammate wrote twice a second. Release 9 gave it 42 to 63.

**Cause.** Each of its closes came over 100 ms after the answer, so [the check](haproxy-proves-lost-answer.md) waited for a retransmission. The shard had moved on by the time of the proof.

**Fix.** That wait begins at 300 ms.

**What is left.** The same holds for an agent that is farther away than that. It is a choice between that agent and one whose timeout is as short.

**Test.** None in Go, since it depends on real time. The finder's script shows it.
