# link-definition-cuts-section

Status: fixed.

**Found by** the independent review of the code, by a model.

**How it showed.** `[1]: https://...` and then `---` showed as a heading. The section before it lost its end, and a change to that end rejected nobody.

**Cause.** The parser was built from goldmark's block parsers alone. goldmark takes definitions out in a paragraph transformer.

**Fix.** That transformer now runs, on 64 lines at a time. The headings' levels then agree with goldmark's full parser on CommonMark's 652 examples, each also with an underline after it, and on 200,000 random joins of them.

**An option that lost.** The transformer as it is copies the paragraph's remaining lines for each definition, so by its source 100,000 definitions would take five billion copies.

**Cost.** 99,000 lines of definitions take 0.4 to 0.5 s to parse, on a busy machine. Other text pays one test for each paragraph. During a rolling upgrade the two builds may answer differently for such a section, which costs a rejection.

**Test.** `TestADefinitionOfALinkIsNoHeading` in `internal/gateway/part`.
