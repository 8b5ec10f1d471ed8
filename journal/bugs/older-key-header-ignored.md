# older-key-header-ignored

Status: fixed.

**Found by** a trial of real clients, by a model.

**How it showed.** Go's client repeats a POST that has `X-Idempotency-Key`, and an append was made twice.

**Cause.** Only `Idempotency-Key` was read.

**Fix.** That header and `Repeatability-Request-ID` are other names of the key, on every route that commits.

**Cost.** A client that sends one fixed value with different commits now gets `key_reused`.

**Tests.** `TestEveryNameAndFormOfAKeyIsTheSameKey` in `internal/server/httpapi`.
