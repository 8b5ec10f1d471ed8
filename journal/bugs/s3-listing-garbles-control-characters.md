# s3-listing-garbles-control-characters

Status: fixed.

**Found by** the independent test of the front ends, by a model.

**How it showed.** A listing with no `encoding-type` showed U+FFFD for a control character in a key, and so named an object that does not exist.

**Cause.** Go's XML encoder replaces what XML 1.0 lacks.

**Fix.** Such a page gets 400, which names `EncodingType`. We did not write character references, which are illegal in XML 1.0 too, and fail in strict parsers with no hint of the cause.

**Cost.** A client must ask for URL encoding to list such a folder.

**Test.** `TestAnS3ListingGarblesNoKey` in `internal/server/httpapi`.
