# The database's size could be negative

Status: fixed.

Pebble 2.1 counts its local files of values from zero each time that it opens, and takes off each file that it deletes. So after a restart `database_bytes` left out the older files, and went below zero once those had gone.
It is now made from the sizes that the manifest has. Nothing but the metric and the status used it.

Test: `TestTheSizeCountsFilesOfValuesFromBeforeTheOpening` in `internal/storage/pebbledb`.
