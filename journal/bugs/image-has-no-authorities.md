# image-has-no-authorities

Status: fixed.

**Found by** reading the Containerfile, by a model.

**How it showed.** It was not run. The image had no certificate of any authority, so a backup from it could verify no S3 endpoint over HTTPS.

**Cause.** The image starts from `scratch`, and the binary has no authorities of its own.

**Fix.** The image gets the build stage's `ca-certificates.crt`, at the first path where Go looks.

**Cost.** About 200 KB.

**Test.** `TestTheImageHasThePublicAuthorities` in `cmd/readgate` reads the Containerfile. No test builds the image.
