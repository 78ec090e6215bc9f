# A flood of HTTPS connections delays the handshakes of a watcher on its address

**Open. Found by** a model, by reading, as the remainder of [another bug](new-connection-waits-behind-keyless-group.md). Only a unit test has shown it.

**Symptom.** Once handshakes take [a quarter of a thread's time](exempt-handshakes-fill-listen-backlog.md), a watcher's waits behind its address's connections without a credential.
If hundreds of other addresses are busy too, it can time out, so a lie can become final.

**Cause.** A handshake precedes the credential, so the listener cannot tell the watcher's from the others.

**Rejected.** Exempting every handshake: one address could then overflow the listen backlog, and keep out watchers of every address.

**Test.** `a_handshake_does_not_wait_after_many_others_of_its_address`, expected to fail.
