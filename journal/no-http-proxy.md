# No HTTP proxy by default

The setting later came to [name holders and networks](named-proxies.md), and a file for nginx ships again.

## The problem
We shipped [HTTP configurations](proxies.md) for HAProxy and nginx, with two headers of our own that told a node how long a request had been held, and whether it was a repeat.
Over a dozen bugs were fixed in them, one at a time. Then an audit by a model played two stale histories through the HAProxy file, and 60 of 60 stale commits were accepted.
The cause is the same in all of them: a node learns about arrival and delivery from the agent's TCP connection, and an HTTP proxy ends that connection.

## The options
In each history a session has a stale read, asks for the shard again, and commits its old plan without having seen the answer.
The answer, of about 20 KB, is left *unread* in an open socket, or *dropped* after 500 bytes, or the commit is *pipelined* behind the fetch.
The figures are stale commits accepted, of 30, on three real nodes on loopback that ask for proof by close, with HAProxy 2.6.12 and nginx 1.22.1.

| in front | unread | dropped | pipelined |
|---|---|---|---|
| HAProxy, `mode http`, with `--behind-http-proxy` | 30 | 30 | 30 |
| **HAProxy, `mode tcp`**, with or without the PROXY protocol | 0 | 0 | 0 |
| the same, before nodes asked for proof by close | 30 | 0 | 0 |
| nginx, `stream` | 0 | 30 | 0 |
| nginx, `stream`, `proxy_half_close on` | 0 | 30 | 0 |

We had expected any TCP relay to do. But nginx closes its connection to the node in good order when the agent resets its own, and so gives false proof. **No file ships for nginx.**
The HTTP files and the code that served them were last in `42a5c23`.

The price is that nothing repeats a request whose node has died. With two nodes killed in turn, 4 of 3,295 keyless appends lost their connection, and none was applied twice.

## A wrong guess: that `mode tcp` hides nothing
We then varied the dropped history.

| the client | direct | HAProxy | HAProxy, listed in `--balancers` |
|---|---|---|---|
| closes at once, or after 2 s | not run | 0 | not run |
| had sent `Connection: close`, as `urllib` does | 0 | 30 | 0 |
| calls `shutdown` and then `close` | 0 | 16 | 7 |

After `Connection: close` the node ends its side first. `strace` showed that HAProxy then answers the agent's reset with a plain `close`.

| cure | result |
|---|---|
| `option nolinger` | Still 30, and an honest client's write was refused. |
| The node never closes first where it asks for proof | Not built. A direct client that reads until the end of the stream would wait for ever. |
| The node delays its close | Not built. Any delay is a guess, and that client would pay it. |
| **The node lets the client close first, only behind a listed balancer** | 0 of 30. `urllib`, `requests`, `httpx` and curl had no rejection in 100 updates each. |

That wait was later [bounded, and given to HTTP/1.0 too](bugs/balancer-and-end-of-stream.md).
The third row of the variants stays: its two figures come from the same race, in which HAProxy passes on the shutdown before it sees the reset.
We had also taken the small socket buffers out of the file, and put them back. They keep a download of 1 MiB at the node, which sees it dropped even if the balancer is not listed.

## Which headers show a proxy
`Via`, `Forwarded`, `X-Forwarded-For` and `X-Real-IP` are not enough. An Envoy sidecar may add only `X-Forwarded-Proto` and `X-Envoy-*`, and two agents behind an imitated one shared a session and lost an update.
So whole prefixes count. Tracing headers and `X-Request-Id` do not, since clients send those themselves. Nor does HTTP/1.0, which nginx speaks by default, since some clients do too.

No agent repeats a request after a 400. So before a node refuses, it asks the leader whether the setting has just changed. All refused requests share one such question at a time.

A loop over the parser's iterator, and another over cookies, at first raised a GET from 3 allocations to 9. It is 3 again, and a test holds it there.

## The PROXY protocol
| option | result |
|---|---|
| The listener of `pires/go-proxyproto` | Not built. It wraps the socket, whose timestamps and TCP state date requests and show their fate. |
| **That library's parser, before TLS** | Chosen. Only a listed peer's connection pays for it. |
| Require the header from a listed peer | Not built. Commands on the balancer's own host, and `up`'s wait for its nodes, would then fail. A connection without a header gets no session from its address, so leaving it out is safe. |

## Addresses
An address proves nothing about how many agents have it, or how many addresses an agent has. We could have deleted `--session-from address`, but some launchers can set nothing else.
So the operator lists the networks where it holds. A cluster that stored the earlier setting has an empty list, and refuses those agents until it is given one.
We checked that on a directory of format 6: `no_session` at first, and after `cluster set` a rejection for the read made before the upgrade.
