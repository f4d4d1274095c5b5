# Why does a takeover on busy cores take most of a lease?

A trace of 32,000 nodes on four overloaded cores showed two causes. The wait for a silent manager took 700 to 900 ms. The idlest manager then got most of the enclaves, and took them up one after another.

So the leader knocks at a silent manager's port, and spreads the enclaves. A deposed manager also renews until its successor has heard the nodes.
