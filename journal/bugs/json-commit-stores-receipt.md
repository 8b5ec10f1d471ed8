# json-commit-stores-receipt

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** The rejection of a JSON commit said to begin the text with the receipt, "which is not stored". It was stored, and teammates' PUTs of that text then got 400.

**Cause.** The line was cut from the start of the JSON body, which chose the advice for a PUT. Only MCP cut it from each write.

**Fix.** One function cuts it from every text in JSON, for both fronts. A JSON commit's rejection names the member `receipt`.

**Siblings.** Appends and inserts stored the line, and so did a PUT with two such lines. An S3 client that cannot echo gets 400 for one.

**Test.** `TestNoReceiptIsStored` in `internal/server/httpapi`.
