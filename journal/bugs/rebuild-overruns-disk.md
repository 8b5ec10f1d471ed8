# A rebuild fills a small disk, and the node stops

Status: fixed.

**Found by** rebuilding a node on a disk of 1.2 GB, beside peers that kept 1.5 GB of old versions.

**How it showed.** In one of two runs the node stopped with "no space left on device". It should have stopped fetching at its reserve, and dropped old versions.

**Cause.** A node looks at its free space every 50 ms while commits' bodies arrive. Bodies that it fetched did not count as arrivals, so it looked once a second. A rebuild can write more than the reserve in that time.

**Fix.** Fetched bodies count too. In three more runs the node was ready after 14 to 15 s, with two thirds of its disk in use.

**Test.** `TestARebuildStopsAsSoonAsTheDiskIsNearlyFull` in `internal/node`.
