# advice-fails-the-scrape

Status: fixed.

**Found by** reading the collectors, after a node answered 500 at `/metrics` in an overloaded run of `fleet`. That answer's body was not kept, so it may have had another cause.

**How it shows.** `/metrics` answers 500, with no figures at all, for as long as a wasteful shard is advised both to be declared and to have a stamp.

**Cause.** Both pieces of advice have the remedy `merge`, and so made the same series of `readgate_shard_waste_advice`. Prometheus's client then fails the whole scrape.

**Fix.** There is one series for each remedy, with the larger share.

**Test.** `TestARemedyThatIsAdvisedTwiceIsOneSeries` in `internal/server/metrics` failed before.
