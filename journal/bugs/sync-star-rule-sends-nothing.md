# sync-star-rule-sends-nothing

Status: intended.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** With `shared/*` in `.gitignore`, a sync of `shared` sent no new file, and said nothing. With `shared/` it sends them.

**Why it stays.** That rule ignores each file, and not the folder. It also begins a list of exceptions, as in `docs/*` and `!docs/*.md`, where to pass over it would upload secrets. Sync now says at its first pass that it leaves such files out.
