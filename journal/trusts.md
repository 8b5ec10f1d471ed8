# Trusting a company's issuer

## The problem
A company's workloads already have JWTs, and Readgate gave those 401. In a trial, a proxy checked them and swapped in one shared token, which took the proxy's weaker promises with it.
Exchanging each JWT for a token of ours filled the table at 16,709, which 5,000 agents with hourly tokens reach in four hours.

## Where the trust lives

| option | verdict |
|---|---|
| Flags on each node | Nodes could disagree about a JWT's holder, and so about its session. That is a missed read. |
| A setting of the cluster | It would need its own revocation, its own check at the leader, and its own rules for restores and epochs. |
| **An entry in the table of tokens, whose secret nobody learns** | All of those exist for tokens. A JWT gets a copy of that entry's grant, with an earlier expiry. |

A holder for each subject, made from a claim, was left out. Holders are put in epochs and registered, so they would be the thing stored for each identity. The task names the session, as before.

If two trusts with different holders match, the JWT is refused. Choosing one would move a live session to the other holder, with no reads, on the day when the first was revoked.
The same move [came with a change of group](bugs/refreshed-jwt-changes-holder.md), so only the claims that name a client may now tell holders apart.

## Where the keys live
The library's own key set keeps keys in memory, and fetches them again only for a signature that it cannot check. So a node that restarts while the issuer is down locks everybody out, and a withdrawn key can work for ever.
We keep the keys in the entry instead, and use the library for discovery and for the checks. A node that finds different keys writes them to the table.

## What a request pays
`BenchmarkKnown`, for a JWT of about 1 KB that has been checked, on a busy machine:

| | ns |
|---|---|
| an issued token | 137 to 152 |
| a JWT, with a digest of its end as the key, looked up twice | 634 |
| a JWT, with its end itself as the key, looked up once | 261 |

So a JWT still costs a tenth of a microsecond more, in a request of about 60. The key is the last 32 characters, which nobody can guess, and a fast hash of the rest.

## What I had not foreseen
A node matches a commit that it could not identify with its retry by a hash of their token and session. Our tokens last for months, but a JWT may change between the two, and the retry would then not be dated by its first copy.
So that hash takes the JWT's issuer and subject. It cannot check them, and a forgery could therefore cause a needless rejection. We prefer that to a wrong accept.

## Tried with a real issuer
Kubernetes' API server ran on loopback, with three nodes. A service account's token worked as a Bearer token, as a password and in the URL, and another namespace or audience got 401.
Known keys worked with the API server killed. After it returned with an ECDSA key in place of its RSA one, the new token went on in the same session, whose stale commit was rejected, and the old token got 401.
By default Kubernetes shows its keys only to its own accounts, so the manual names the binding that is needed.
