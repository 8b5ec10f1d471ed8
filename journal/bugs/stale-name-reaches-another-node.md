# stale-name-reaches-another-node

Status: fixed.

A node that dialled a peer's name did not check which node answered. If DNS was stale and another node had been given that IP, the wrong node got the peer's frames.
The peer's own connections were then refused as those of a second host with its address. So the two could not talk.

A dial now fails if another known node answers, and [tries the IP at which the peer was last heard](../containers.md#stale-names).

Test: `TestNodesFindEachOtherThoughTheirNamesAreStale`.
