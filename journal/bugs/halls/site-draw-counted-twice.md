# A site showed a draw above its enforced cap

**Found by** the author of halls, once, just after a join: 311.5 kW under 300. [A record](../../promise-check-halls.md) then had it in 140 of 1,826 reads, with or
without a join. A shorter run had 443 kW under 420. The devices' settings never passed the cap, so only the display was wrong.

**Cause.** A hall gives watts back as soon as its cuts are acknowledged, which is before its sensors show them. The site added that reading to a newer one from the hall that got the watts.
A hall that had left kept its last reading for 3 s, and then counted as nothing, though it may draw its base.

| Fix | Reads above the ceiling |
|---|---|
| None | 140 of 1,826 |
| Bound a hall's draw by its base and loan, while it says that some cut is unproven | 3 of 1,397. That word can be older than the totals, and a hall that fell silent kept its last reading |
| **Bound it whenever none of its devices departs or is watched** | See the record |

The price is that an overdraw shows at the site only once its hall has noticed it, which takes up to 2 s, and one within the sensors' error never does. A hall's own `status` has what its sensors say.
A hall that has left now counts at its base. One that is still joining is shown as it is: the site's cap does not cover it yet, so the sum can truly pass the cap until `site join` is enforced.

**That left the word wrong.** A later record had 448 kW beside an "enforced" 416 kW, in 1 of 2,614 reads. The figure was true, since a hall was joining from 190 kW. But the
standing came from the ledger alone, which has only that hall's base and loan. In the simulator, the site showed settings of 23,992 W under an enforced 17,200 W.

Bounding this hall's draw too would hide real watts. So what it holds above its base and loan now counts in `enforced_w`, and the standing is `over` while that passes the ceiling. No loan changes.
The site still knows nothing of a cluster that it does not hear, and the outcome of a change, such as `cap set`, still goes by the ledger alone.
