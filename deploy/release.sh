#!/bin/sh
# Builds the binaries, the deployment files and their checksums.
#
#   deploy/release.sh [OUTPUT_DIRECTORY]
#
# VERSION defaults to `git describe`. PLATFORMS is a list of GOOS/GOARCH.
set -eu

mkdir -p "${1:-dist}"
output_directory=$(cd "${1:-dist}" && pwd)
cd "$(dirname "$0")/.."
version=${VERSION:-$(git describe --tags --always --dirty)}
files=vokalo-deploy.tar.gz

for platform in ${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}; do
	file=vokalo-${platform%/*}-${platform#*/}
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
		-ldflags "-s -w -X main.releaseVersion=$version" -o "$output_directory/$file" ./cmd/vokalo
	files="$files $file"
done
tar -czf "$output_directory/vokalo-deploy.tar.gz" deploy docs

cd "$output_directory"
checksum_command=sha256sum
command -v sha256sum >/dev/null || checksum_command="shasum -a 256"
# shellcheck disable=SC2086 # both variables are lists of words
$checksum_command $files >SHA256SUMS
cat SHA256SUMS
