# A forced leaving was enforced while the hall held 145 kW over a base of 80

**Found by** a model that had not written halls. The hall's nodes kept their settings and were silent, so `site leave` waited. `site leave --force` then answered "enforced after 10ms".
The manual's next step, `hall remove --force`, would have given the other 65 kW away.

**Cause.** Only the first leaving made the lower cap pending. The second waited for nothing but the tie, which it had cut itself.

**Fix.** A forced leaving makes the cap pending whenever the hall holds more than its base.

The same run showed three wrong lines of `status`, which are mended. The leaving was listed twice. The site said that the hall got "only its base" and blamed the link.
And a restored site said that it had not heard such a hall, and suggested removing it by force.
