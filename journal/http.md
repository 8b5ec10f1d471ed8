# HTTP: our own loop around fasthttp's parser

## The problem
Each commit brings about 7.5 GETs of 15 KB, so the HTTP front runs more often than anything else. Reading fasthttp's server (v1.80) showed three
things that it cannot do for us, whatever its speed:

- Read rule 4 needs to know whether the answer was written. The server writes after the handler returns and tells nobody.
  Wrapping the connection to find out loses its `writev`, which it uses only on a bare socket.
- It allocates a body of the declared length before any handler can refuse it. Its streaming mode avoids that, at the price of a copy.
- By default each connection keeps its buffers, the largest body that it ever received among them.

So `internal/server/httpapi` has its own loop, and keeps the libraries for the parts where mistakes are dangerous: fasthttp parses headers, and net/http chunks.

## Measurements
The trial is `internal/server/httpapi/trial` in `f48d52e`: 10,000 bodies of 15 KB in memory, wrk with 1,000 connections, 7.5 GETs to each PUT,
skewed keys, the server on 2 cores of an AMD EPYC. The machine was shared and busy (load 20 to 37), so differences under about 3 µs mean nothing.
Variants ran in turn. Our loop did all its checks; the libraries' handlers only set the headers and made a context with a timeout.

| front | µs of server CPU per request, three runs | bytes resident per idle connection |
|---|---|---|
| **own loop** | **28.9, 26.7, 28.1** | **7,400** |
| own loop, not looking for a hang-up | 29.3, 25.8, 23.7 | |
| fasthttp's server | 37.7, 36.7, 32.9 | 47,100 |
| fasthttp's server, `ReduceMemoryUsage` | 31.7, 33.1, 30.6 | 6,300 |
| net/http | 47.2, 54.7, 50.6 | 20,600 |

Memory is one run with 19,900 connections, each after a PUT and a GET; the machine allowed a process 20,000 descriptors, so 50,000 was not measured.
On a real node, 15,000 connections that had each made one GET took 8,900 resident bytes each (one run).

In a profile of our loop, 73% is inside system calls: 57% of the total is the one `writev`, which on loopback also does the client's receiving, and 13% is `read`.
Parsing the header is 4%, and finding the token and session 3%. Little is left to gain above the kernel.

## Wrong guesses
- That `ReduceMemoryUsage` would cost CPU, as its documentation says. It was faster in all three runs, probably because a pooled buffer is warm
  in the cache and one of a thousand private buffers is not. Our loop pools everything but the first kilobyte of a request.
- That BBR, this kernel's default, was wasting time on pacing. With the listener's congestion control changed, nothing moved:
  BBR 29.9, 29.4, 26.2; Reno 30.0, 29.9, 24.8; CUBIC 30.0, 26.4, 28.9. Nodes leave it alone.

`BenchmarkRoundTrip` shows what a request leaves for the collector: 2 allocations and 33 bytes for a GET, 3 and 41 for a PUT of 15 KB.
They are the names, which the gateway may keep. Under strace, 5,001 answers were 5,001 calls of `writev`.

## Looking for a hang-up
A write to a client that has closed its connection succeeds, so "delivered" would be true for an agent that timed out and never saw the answer.
One `poll` for `POLLRDHUP` before the write catches that, also under TLS, where a peek would only find the closing alert. It is 3% of the profile.
Looking only after slow reads would save most of that, but would make a safety rule depend on a clock. It stays on every read.
A client that half-closes after sending is taken for gone: it gets its answer, but that read replaces nothing.

## Deadlines
Requests that arrive within 30 ms of each other share one context, and so one timer. Socket deadlines are moved only once half of their time has passed,
or when a request needs a second read. A GET on a busy connection touches no timer at all. These were not measured on their own.

## Later
On Linux the loop now has a poller of its own, which also does the looking, and serves plain GETs together: see [batches.md](batches.md).

## Real clients
curl, urllib, requests, Node's fetch and Go's client needed nothing special, and each sees the 413 for a body that it is still sending.
One wrong guess showed on a real cluster with the token in the base URL: every script added the rejection's link to its base URL, as an agent would,
and got 400 for naming the token twice. A repeated prefix is now allowed if it is the same.

nginx found a hole. With `proxy_cache` on it turns a HEAD into a GET, and nothing in the request says so. `TestThroughNginx` without
`proxy_cache_convert_head off` gets a stale write accepted. The server cannot tell, so the docs say it in bold.

## Diffs
The first version diffed whatever it was given. Timing go-udiff on random text showed the hole: two unrelated versions of 15 KB take 2 ms,
of 1 MiB 27 ms, of 4 MiB 186 ms, and of 4 MiB in two-byte lines 1.9 s (one run each), with a diff twice as long as the shard or more.
Past 1 MiB or 50,000 lines, and after a rewrite, the link now serves the whole content. It counts as the same read either way.

## Tokens
- A listing wider than a token's folders is refused, not filtered: its going stale, and its cursors, would reveal the hidden shards.
- The table is refreshed by the requests that use it, not by a goroutine. One request a second pays a read, and a tokenless node pays nothing.
- A miss waits for a fetch that began after it arrived. Answering 401 from the cache would fail an agent started right after its token was issued,
  and agents treat an error as fatal.
