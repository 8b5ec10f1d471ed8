# tokens-in-the-clear

Status: fixed.

**Found by** the project, which documented it, and the review of the manual, by a model, which listed it as a leak by default.

**How it showed.** `cluster init --address 10.0.0.1`, `cluster join` and the chart required a token on every request, and served plain HTTP. So every token crossed the network readable, the admin token and a rotation's new one too.

**Cause.** TLS for agents was an option, and nothing asked for a choice. Traffic between nodes already needed `--insecure-peers`.

**Fix.** `init` and `join` refuse a `--listen` off loopback with no `--tls-cert`, before they write anything, unless they are given `--insecure-agents`. The chart refuses to install without `tlsSecretName` or `insecureAgents`.
It also refuses an upgrade that would take TLS from a release which has it, as one with forgotten values would.

**What lost.**
- The check in `readgate node`. Every existing home would fail at its next start, and a key in `node.toml` to allow it would stop the earlier binary in a rollback.
- A certificate from the cluster's own authority by default. Agents cannot be changed, and would not trust it. A rotation would also replace that authority under them.
- Taking any explicit `--listen` for consent. It says where, and nothing about tokens.

**Cost.** Scripts that set up hosts need the flag, or `READGATE_INSECURE_AGENTS=true`, which earlier builds ignore. A tool that renders the chart with `helm template` makes every release look new, so it needs the value for an existing one too.

**Tests.** `TestAHomeSendsTokensInTheClearOnlyIfItsOperatorSaysSo` in `cmd/readgate`, and `TestOnlyAReleaseThatHadNoTLSGoesOnWithoutItUnasked` in `internal/verify/charttest`.
