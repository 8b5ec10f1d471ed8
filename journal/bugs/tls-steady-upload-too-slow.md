# tls-steady-upload-too-slow

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** Over TLS, a PUT of 20 KB on a link that carried 300 bytes every 0.1 s got 408. Without TLS it got 200.

**Cause.** A client may pause for 4 s, and that deadline was set for each read of the decrypted stream. Such a read returns only when a whole record of up to 16 KiB has come.

**Fix.** While a request is being read, any bytes on the socket under TLS move the deadline. The minute for the whole request holds as before.

**Siblings.** The reader of chunks hid progress in the same way (chunked-upload-reserves-limit). The handshake has a fixed 8 s, which suits its few kilobytes.

**Cost.** None for a request that has arrived whole.

**Test.** `TestAnUploadUnderTLSIsTooSlowOnlyIfItsBytesStop` in `internal/server/httpapi`.
