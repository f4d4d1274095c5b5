# The default claim for a name can be edited at some providers

**Found by** an independent test of access, by a model, by reading.

**Cause.** OpenID Connect lets a provider have people choose their `preferred_username`. A researcher could then take another's name, and see that one's jobs.

**Fix.** The file must name the claim. A default of `sub` lost, since it matches no scheduler's user names.

**Cost.** Sign-in stops at an upgrade until the file has `name_claim`.

**Test.** A case of `TestTheFileForSignInNamesItsFaults`.
