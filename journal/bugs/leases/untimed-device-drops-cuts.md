# An agent dropped every cut to a `redfish` device

An agent skips a cut that has less of its lease left than two writes take. On `redfish` that is 4.2 s, and a lease is 2.8 s, so every cut was skipped. No release had this device.

We first blamed the estimator. But three different ones all scored like an equal split, with under 8 changes a second on 256 nodes.

A device with no timer has no deadline to miss, so its agent now writes every grant.
