# redirect-fakes-success

Status: fixed.

**Found by** the independent test of reported faults, by a model.

**How it showed.** Behind a front end that answers 301, `put`, `rm` and `token issue` exited with 0 and had done nothing.

**Cause.** Go's client follows a 301 or a 302 with a GET. The same paths answer a GET, and that answer was decoded as the result.

**Fix.** The commands' one client follows a redirect only if the method, path and query stay the same. Any other answer from 300 to 399 is an error, which names the new scheme and host.

**Siblings.** `get` would have printed a login page as the shard. A 307 that cannot be followed, because its body is a stream, passed for success.

**Cost.** A front end that redirects to another path can no longer be used as `--url`.

**Tests.** `TestARedirectIsFollowedOnlyIfTheRequestStaysTheSame` in `cmd/readgate`.
