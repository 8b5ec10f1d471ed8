# nginx-compresses-html

Status: fixed.

**Found by** the independent test of clients, by a model, on `1768d0bc`.

**How it showed.** Under Debian's `nginx.conf`, the GET of an HTML shard came back compressed, with a weak `ETag` and no length. No client that was tried got wrong bytes.

**Cause.** The shipped file inherited `gzip on`, and nginx ignores `no-transform`.

**Fix.** The file says `gzip off`. The tests' outer configuration now has `gzip on`, as Debian's does.

**Test.** `TestNginxCompressesNothing`.
