# docker build --build-arg VERSION="$(git describe --tags --always --dirty)" -t vokalo .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X main.releaseVersion=$VERSION" -o /vokalo ./cmd/vokalo && mkdir /data
# The image's user is not root, and needs this capability for ports below 1024. BuildKit copies it with the file.
RUN apt-get update -qq && apt-get install -y -qq libcap2-bin && setcap cap_net_bind_service=+ep /vokalo

# The binary needs glibc, and signs with libcrypto if it has an RSA certificate.
FROM debian:stable-slim
RUN apt-get update -qq && apt-get install -y -qq --no-install-recommends openssl && rm -rf /var/lib/apt/lists
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /vokalo /vokalo
COPY --from=build --chown=65532:65532 /data /var/lib/vokalo
USER 65532:65532
VOLUME /var/lib/vokalo
# A relay drains on SIGTERM: run it with --stop-timeout 90.
STOPSIGNAL SIGTERM
ENTRYPOINT ["/vokalo"]
