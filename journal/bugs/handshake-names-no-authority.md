# handshake-names-no-authority

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** With `--tls-client-ca`, a Go client that held two certificates showed the wrong one, and got `tls: bad certificate` on every connection.

**Cause.** `ClientCAs` is fixed once a server has started, so it was left unset to let the file be reloaded. But that field also gives the names by which a client chooses.

**Fix.** Each handshake gets a configuration with the present authorities. Such a configuration replaces the server's own, so `http1` applies its settings to it too; otherwise no protocol would be agreed.

**Cost.** Two copies of the configuration for each handshake, only with that flag. Names that take over 30 KiB are still not sent, since some clients refuse so long a message.
A client that chooses by names, and has no certificate that fits, now shows none. It is served like any other without one, where its handshake used to fail.

**Test.** `TestClientCertificateNamesTheSession` in `internal/cli/credentials`.
