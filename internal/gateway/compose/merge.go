package compose

import (
	"bytes"

	"readgate"
	"readgate/internal/gateway/merge"
)

// ShareDeclared gives the draft a parsed text of its present content, so that it need not parse that again.
func (d *Draft) ShareDeclared(text *merge.Text) { d.declared = text }

// Declared returns the present content as the text of a declared shard. It outlasts the draft.
func (d *Draft) Declared(as *merge.Declaration) *merge.Text {
	if d.declared == nil || d.declared.Declaration != as {
		d.declared = as.Parse(bytes.Clone(d.doc.Content))
	}
	return d.declared
}

func (d *Draft) merge(w Write) Result {
	made, err := w.Claim.On(d.Declared(w.Claim.Declaration()))
	if err != nil {
		return Result{Mismatch: err}
	} else if len(made.Content()) > readgate.MaxShardBytes {
		return Result{Mismatch: shardTooLarge(w.Shard)}
	}
	d.replace(made.Content())
	d.declared = made
	return Result{}
}
