# A certificate with a negative serial number made its BMC unusable

**Found by** a reading of the code, by a model.

**Seen.** The handshake failed, even with `verify: false`.

**Cause.** Go refuses to parse such certificates by default.

**Fix.** `go.mod` allows them. They are verified like any other.

**Tests.** `TestACertificateMayHaveANegativeSerialNumber`.
