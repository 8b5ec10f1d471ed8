version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - errorlint
    - misspell
    - revive
    - unconvert
  exclusions:
    presets:
      - std-error-handling # Close, Flush and printing may go unchecked
    rules:
      # These methods say the same on every type that has them.
      - linters: [revive]
        text: exported method \S+\.Fields should have comment

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
