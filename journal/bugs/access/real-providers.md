# Sign-in failed at providers that are terse, slow or busy

**Found by** an independent test of access, by a model (`verified-only-in-userinfo`, `slow-provider-blamed-on-signature`, `slow-down-as-429`).

**Cause.** Userinfo was not asked for `email_verified`. Up to four requests shared 5 s. The body of a 429 was dropped.

**Fix.** Userinfo is asked for any claim that is needed, and its word counts only for the same address. Each request has 5 s, and a step 12. A 429 means `slow_down`.

**Test.** `TestTheFileSaysWhereNamesAndGroupsComeFrom` and `TestASlowOrBusyProviderStillSignsPeopleIn`.
