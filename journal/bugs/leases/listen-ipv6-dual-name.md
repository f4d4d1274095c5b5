# An agent on IPv6 called the roots' IPv4 addresses

**Found by** an independent test of the core, by a model.

**How it showed.** The roots' names had both kinds of address, and an agent listened on an IPv6 one. It was never heard, and its nodes stayed at their floors (`faults/leases/listen-ipv6-dual-name.sh`).

**Cause.** Managers and agents always took a name's first IPv4 address.

**Fix.** They first ask the kernel to which of the addresses their socket has a route. An address that has a route but does not answer needed [another fix](silent-address-hides-roots.md).

**Test.** `TestANameResolvesToAnAddressThatTheSocketCanReach`.

**Cost.** One socket is opened and closed for each address at each lookup.
