# The image holds one static binary, and the public authorities by which a backup verifies S3.
# Build it with: podman build -t readgate .
FROM golang:1.26 AS build
ARG VERSION=dev
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X main.version=$VERSION" -o /root/image/usr/bin/readgate ./cmd/readgate \
 && install -d -m 770 /root/home/readgate

FROM scratch
COPY --from=build /root/image /
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=7400:7400 /root/home /var/lib
USER 7400:7400
EXPOSE 7400 7500
ENTRYPOINT ["/usr/bin/readgate"]
