# Encoding a curve wrote to it

**Found by** the race detector, in CI.

**How it showed.** A hall's root sent the curve of no wants, which all roots of a process share, while another read it.

**Cause.** One function both encodes and decodes a curve, and stored each knot either way. The values were the same, so nothing else showed.

**Fix.** It stores them only when it decodes.

**Test.** `TestEncodingACurveOnlyReadsIt`, under the race detector.
