# import-misses-wide-json

Status: fixed.

**Found by** a model that compared the code with what Go's `mime` package promises.

**How it showed.** An imported UTF-16 `.json`, `.yaml`, `.toml`, `.sql` or `.sh` file got no charset. MCP showed it in base64, and an edit got 422.

**Cause.** `charset.Guess` corrected only a type that claimed UTF-8, and Go adds that claim only to `text/` types.

**Fix.** Any `application/` type but `octet-stream` gets the charset of its content's byte-order mark, if the content then reads as text. A list of textual types would always lack some. The mark alone is not enough, since binary data can begin with the same two bytes.

**Tests.** `TestImportClaimsNoCharsetThatAFileLacks` in `internal/cli/transfer`, and the table in `internal/base/charset`.
