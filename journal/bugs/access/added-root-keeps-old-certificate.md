# Added roots kept their certificates through a change of all keys

**Found by** an independent test of access, by a model.

**How it showed.** The new `ca.pem` failed on roots 4 and 5, and the old one still passed (`faults/access/added-root-keeps-old-certificate.sh`).

**Cause.** Nothing checked `roots/host-N.pem` against `ca.pem`.

**Fix.** A root leaves out a certificate that no CA of its own has signed, and logs that. The new shared one names it.

**Tests.** `TestAnAddedRootsCertificateEndsWithItsCA`.
