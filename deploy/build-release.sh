#!/usr/bin/env bash
# Builds gerdt-VERSION-TARGET.tar.gz and its checksum, and prints the archive's path.
# Usage: deploy/build-release.sh [OUTPUT_DIRECTORY]   (default: target/dist)
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$(realpath --canonicalize-missing "${1:-$repository/target/dist}")
staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT
cd "$repository"

root=$staging_directory/root
cargo install --quiet --locked --no-track --no-default-features --path crates/cli --root "$root"
version=$("$root/bin/gerdt" --version)
name=gerdt-${version#gerdt }-$(rustc --print host-tuple)
cp --recursive --parents CHANGELOG.md LICENSE README.md docs journal \
    deploy/container deploy/prometheus deploy/systemd guests/examples guests/sdk "$root"
mv "$root" "$staging_directory/$name"

mkdir --parents "$output_directory"
cd "$output_directory"
tar --create --gzip --file "$name.tar.gz" --directory "$staging_directory" \
    --sort=name --owner=0 --group=0 --numeric-owner "$name"
sha256sum "$name.tar.gz" > "$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
