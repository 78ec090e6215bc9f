# Build from the repository's root: docker build --file deploy/container/Dockerfile --tag gerdt .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --no-track --no-default-features --path crates/cli --root /output

FROM debian:bookworm-slim
# curl is for health checks.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm --recursive --force /var/lib/apt/lists/* \
    && install --directory --mode 1777 /var/lib/gerdt
COPY --from=build /output/bin/gerdt /usr/local/bin/gerdt
# Any user can run it. Choose the owner of the key files.
USER 10001:10001
WORKDIR /var/lib/gerdt
VOLUME /var/lib/gerdt
ENTRYPOINT ["gerdt"]
