version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - revive
    - unconvert
  settings:
    # Imports point one way. Each group names the groups below it that it may use; tests may use any.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          deny: &internal
            - pkg: readgate/internal/
              desc: imports point one way; see .golangci.yml and docs/architecture.md
          allow:
            - readgate/internal/base/
        # The core has no network, disk or clock, so it may use only these. Package wire is a codec.
        core:
          files: ["**/internal/core/**", "**/internal/net/wire/*.go", "!$test"]
          list-mode: strict
          allow:
            - readgate$
            - readgate/internal/core/
            - readgate/internal/net/wire$
            - readgate/internal/base/assert$
            - readgate/internal/base/prefetch$
            - readgate/internal/base/recent$
            - readgate/internal/base/networks$
            - readgate/internal/base/timing$
            - github.com/bits-and-blooms/bloom/v3$
            - bytes
            - cmp
            - compress/flate
            - context
            - encoding/binary
            - errors
            - fmt
            - io$
            - iter
            - maps
            - math
            - regexp
            - slices
            - sort
            - strconv
            - strings
            - sync
            - time
            - unicode
            - unsafe
        net:
          files: ["**/internal/net/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/net/
        storage:
          files: ["**/internal/storage/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/
            - readgate/internal/net/wire$
            - readgate/internal/storage/
        consensus:
          files: ["**/internal/consensus/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/
            - readgate/internal/net/
            - readgate/internal/storage/
            - readgate/internal/consensus
        # The parts of consensus and of replica know nothing of the package that assembles them.
        parts:
          files: ["**/internal/consensus/*/*.go", "**/internal/replica/*/*.go", "!$test"]
          list-mode: lax
          deny:
            - pkg: readgate/internal/consensus$
              desc: imports point one way; see .golangci.yml and docs/architecture.md
            - pkg: readgate/internal/replica$
              desc: imports point one way; see .golangci.yml and docs/architecture.md
        replica:
          files: ["**/internal/replica/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/
            - readgate/internal/net/
            - readgate/internal/storage/
            - readgate/internal/consensus
            - readgate/internal/replica
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/
            - readgate/internal/net/
            - readgate/internal/storage/
            - readgate/internal/consensus
            - readgate/internal/replica
            - readgate/internal/gateway
        # Making content is pure. It needs parsers, which the core may not have, but knows no replica, cache or session.
        compose:
          files:
            - "**/internal/gateway/compose/*.go"
            - "**/internal/gateway/edit/*.go"
            - "**/internal/gateway/merge/*.go"
            - "**/internal/gateway/merge/audit/*.go"
            - "**/internal/gateway/part/*.go"
            - "**/internal/gateway/patch/*.go"
            - "**/internal/gateway/syntax/*.go"
            - "!$test"
          list-mode: lax
          deny:
            - pkg: readgate/internal/
              desc: making content is pure; see internal/gateway/compose
            - pkg: net
              desc: making content is pure; see internal/gateway/compose
            - pkg: os
              desc: making content is pure; see internal/gateway/compose
          allow:
            - readgate/internal/base/charset$
            - readgate/internal/base/pure$
            - readgate/internal/core/
            - readgate/internal/gateway/edit$
            - readgate/internal/gateway/merge$
            - readgate/internal/gateway/merge/audit$
            - readgate/internal/net/wire$
            - readgate/internal/gateway/part$
            - readgate/internal/gateway/patch$
            - readgate/internal/gateway/syntax$
            - readgate/internal/storage/delta$
        node:
          files: ["**/internal/node/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/
            - readgate/internal/net/
            - readgate/internal/storage/
            - readgate/internal/consensus
            - readgate/internal/replica
            - readgate/internal/gateway
            - readgate/internal/node
        server:
          files: ["**/internal/server/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/
            - readgate/internal/net/
            - readgate/internal/storage/
            - readgate/internal/consensus
            - readgate/internal/gateway
            - readgate/internal/node$
            - readgate/internal/server/
        # The path that all requests share knows no protocol.
        edge:
          files: ["**/internal/server/edge/**", "!$test"]
          list-mode: lax
          deny: &server
            - pkg: readgate/internal/server/
              desc: the shared path knows no protocol, and no protocol knows another; see docs/design/gateway.md
          allow:
            - readgate/internal/server/access$
            - readgate/internal/server/api$
            - readgate/internal/server/http1$
            - readgate/internal/server/identity$
            - readgate/internal/server/meaning$
            - readgate/internal/server/schedule$
        # Only package httpapi knows all the fronts.
        fronts:
          files: ["**/internal/server/restapi/**", "**/internal/server/s3api/**", "**/internal/server/mcpapi/**", "**/internal/server/adminapi/**", "!$test"]
          list-mode: lax
          deny: *server
          allow:
            - readgate/internal/server/access$
            - readgate/internal/server/api$
            - readgate/internal/server/edge$
            - readgate/internal/server/http1$
            - readgate/internal/server/identity$
            - readgate/internal/server/meaning$
            - readgate/internal/server/sigv4$
            - readgate/internal/server/urltext$
        schedule:
          files: ["**/internal/server/schedule/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
        # HTTP/1.1 knows no session, key or gateway. Package delivery has the type of an answer's fate.
        http1:
          files: ["**/internal/server/http1/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/delivery$
            - readgate/internal/net/socket$
        cli:
          files: ["**/internal/cli/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/core/
            - readgate/internal/net/
            - readgate/internal/storage/
            - readgate/internal/node$
            - readgate/internal/server/
            - readgate/internal/cli/
        # What judges the product from outside shares none of its logic.
        checker:
          files: ["**/internal/verify/check/**", "**/internal/verify/history/**", "**/internal/verify/swarm/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - readgate/internal/base/
            - readgate/internal/net/socket$
            - readgate/internal/net/wire$
            - readgate/internal/verify/history$
    # The core uses package time for durations, and package fmt for text.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|context\.With(Timeout|Deadline).*|fmt\.(Print|Scan).*)$
          msg: the core has no clock, and no input or output
        - pattern: ^(renameio\..*|(os|os\.Root|syscall|unix|vfs\.FS|vfs\.Default)\.Rename.*)$
          msg: a loss of power undoes a bare rename; use package durable
        - pattern: ^pebble\.DB\.New(EventuallyFileOnly)?Snapshot$
          msg: a snapshot keeps purged values past a wipe; use pebbledb.ScanTogether
  exclusions:
    presets:
      - std-error-handling # Close, Flush and printing may go unchecked
    rules:
      - linters: [forbidigo]
        text: the core has no clock
        path-except: ^internal/(core|net/wire)/
      - linters: [forbidigo]
        path: ^internal/storage/durable/
      - linters: [forbidigo]
        path: _test\.go$
      # These methods say the same on every type that has them.
      - linters: [revive]
        text: exported method \S+\.Fields should have comment

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
