# editors-interrupt-kills-edit

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** The user pressed the interrupt key in an editor that survives it, as `ed` does. `readgate edit` died in silence, so nothing was saved, and the file was never named.

**Cause.** The terminal signals the command and its shell as well as the editor.

**Fix.** Both catch SIGINT and SIGQUIT while the editor runs. If the editor dies of one, the command says so, and names the file.

**Cost.** None.

**Test.** `TestEditOutlivesAKeyThatItsEditorTakes`.
