# revert-misses-sessions-of-an-epoch

Status: fixed.

**Found by** the independent test of backups, by a model.

**How it showed.** `revert --session planners/rogue` said that the session had changed nothing, and exited 0, once its epoch was retired. So it did for a holder with an epoch of its own, if the operator used no token.

**Cause.** `holder/name` was translated to the holder's present epoch, by a table that was reached through the caller's token.

**Fix.** For the record of commits, `holder/name` and `holder/*` match in every epoch. The node asks replicas for the sessions that begin with the holder's name, and compares the rest itself. `why` takes the present epoch from the server's table, fetched for the request.

**Not taken.** A filter that replicas apply would be a new message, and the bug would stay until `finalize`. Asking for each epoch's name needs the holder's past epochs, which a table of version 7 does not have.

**Cost.** In a cluster that has had an epoch, a query for one session asks every partition and moves all its holder's commits, like one for `holder/*`. In any other it costs two more reads of the table for each page. Neither was measured.

**Tests.** `TestAnOperatorFindsASessionInEveryEpoch` in `internal/cli/transfer`, and `TestAnOperatorWithoutATokenFindsASessionOfAnEpoch` in `internal/server/httpapi`.
