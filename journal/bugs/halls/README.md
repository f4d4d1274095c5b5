# Bugs in sites and their halls

## All entries

- [A forced leaving was enforced while the hall held 145 kW over a base of 80](forced-leave-said-enforced.md)
- [A joining cluster dipped to its base, and its dry run said that no job would lose power](join-dips-to-base.md)
- [A site showed a draw above its enforced cap](site-draw-counted-twice.md)
- [Three ways for a site to wait for good](three-stalls.md)
