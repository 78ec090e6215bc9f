# A self-signed certificate could certify any host

**Found by** a model that tested the operator's tools.

**How it showed.** A client that trusted only alpha's certificate accepted one for another host that alpha's key had signed.

**Cause.** Every certificate in `SSL_CERT_FILE` is a trust anchor, whose `CA:FALSE` and host names the library ignores.

**Fix.** The documented command adds `nameConstraints`, which the library enforces for an anchor. They must also exclude all IP addresses,
because a permitted DNS name restricts only DNS names.

**Cost.** Existing certificates must be created again, and an operator must check the constraints of those that it accepts.

**Test.** `the_documented_self_signed_certificate_certifies_no_other_host` runs the manual's command.
