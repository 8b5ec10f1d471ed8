# binary-type-gains-charset

Status: fixed.

**Found by** a model, as a lead after [kept-type-gains-no-charset](kept-type-gains-no-charset.md).

**How it showed.** A PDF whose bytes are valid UTF-8, written with no type over a shard of `application/pdf`, gave that type `; charset=utf-8`. So did a write in JSON, such as an append.

**Cause.** Content that is UTF-8 and not all ASCII was taken for text, whatever its type.

**Fix.** Images, audio, video, fonts and the common binary formats gain no such label, unless they are XML or JSON. Under an unknown type such content is still taken for text, since a missing charset garbles text, and a needless one changes no byte.

**Cost.** None.

**Test.** `TestRefitChangesACharsetOnlyWhereTheBytesShowAnother` and `TestTextThatIsAddedGivesABinaryTypeNoCharset` in `internal/base/charset`.
