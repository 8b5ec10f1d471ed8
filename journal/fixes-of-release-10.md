# What the fixes of release 10 cost, and how they held

## Speed
The fixes add work to every commit: three more tags in its question, one function through which reads end, and an audit of each merge.
Three nodes shared 12 cores of a quiet machine, with `bench/compare --quick --loads 3`. The builds alternated, and no history had a violation.

| | `4921c91d` | `432124c0` |
|---|---|---|
| HTTP, accepts a second | 13,500; 14,770; 14,903 | 14,304; 14,447; 15,004 |
| HTTP, µs for each | 806; 744; 740 | 778; 758; 741 |
| MCP, accepts a second | 9,921; 10,923; 11,580 | 11,577; 10,722; 11,149 |
| MCP, µs for each | 1,102; 996; 963 | 960; 1,033; 1,001 |

So the cost of all together is within the noise. The fixes to tokens, arrival and proxies were not timed one by one, nor under TLS.

## How they held
Each group of fixes went to a model that had not written it, for about half an hour on real processes. Every group was broken at the first try.

- The fixes to tokens and proxies had ten finds, and six of those were harm that the fixes had done. One moved running agents to empty sessions at an upgrade.
- Two fixes worked by waiting, or by reading more, before a refusal. Each let a stranger or a distant agent pay for that.
- A date that is safe for a commit, because it is early, was also used to say that a token was still good.
- Fresh seeds found two more within minutes, which no test of a package had.

The lesson that we draw: for a fix that rejects more, try first the honest client that is slowest, farthest away or upgrading.
