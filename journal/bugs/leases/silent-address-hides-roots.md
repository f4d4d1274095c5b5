# A silent IPv4 address hid roots that answered on IPv6

**Suspected** from reading, by a model, and then shown on real processes (`silent-address-hides-roots`).

**How it showed.** The roots' names had both kinds of address, and a firewall dropped IPv4. The roots and the CLI worked, and every node stayed at its floor.

**Cause.** Managers and agents took the IPv4 address whenever they had a route to it.

**Fix.** A process that has heard nobody for 3 s sends to both, and goes over to the other address of each root that answers there.

Taking the addresses in turn was not chosen: after an outage, a healthy site could be on a dead one for 10 s. Nor was a trial over TCP, which thousands of agents would make at once.

**Cost.** With such names, a root can get both copies after a silence, and counts the second as a replay. A process that hears some root does not search for the others.

**Test.** `TestASilentRootIsAlsoTriedAtItsAddressOfTheOtherFamily`.
