# TLS for the API

## Problem

Rivals' machines talk over the internet, and `rpc_url` had to be `http`. Proofs and signatures protect integrity, but
anyone on the path could read requests and drop a chosen challenge. A proxy did not help: clients refused its URL.

## Options

| Trust | Verdict |
|---|---|
| A certificate derived from the operator key, which the genesis already has | Needs no files and never expires. But curl, Prometheus and proxies cannot verify it, a configured URL names no key, and it needs a verifier of our own |
| Root certificates in each configuration file | Four kinds of configuration, and the validator's three internal clients |
| The system's roots, replaced by `SSL_CERT_FILE` | Chosen. It is one library call, and the same for every role and for Python |

Only the last was built.

The library's verifier loads the roots when a client is built, and fails on a system without any. A chain with only `http`
URLs must not depend on them, so the HTTPS client is built at the first request that needs it.

The handshake runs in the connection's task, after the connection has entered the table. So a stalled handshake delays no
other connection, and is evicted like any other.
