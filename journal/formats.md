# Directories that a build cannot read

## The problem
The first builds wrote `node.json` without a checksum. A later build took that for damage, set the data aside and wrote a new label, after
which neither build would start.

## Damage, or another format?
Refusing every label that fails its checksum is simplest, but then one flipped bit would need an operator, where the node now copies from its peers.
So a label is damaged if it is not JSON, if it names a known format, or if its checksum fits a known format's number. Any other is
refused. A test flips each bit of a label, and none passes for an unknown format. The check also comes before the `ledger` file is made
and before `up` rewrites its record: on directories of `a33ee10` every file's hash was the same after the refusal, and that build started again.

## What could be deleted
Less than expected. The move of the log out of Pebble is gone. But the migration rewrote only the log's container, so a directory in
format 4 may still hold a snapshot without ledgers, a prune of one session, or a pruned name with a whole state. Their readers stay,
and `format4-from-1.zip` is such a directory.

## Adding fields
The codec is positional. An added group of fields opens with its number, so that groups are independent, an absent one costs no byte, and a
message that is a byte short or long is still refused. That works only at the end of the input, so the map nests its additions.
