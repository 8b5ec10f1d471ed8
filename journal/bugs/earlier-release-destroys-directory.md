# earlier-release-destroys-directory

Status: fixed.

**Found by** the independent test of the operator's tools, by a model, before the change that caused it was released.

**How it showed.** After an upgrade, `6f358d0` was started again on the same directory. It opened it, stopped at the first session that had used a key, and set the data aside.

**Cause.** Sessions' records had gained a group of fields, and the directory's format was still 5.

**Fix.** The format is 6, and a directory is relabelled before anything else is written, so `6f358d0` refuses it and leaves it as it is.

**Cost.** The way back is a backup, as for any upgrade.

**Tests.** `TestAnEarlierFormatsLabelIsRaised` and `TestADirectoryInAnUnknownFormatIsRefusedUnchanged` in `internal/node`.
