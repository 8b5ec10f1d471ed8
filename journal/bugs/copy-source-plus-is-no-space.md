# copy-source-plus-is-no-space

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** A CopySource of `team%2Fplan+b`, which is Go's `url.QueryEscape` of `team/plan b`, copied `plan+b`.

**Cause.** A plus was always a plus sign.

**Fix.** It gets 400, unless `%20` or `%2B` shows what its writer means. It cannot be taken for a space: Go's `url.PathEscape` of `team/plan+b` gives the very same bytes.

**Cost.** Callers of either function must write `%20` or `%2B`.

**Test.** `TestAPlusInACopysSourceIsNotGuessed` in `internal/server/httpapi`.
