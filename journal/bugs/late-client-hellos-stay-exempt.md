# Connections that delayed their handshake escaped its time limit

**Found by** the tester of downloads, a model, as the remainder of [another bug](exempt-handshakes-fill-listen-backlog.md).

**Symptom.** One address opened 8,000 connections and then started their handshakes. Other addresses waited for 12 s.

**Cause.** The exemption was decided at the accept, before any time was charged.

**Fix.** It is decided at each poll. The charge is CPU time, so a pause of the process costs no exemptions.

**Cost.** A handshake can lose its exemption midway.

**Test.** `an_accepted_connection_loses_its_exemption_with_the_exempt_time`.
