# An OpenPGP private key was uploaded

**Found by** a model that read the search for keys.

**Cause.** The search expected dashes directly after `PRIVATE KEY`, and OpenPGP has `BLOCK` there.

**Fix.** It knows that armor, SSH2's and PuTTY's. A binary key has no marker, and is still not found.

**Test.** `the_first_line_tells_a_private_key_from_a_public_one`.
