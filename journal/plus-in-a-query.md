# A plus sign in a query

`?prefix=c++/` was decoded as a form, so it listed and recorded `c  /`, and a create under `c++/` made nothing stale.

| option | what it breaks |
|---|---|
| A plus is always a plus | `requests`, `URLSearchParams` and Go, which write a space so. |
| A plus is a space only if the slashes are escaped too | Encoders that escape neither, and send `my+notes/`. They would be misread in silence. |
| Refuse whatever the spelling does not settle | `my+notes/` and `a+b/`, though one of the two folders nearly always does not exist. |
| **Let the spelling settle what it can, and list both folders otherwise** | Chosen. It costs a second listing, and a needless rejection if the other folder is then created. |

Both listings are recorded, even when one is empty, because the agent may have meant the empty one. If both hold shards the answer is 400.

A session's name and an operator's `?name=` have nothing to look up, so an unsettled plus is refused there. That turns away a form-encoded `?run=task+17`, which used to work.
The alternative was that `?run=a+b` and `Agent-Session: a+b` name two sessions, of which the one that commits has read nothing.
