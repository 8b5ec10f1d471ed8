# ordinary-mcp-clients-refused

Status: fixed.

**Found by** a check of the manual's warnings against the real programs, by a model.

**How it showed.** `/mcp/` got 404. Every call from n8n failed, since it adds arguments of its own.

**Cause.** The route had one spelling, and every unknown argument is refused.

**Fix.** Both spellings are routes. Beside a `toolCallId`, n8n's four arguments are left out. Any other unknown one is still refused, and so is an `action` that a model may have meant.

**Cost.** A search of the arguments' bytes for each call.

**Test.** `TestOrdinaryMCPClientsAreServed` in `internal/server/httpapi`.
