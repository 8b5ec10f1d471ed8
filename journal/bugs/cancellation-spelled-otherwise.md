# cancellation-spelled-otherwise

Status: fixed.

**Found by** a check of the manual's warnings against the real programs, by a model.

**How it showed.** A client cancelled the call `12` as `12.0`. It got 202, the ignored read replaced a stale one, and the old plan was accepted.

**Cause.** A number was hashed as it was spelled.

**Fix.** It is spelled by its exact value first. A `requestId` that no call can have, such as `null`, gets 400 in place of 202.

That first fix missed the string `"12.0"`, as the independent test of it found. A notice now cancels by its text and by its value, where those differ. To hash such a string by its value would have lost its cancellations while builds are mixed.

**Cost.** Plain integers and strings hash as before. While builds are mixed, a call whose own ID is spelled like `12.0` can be cancelled only at a node of the build that served it.

**Test.** `TestACancellationNamesItsCallByValue` in `internal/server/httpapi`.
