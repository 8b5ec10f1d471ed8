# Proxies in front, and being one

The HTTP configurations that this entry describes were [later removed](no-http-proxy.md). Being the agents' proxy stays.

## The problem
Behind HAProxy's defaults, or nginx with a cache, a client that hung up on a held GET was taken to have read it, and its stale write got 200.
nginx also repeated a PUT on the next node, so that one write made two versions, or was applied and then told "Nothing was written".
`internal/verify/faulttest/proxy_linux_test.go` shows both. With the lines on hang-ups and keys taken out of the shipped files, the stale write got 200 behind
both proxies, and killing two nodes in turn applied 5 of about 4,500 keyless appends twice. With the lines in, it applied none of about 4,600 twice.

## A key for agents that send none
| option | result |
|---|---|
| The proxy sets `Idempotency-Key` where it is missing | Not built. A commit with a key is not called off by a hang-up, and this agent could never ask for its outcome. |
| The node takes `X-Request-Id` as a key | Not built. It needs no configuration behind Envoy, but an agent may send one value for a whole task, and its second equal append would be lost. |
| The proxy repeats nothing | Right, but an agent that never retries then fails on every node's death. |
| **A header of the proxy's own** | Chosen. The proxy always sets it, the agent's key comes first, and a hang-up still calls the commit off. |

The first version failed the checker under load: "a replay is wrongly marked". HAProxy had repeated a commit that had the agent's own key, and the agent
saw `Idempotent-Replayed` on a request that it had sent once. Having the proxy strip the header would have been wrong whenever the agent had retried too. An outcome
already stores the ID of the request that made it, so that a gateway's own resend is no replay. That ID is now derived from the proxy's key, which is exact.

## What the node can do behind a careless proxy
I guessed that HAProxy, which without `abortonclose` finds a closed client only by writing to it, could be made to find out in time. The node sent a long-held answer
without its last byte, waited a round of Raft, and looked for a hang-up again. The stale write still got 200. Against a bare socket, HAProxy 2.6 had not closed its side
a second after being given one, two or three pieces of an answer. The code is in the commit "Ship configurations for HAProxy and nginx that keep the promises", and the next one removes it.

What is left is a sentence: the rejection of a keyless commit that came through a proxy says that the change may be there already.

## Being the agents' proxy
`HTTP_PROXY` sends a plain request with an absolute URL from curl, `requests` and `urllib`. Node's `undici` sends CONNECT even for `http://`. So a CONNECT to a named host is
answered with 200, and the connection goes on as before, remembering the host and the credentials. Nothing dials, so there is no way to forward by mistake.

The Basic user name is ignored where the proxy's credentials or the connection name the session. A fleet's old user name would otherwise either contradict that name, or
put all of its agents in one session.

## Dating a request that a proxy has held
The shipped files later came to say how long they have held each copy of a request, which took a second stage in HAProxy and a named location in nginx.
[proxy-repeat-is-new-arrival](bugs/proxy-repeat-is-new-arrival.md) has the design and its cost.
