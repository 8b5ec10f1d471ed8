# restore-brings-old-settings

Status: fixed.

**Found by** the independent test of backups, by a model.

**How it showed.** Observe mode was turned off while the follower was away. A restore to a later position brought it back without a word, and a stale overwrite was accepted.

**Cause.** Settings were in no record. A segment had those of the time when it was fetched, and a moment inside it got those of the segment before. A base had those of a little after its position.

**Fix.** From version 8 the leader notes in the map after which position, and at what time, each set of settings began. A segment is cut there, and says that its settings hold for all of it (archive version 6).
A change also takes a position, so an idle cluster's last change reaches the backup. A base or a segment is made again if the settings changed meanwhile.

For other segments the restore knows the settings only at the end of one that reached the present. Anywhere else it takes the last that are known, turns observe mode off, and says so.
It does that even if both ends observe, since the mode may have been off in between. The three other settings that can let a stale commit through get their strict value if the two ends differ.
If both ends agree they are kept: to force scope `session` on every such restore would reject many honest agents, for the sake of two changes within one segment.

**What did not work.** A system shard that is written after each change would have needed no new format. But it is not atomic with the change, so we did not build it.
Our first version chose the settings by position alone. A time between a change and the next commit resolves to the position before that commit, which has the earlier settings. The test found that.

**Cost.** The map grows by about 110 bytes for each change, up to 128 changes or 32 KiB. A follower that is away for more gets the earlier kind of segment. Each segment asks the leader twice for the settings, in place of once.

**Test.** `TestEachMomentHasItsOwnSettingsThoughTheFollowerWasAway` in `internal/cli/transfer` failed before. `TestWhereTheBackupCannotSayTheRestoreEnforcesAndSaysSo` in `internal/cli/continuous` has the earlier segments.
