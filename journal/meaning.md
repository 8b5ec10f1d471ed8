# A write that means something else

## The problem
Agents are written for other services, and HTTP lets a server ignore what it does not know. Readgate did, and stored the body. Real clients on three nodes got these answers:

| client | sent | 42a5c23 | now |
|---|---|---|---|
| Java's `HttpURLConnection` | POST with `X-HTTP-Method-Override`: PATCH, DELETE, GET | 200; the shard ends up empty | 400 |
| curl | `--data-urlencode` or `-F`, at a mount | 200; the form is the document | 415 |
| curl | two POSTs to one path of a mount | 200; the first item is gone | 422 |
| the AWS SDK for JavaScript, less its `x-id` parameter | CopyObject | 200; an empty shard | 400 |
| axios 1.23 with axios-retry 4.5, urllib3 2.7 and 1.26 | a streamed PUT while two nodes are paused, with and without a key | 200; emptied, 18 of 18 | 400, 18 of 18 |

## A list of what matters, or of what does not
Refusing every header that is not known would be complete, but agents send tracing, authentication and vendors' headers without end, and cannot be changed.
So [one table](../internal/server/meaning/table.go) lists what changes a write's meaning. A store's header that is not in it is still ignored.
At a mount every query parameter is refused, as before. Under `/v1/shards` only those in the table are, since programs add cache busters.

A method override is refused and not obeyed: an arrival is noted by the method on the wire before a request is routed, and PATCH is not served anyway.

## The audit
The rows for other stores' headers were written from knowledge of their APIs. Only the clients above, and the npm package `webdav`, were run.

| field | before | now |
|---|---|---|
| `Content-Encoding`, `Content-Range` | only the first line was read | every line and every member |
| `aws-chunked` shown only by `X-Amz-Content-Sha256`; `Content-Transfer-Encoding` | stored with its framing | 415 |
| `multipart/form-data`; patch types | stored | 415 |
| `text/x-diff` over a shard of another type | stored | 422. A shard may itself be a diff. |
| `Range`, offsets, resumable and multipart uploads, `?acl`, `?tagging`, dry runs | stored as the whole | 400 |
| digests | ignored | checked. This also stops a stream that was partly spent. |
| other stores' conditions, `If-Unmodified-Since`, WebDAV's `If` and `Overwrite: F` | ignored | 400 |
| `If-Match` on `/mcp`, a reset or an operator's route; an `If-None-Match` that cannot be read | ignored | 400 |
| `X-Idempotency-Key`, `Repeatability-Request-ID` | ignored | the key |
| a key sent twice and joined by a comma; with parameters; in the query | another key, or none | the same key; 400; 400 |
| any of these in an announced trailer | dropped | 400. One that is not announced is dropped, as RFC 9110 allows. |
| a JSON-RPC member given twice | the last won | 400 |
| `Mcp-Method`, `Mcp-Name`, `MCP-Protocol-Version` | ignored | must agree with the body |
| a write's member that is repeated, unknown or in another case | 400 | the same |
| two lengths, two different types, a transfer coding other than chunked | 400 | the same |
| `X-Request-Id`, `Prefer`, `Accept`, users' metadata | ignored | the same. Tracers use one request ID for many requests. |

## The cases that no header decides
**A spent stream.** We expected every spent retry to be an empty chunked body, as urllib3's is. axios sends `Content-Length: 0`, because Node adds a length when a request ends
before any data. That is exactly a request to empty the shard. So a node also remembers each streamed write that has had no final answer. Refusing every empty PUT
would be complete, but breaks `curl -d ''`. So we refuse it only where the head shows that Node added the length: there a needless refusal is the lesser harm. See [spent-stream-empties-shard](bugs/spent-stream-empties-shard.md). An empty chunked body creates nothing either, since the client would believe its content stored.

**A form.** curl, urllib and axios give the form's type to any body. So a mount refuses only a body that has the type and a form's shape: `name=value` with no white space.

**A POST at a mount.** At first it could replace what its session had fetched, but not what it had only written. An agent that GETs a collection and then POSTs an item sends the same requests, and lost the collection.
So it now replaces nothing unless the operator says so: see [the bug](bugs/posted-item-replaces-collection.md).

**What `read` adds.** Stripping a heading would damage a document that starts with such a line, so it is refused, with a way to insist. A line about another shard counts
only if the session holds that very version. Base64 is refused only over a shard that is not text, since keys and hashes look the same. A model that copies base64 to a new shard,
and does not give `encoding`, stores the letters.

## The cost to a plain PUT
`BenchmarkPlainPut` has seven headers, and includes finding the key. The last two rows alternated on idle cores.

| design | ns | allocations |
|---|---|---|
| range over the parsed headers | not timed | 10, since the library's iterator is not inlined |
| look up each raw line's name | 688, 760, 689 | 0 |
| first rule a line out by its first letter and length (kept) | 476, 467, 449 | 0 |

It replaces three look-ups of single headers, which took 120 to 125 ns.
