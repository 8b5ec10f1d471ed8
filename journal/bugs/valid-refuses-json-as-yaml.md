# valid-refuses-json-as-yaml

Status: fixed.

**Found by** a model that sent `{"mood": "\ud83d\ude00"}` to a YAML shard under `--valid`. It got 422.

**Cause.** YAML 1.2 takes all of JSON, but the library refuses an escaped pair of surrogates. It also refuses keys of over 1,024 characters, a line break before a colon, and U+007F.

**Fix.** A text that is valid JSON is valid YAML. In any other, an escaped pair is spelt as one character before the library sees it, since a model may put a JSON string into block YAML.

**Test.** `TestYAMLTakesAllOfJSON` in `internal/gateway/syntax`.
