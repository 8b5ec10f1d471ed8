# nameless-client-taken-for-s3cmd

Status: fixed.

**Found by** the independent test of the fixes to the front ends, by a model.

**How it showed.** A program that signed its own requests, sent no `User-Agent` and kept its connection was rejected however often it read again.

**Cause.** s3cmd was known only by having no name, and no spaces in its signature. So the program's reads waited for the end of a run that never ended.

**Fix.** s3cmd is also known by its `Accept-Encoding`, its storage class and the order of its headers. A program may still send all that. But s3cmd never reads again by itself, so a connection with no name is no longer followed once it has had a rejection.

We first took s3cmd to sort all its headers, as its source suggests. A trace showed that it does so only when it transfers a file.

**Cost.** A program that looks just like s3cmd may have one needless rejection on each connection.

**Test.** `TestAProgramWithNoNameGetsThroughByReadingAgain` in `internal/server/httpapi`.
