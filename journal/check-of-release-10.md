# The last checks of release 10

All were run by models, on eight cores that other work kept busy. So none of them proves a time.

## Clients' records under faults

The checker's author had written none of the product. Its agents believe only what they were shown, and each episode makes all the changes of its own shards.

| build | what ran | result |
|---|---|---|
| `1768d0bc` | 14 runs, 695,000 requests, 116 faults: TLS, observe mode, vouches, pruning with a group, revoked tokens, power cuts | No lost commit or new stale accept. A follower of the feed was rejected until it got the rejection's `link`. |
| `183c581c` | 5 of those scenarios, 336,861 requests | One flag, which was the checker's mistake: in observe mode a stale PUT whose client had hung up was applied, and the checker still expected the line that it overwrote. |

The second run counted these known stale accepts, which it provokes: 23 of kb7, 7 of kb9 and 2 of kb12.

`bench/independent` passed `roll3`, `h3`, `vl3` and `n3` with reduced loads. `t3` and `gp4` failed on 429s and a slow failover at a load of 30 to 75, and `t3` had one stale retry that was not traced. See [its excuses](exact-excuses.md).

## Upgrades

With the real releases, before the last fixes: four clusters went up from `4921c91d`, back, up and through `finalize`, and one took 41 faults with its builds mixed. Twelve directories and six backups of formats 4 to 9 opened whole.
That test found [one bug](bugs/empty-new-node-finalizes-version-8.md).

On the last change of the product, `roll3` went up from the real `4921c91d`, back, up and through `finalize`, with 351,977 requests. **It failed on four needless rejections**, of two long sessions, before `finalize`.
They have the form of [reserve-rejects-child](bugs/reserve-rejects-child.md), whose fix waits for that, and were not traced. Nothing else was flagged.

## The package

The Debian package of `183c581c`, for x86-64 only, was unpacked outside the checkout, and ran the README's example. It was not run under systemd.
