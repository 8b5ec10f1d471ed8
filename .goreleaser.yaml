# goreleaser release --snapshot --clean builds all of this into dist/, and publishes nothing.
version: 2
project_name: readgate

before:
  hooks:
    - rm -rf bin/release-docs
    - go run ./packaging/docs bin/release-docs

builds:
  - main: ./cmd/readgate
    env: [CGO_ENABLED=0]
    targets: [linux_amd64, linux_arm64, darwin_arm64]
    flags: [-trimpath]
    ldflags: ["-s -w -X main.version={{ .Version }}"]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - wrap_in_directory: true
    files:
      - { src: bin/release-docs, dst: . }

nfpms:
  - formats: [deb]
    section: net
    maintainer: Readgate maintainers <maintainers@readgate.example>
    description: Gateway that rejects agents' commits made on stale reads
    dependencies: [passwd, procps]
    contents:
      - { src: packaging/readgate.service, dst: /usr/lib/systemd/system/readgate.service }
      - { src: bin/release-docs, dst: /usr/share/doc/readgate, type: tree }
    scripts:
      postinstall: packaging/postinst
      preremove: packaging/prerm

changelog:
  disable: true # CHANGELOG.md is the record
