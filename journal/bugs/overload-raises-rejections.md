# overload-raises-rejections

Status: fixed.

**Found by** the run of `million` on sixty servers, by a model.

**How it showed.** Past its capacity a large cluster rejected 30% of attempts or more, and made fewer accepts. Twelve nodes whose members had one core fell to 2,378 a second.

**Cause.** Each node tried by itself whether less work in progress made its requests quicker. The others took its share, so it concluded that load was not the cause, and let everything in.

**Fix.** Late nodes keep about twice the usual time's work in progress, and measure that time together. Those twelve then made 9,172. [The entry](../overload.md) has the failed attempts. The cost is that requests which suddenly take over 0.1 s for another cause are held back for about a second.

**Test.** `TestNodesThatShareABottleneckKeepTheirAttemptsQuick`. `TestLinksThatTurnSlowAreNotTakenForOverloadForLong` bounds the cost.
