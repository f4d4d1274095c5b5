# A forced leaving was enforced while the hall held 145 kW over a base of 80

**Found by** a model that had not written halls. The hall's nodes kept their settings and were silent, so `site leave` waited. `site leave --force` then answered "enforced after 10ms".
The manual's next step, `hall remove --force`, would have given the other 65 kW away.

**Cause.** Only the first leaving made the lower cap pending. The second waited for nothing but the tie, which it had cut itself.

**Fix.** A forced leaving makes the cap pending whenever the hall holds more than its base.

The same run showed three wrong lines of `status`, which are mended. The leaving was listed twice. The site said that the hall got "only its base" and blamed the link.
And a restored site said that it had not heard such a hall, and suggested removing it by force.

## A restored hall left with its own cap

A recovery forgets the base until the site names it again. A `site leave` in that time promised "no higher cap than the base", lowered nothing, and let the hall rise to 190 kW on a base of 100.
The site called 260 kW enforced, over settings of 350 (`restored-hall-leaves-with-its-cap`). Seeds missed it, since the site's promise does not cover a hall that has left.

**Fix.** That leaving is refused; it would have had to wait for the site anyway. A forced one goes by the backup's base.
Using that base for both was not chosen, since the restore may have lost a lowering.
