# What MCP adds to an accept

## The problem
An accept of the `closed` workload is nine reads and 1.2 commits, of 15 KB on average. Through MCP it cost about 250 µs more than over plain HTTP.
A profile of three nodes gave, in µs for each accept: parsing the message 64, decoding the arguments 67, escaping content 70,
joining its pieces 23, the heading 17, and checking that content is text 11. A commit's content was scanned three times, a byte at a time, and copied twice.

The limit is about 40: one vectored pass over 150 KB, and ten small messages parsed.

## The candidates
Each figure is µs for 15 KB, on one core of an EPYC. "Prose" has a line break in 90 bytes, "JSON" a quote or a line break in five, and "Chinese" three bytes to a character.

| to escape | prose | JSON | Chinese |
|---|---|---|---|
| our own loop, by words | 5.4 to 7.3 | 26 | 6.5 |
| go-json-experiment | 22 | 46 | 34 |
| segmentio/encoding | 25 | 50 | 39 |
| bytedance/sonic | 2.1 | 22 | 2.1 |
| **goccy/go-json's `jsontext`** | 1.8 | 8.7 | 3.1 |

| to decode a call that writes it | prose | JSON | Chinese | a call of `read` |
|---|---|---|---|---|
| go-json-experiment | 48 to 53 | 64 to 75 | 92 to 98 | 0.9 |
| segmentio/encoding | 97 | 91 | 108 | 0.5 |
| tidwall/gjson | 53 | 96 | 80 | 0.3 |
| valyala/fastjson | 3.8 | 44 | 3.5 | 0.4 |
| bytedance/sonic, checking strings | 13 | 21 | 21 | 0.5 |
| **goccy/go-json's `v2`** | 12 | 55 | 60 | 0.3 |

fastjson is fastest on prose because it checks neither UTF-8 nor escapes, so we would have had to. Sonic makes machine code at run time, only for the versions of Go that it knows,
and does not refuse a name that comes twice. goccy's `v2` has the interface and the rules of the library that we used, so every refusal could stay as it was.
Our own escaper is gone. The swarm, the simulation and the tests keep the first library, so that a fault of one does not hide on both sides.

Parts, patches and merges later moved to goccy's too, so a node has one library beside the standard one. In four alternating runs on a busy machine neither was faster: a pointer in 64 KiB took 179 to 322 µs before and 239 to 371 after, and a patch of 14 KB 91 to 180 and 112 to 135.
Half a million fuzzed texts gave the same tokens, offsets and pointers in both.

## What each step gained
`BenchmarkCall` in `mcpapi` times a whole call against a gateway that costs nothing. These are single runs with 15 KB of prose, in µs, on a busy machine.

| step | read | commit |
|---|---|---|
| before | 15 | 76 |
| only the imports changed | 8.9 | 52 |
| content decoded as a plain string; the library's escaper; the message and its arguments' buffer reused | 3.9 | 12 |

We guessed that changing the imports would do. But a type that decodes itself gets the library's slow tokenizer, and the library first scans the value to learn whether it is a name.
Three alternating runs gave 9.8 to 14.5 against 4.3 to 4.8 for a read, and 51 to 93 against 17 to 32 for a commit. A read of Chinese went from 22 to 28 down to 5 to 7,
of which the check for text had been half: the standard library is vectored only for ASCII, so `charset.Decode` now uses segmentio/asm.

## On a cluster
The aim of 80 µs has not been shown. By the benchmark above, an accept's calls went from about 230 µs to about 60. On three nodes they cost more, since their memory is cold.
In profiles, parsing, decoding, checking and escaping were 18 and 20% of the CPU before, and 10 to 12% after. Some of that is the first touch of a body, which plain HTTP pays for in the kernel.

Whole runs on a crowded machine could not settle it. There plain `closed` took 740 to 1,220 µs an accept, and eight runs of MCP took 25, 100, 190, 200, 240, 250, 320 and 360 more than the plain run before each.
The swarm needs twice the cores for MCP and had too few, so those runs also made fewer accepts over which to spread the ticks. It needs a quiet machine.

What is left, in µs for each accept in the last profile: decoding the arguments 44, much of it a new buffer for the content; escaping 30; parsing 25; checking that content is text 22,
which the escaper does again; and the heading and the test for base64, 6 each.

Later, on a quiet machine, six pairs of checked runs at about 7,000 accepts a second gave 156, 177, 208, 258, 276 and 292 µs more than plain HTTP.
A profile on a busy one had these shares of the servers' CPU: escaping 4.7%, decoding arguments 4.1, parsing 1.8, and 1.6 for the `TCP_INFO` that dates the request after one with a body. Nothing else reached 1%, so no local change was made.
Two ideas are untried. A batch composes all its answers before it writes any, so each is escaped into a cold buffer of its own, and one warm buffer might do. And a commit's content is scanned twice, with its message and as an argument.

## What it costs elsewhere
The library decodes from a copy of its input, and keeps that buffer in a pool however large it has grown. One commit of 16 MiB on each core would stay in memory for good.
So text of over 1 MiB is decoded as a stream. That takes 4.4 ms a megabyte where the old library took 3, and makes five times the garbage. A decoder over a `bytes.Buffer` was no better.

## Odd input
A fuzzer gave the same bytes to the old packages and the new, as a post and as the body of `/v1/commits`, with and without the stream.
It compared the calls that reached the gateway, the keys, the status and the answer, for about a million inputs. Two things differ.
The cause of a syntax error is sometimes worded otherwise, and may name an earlier byte. And U+0008 and U+000C are now escaped as `\b` and `\f`.
