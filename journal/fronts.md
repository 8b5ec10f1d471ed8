# Fronts: one path, and a package for each protocol

## The problem

One type, `httpapi.exchange`, served plain HTTP, S3, MCP and the operators. A review counted 183 methods in 46 files. The function that routed every request tested for rclone, for S3's
`Expect`, for a mount's query and for MCP's notices. The batch ended tools' writes, and the answer to a read asked whether it was for S3. So a change for one protocol could break the others,
and nobody could rewrite the hot path without carrying all four along.

## The design

Package `edge` has the shared path. It learns of a protocol in three ways.

| seam | what crosses it | used by |
|---|---|---|
| `Config.Match` | A head goes in. A kind, a handler and a front come out. It does not wait, and needs no connection. | all |
| `Exchange.Read` and `Exchange.Commit` | A `Read` or an `Intent`. Each is a plain value, with a function that renders the result. | plain HTTP, S3 |
| `Front` | Five calls at fixed steps: matched, identified, failed, refuse and answered. `Plain` has the defaults. | S3 uses four, MCP two, a mount one |

What only S3 needs of the shared path became data in the `Target`: that the request is signed, and which header has its key.

MCP did not fit. A post has several calls, with keys and cancellations in its body, and the node must find those even in a post that it refuses or that is pipelined behind another.
That is a matter of arrival, so it stays in `edge`. It sees a post through the interface `Calls`, and lends MCP the steps of a `Post`. MCP still begins its own reads and commits, since a batch has many.

## What lost

None of these was built.

| option | why it lost |
|---|---|
| A front is only `Parse` and `Render`, as the review proposed. | A handler reads its body between two checks, and each wait for it dates the commit. S3 must act before the sender is known, and as soon as a write fails, 40 ms before a held-back refusal is sent. |
| Each front embeds the exchange in a type of its own. | Every method stays in reach of every protocol, and a plain request allocates that type, or needs a second pool. |
| Each front is a `net/http` handler. | That costs a goroutine and a header map for each request; see [http](http.md). Only the operators' routes are served so. |
| The shared path keeps the table of routes. | It would import all four. |

Our first guess was that plain HTTP needed state for each request, for a steered read and for a take. Both became part of the function that renders, so its front is empty and takes no memory.

## Figures

| | before | after |
|---|---|---|
| methods of the exchange | 183 | 87, of which fronts can call 34 |
| allocations in `BenchmarkRoundTrip`, GET and PUT | 7 and 6 | 7 and 6 |
| its CPU for a GET, with the client and the kernel | 62 to 117 µs | 58 to 112 µs |
| the same for a PUT | 67 to 120 µs | 60 to 117 µs |

Those are five alternating runs of 100,000 requests, on a busy host. The spread hides any difference under a fifth. By reading, a plain request gains five indirect calls, and loses the tests for S3 and MCP at its later steps.
An MCP post gains one small allocation, for its front. The benchmark itself had come to panic, and was mended in both builds.

Every test of the server passed with only its names changed. The one that reaches into a batch now brings a front of 20 lines, which shows how little the path needs.

## For loops that own the connections

A loop can call `Match` on a head that it has not consumed. A route with no `Front` and the kind of a read or a commit of one shard is a candidate for it. Any other goes to `Exchange.route`, with nothing yet done.
The handlers of plain HTTP still take an `Exchange`. `restapi.Read` uses little of it but the head and the target, while `CommitOne` also reads the body through it.
