# cut-chain-replaces-good-certificate

Status: fixed.

**Found by** the independent test of rights, by a model.

**How it showed.** A file with a certificate and its intermediate lost its last 200 bytes. The node logged `certificate loaded`, and new clients could not verify it.

**Cause.** `pem.Decode` skips a block that has no end or does not decode, so `tls.X509KeyPair` saw a sound file with one certificate.

**Fix.** A file is refused if it has more lines that begin or end a block than its decoded blocks account for. A last line that is only the start of such a line counts too.

**Siblings.** The key's file and the clients' authorities get the same check. A cut there dropped an authority, and so locked its agents out.

Three more were found later. An authority that had lost a whole line still decoded, and was skipped, so a certificate's block must now be one whole DER value.
A file whose end was zeros, as after a crash, was taken, and so was one that was cut within the text between two blocks. Neither now replaces the files in use. A node still starts with them, since they may be whole.

**What is left.** A file that ends exactly between two blocks is byte for byte that of an operator who has dropped an issuer on purpose, so it is taken.

**Cost.** A node does not start with such a file, as with any other that it cannot use.

**Test.** `TestAFileThatIsCutWithinALaterBlockIsRefused` in `internal/cli/credentials` cuts at every byte. `TestDamageThatLeavesWholeBlocksReplacesNothing` has the others.
