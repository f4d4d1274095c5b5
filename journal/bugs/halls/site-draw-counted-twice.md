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

Bounding this hall's draw too would hide real watts. The first fix added the hall's reported settings to the standing as it was shown. A change's outcome comes from the log,
so `cap set` still answered "enforced", and the standing forgot the hall as soon as it fell silent.

**So it is in the ledger now.** Until it first settles, a hall's terms carry the most that its nodes may have: its own cap, or its leases if those are more. The site commits that, and
`budget.committed` counts what passes the base and the loan. The standing and every outcome already went by that sum, so the first fix is deleted.

| Option | Why not |
|---|---|
| Hold the outcome back in the API | The log has already dropped the change from the pending ones, so another leader would say "enforced" |
| Commit the hall's settings | They change all the time, and may rise a moment after the answer |
| Take the excess from the headroom | The other halls would dip at each join, and the joining one would get no loan |

The price: a site is `over` for the second or so of a join if that hall's cap could pass the ceiling, even if the hall is idle. A hall that dies while joining keeps it so until it returns or is removed, and `status` says that.
A site still knows nothing of a cluster that it has never heard. Tests: `TestNoChangeAtASiteIsEnforcedWhileAJoiningHallMayPassIt`, and `joining-hall-said-enforced`.
