# tls-record-dated-by-last-read

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model, by reading the code.

**How it showed.** Only in a test with a stand-in for the socket. A request whose first TLS record took several reads was dated by the last of them. With a stall between two, a fetch could excuse it.

**Cause.** TLS shows nothing of a record until it is whole, and the socket tells the time of its last read.

**Fix.** The layer under TLS keeps the time of the first.

**Cost.** None.

**Test.** `TestRequestIsDatedByTheFirstOfTheReadsThatItsRecordTakes` in `internal/server/httpapi`.
