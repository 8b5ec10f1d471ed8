# sync-plants-hooks

Status: fixed.

**Found by** the independent review of the manual and the journal, by a model.

**How it showed.** Whoever could write the folder could put a hook where `core.hooksPath` points, or change a bare repository's `config`. The manual only warned.

**Cause.** Sync knew git's own files only by the name `.git`, and by `HEAD`.

**Fix.** Before it writes or removes a file, it asks git for its hooks, its files of configuration, and the programs that those name. It also refuses `.gitignore`, `.gitattributes`, `.gitmodules`, and the layout of any folder that has a git's `HEAD`.

**Siblings.** Hooks that are links into the work tree, husky's folder, and an included file that does not exist yet. A script that a hook goes on to call cannot be known.

**Test.** `TestNothingIsWrittenThatGitHeeds`, in `internal/cli/mirror`.
