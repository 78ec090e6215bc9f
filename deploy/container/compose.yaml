# One operator's nodes. docs/guides/containers.md explains how to use it.
name: gerdt

x-node: &node
  image: ${GERDT_IMAGE:-gerdt}
  pull_policy: never
  user: ${GERDT_USER:?set it to UID:GID of the owner of the key files}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits:
    nofile: 65536

x-healthcheck: &healthcheck
  interval: 10s
  start_period: 10m

services:
  validator:
    <<: *node
    profiles: [validator]
    command: [validator, run, --json, --config, validator.toml]
    # Its limits are by source address, which a published port can hide.
    network_mode: host
    volumes:
      - ${GERDT_DIRECTORY:?set it to the parent of the nodes' directories}/validator:/var/lib/gerdt
      - /tmp
    healthcheck:
      <<: *healthcheck
      test: [CMD, curl, --fail, --silent, "${GERDT_VALIDATOR_URL:-http://127.0.0.1:7601}/readyz"]

  follower:
    <<: *node
    profiles: [follower]
    command: [follower, run, --json, --config, follower.toml]
    network_mode: host
    volumes:
      - ${GERDT_DIRECTORY}/follower:/var/lib/gerdt
      - /tmp
    healthcheck:
      <<: *healthcheck
      test: [CMD, curl, --fail, --silent, "${GERDT_FOLLOWER_URL:-http://127.0.0.1:7601}/readyz"]

  # Each replica has its own volume, in which it creates its key.
  executor:
    <<: *node
    profiles: [executor]
    command: [executor, run, --json, --config, worker.toml, --drain-timeout, "90"]
    stop_grace_period: 2m
    volumes:
      - /var/lib/gerdt
      - ${GERDT_DIRECTORY}/fleet/worker.toml:/var/lib/gerdt/worker.toml:ro
      - ${GERDT_DIRECTORY}/fleet/genesis.json:/var/lib/gerdt/genesis.json:ro
      - ${GERDT_DIRECTORY}/fleet/enrolment.key:/var/lib/gerdt/enrolment.key:ro
      - /tmp
    healthcheck:
      <<: *healthcheck
      test: [CMD, curl, --fail, --silent, "${GERDT_EXECUTOR_URL:-http://127.0.0.1:7620}/readyz"]

  watcher:
    <<: *node
    profiles: [watcher]
    command: [watcher, run, --json, --config, worker.toml]
    # A drain takes as long as its leased jobs.
    stop_grace_period: 2h
    volumes:
      - ${GERDT_DIRECTORY}/watcher:/var/lib/gerdt
      - /tmp
    healthcheck:
      <<: *healthcheck
      test: [CMD, curl, --fail, --silent, "${GERDT_WATCHER_URL:-http://127.0.0.1:7620}/readyz"]
