# A flood of HTTPS connections delays the handshakes of a watcher on its address

**Found by** a model, by reading, as the remainder of [another bug](new-connection-waits-behind-keyless-group.md). Only a unit test has shown it.

**Symptom.** Once handshakes take [a quarter of a thread's time](exempt-handshakes-fill-listen-backlog.md), a watcher's waits behind its address's connections without a credential.
If hundreds of other addresses are busy too, it can time out, so a lie can become final.

**Cause.** A handshake precedes the credential, so the listener cannot tell the watcher's from the others.

**Rejected.** Exempting every handshake: one address could then overflow the listen backlog, and keep out watchers of every address.

**Fix.** A watcher holds [established connections](../authenticated-connections.md), so it needs no handshake, and handshakes no longer wait behind requests.

**Tests.** The listener's `handshakes` module.
