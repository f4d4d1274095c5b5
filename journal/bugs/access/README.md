# Lessons: tokens and keys

- **A backup cannot show that nothing was revoked after it.** A restore first trusted every token that it had, and a revoked one raised the cap. Now a recovery doubts all
  access until a person confirms it ([entry](recovery-revives-access.md)).
- **Each fix that shut a thief out also locked the admin out.** That happened three times ([1](recovery-revives-access.md), [2](accept-loss-locks-out.md), [3](second-loss-locks-out.md)). Test
  a refusal together with the way out of it.
- **Check permission where the change is applied.** A check at the API, or just before the proposal, leaves a round trip in which a revoked token still saves ([entry](denied-calls.md)).
- **A denied call must be cheap.** It has passed none of the limits on real calls, so one of them deposed a leader (the same entry).
- **Two histories with the same bytes get the same answer.** That is why [one bug](safe-copy-revives-admin.md) has no fix.

## All entries

- [After an accepted loss, no token worked](accept-loss-locks-out.md)
- [One slow clock revived an expired token](clock-revives-token.md)
- [Narrow and revoked tokens did more than their roles allow](denied-calls.md)
- [Nothing named an ended key that was back in use, and a removed node's key could not be ended](ended-key-unnoticed.md)
- [A lowering with a new token waited like any other call](new-token-held-back.md)
- [The key of a node that 0.2.0 had removed could not be revoked](old-removal-keeps-key.md)
- [A recovery brought revoked tokens and keys back](recovery-revives-access.md)
- [A lost revocation could not be repeated](revocation-cannot-be-repeated.md)
- [Roots built again from the safe copy admit a revoked admin token (open)](safe-copy-revives-admin.md)
- [A second loss, or a file that was corrected late, locked the admin out](second-loss-locks-out.md)
- [Calls within their limits deposed the leader](calls-stall-roots.md)
- [Sixteen small calls took the leader past 4 GB](hostlists-expanded-uncounted.md)
- [Added roots kept their certificates through a change of all keys](added-root-keeps-old-certificate.md)
- [One token's denials hid another's](denials-go-unlogged.md)
- [Under a flood, saved notices got 504](flood-leaves-notices-in-doubt.md)
- [One import locked out all operators](one-import-locks-out-operators.md)
- [A repeated revocation took a lost circuit for a node](repeated-revocation-misses-circuit.md)
- [Retries got other answers than their first tries](saved-limit-retry-refused.md)
- [A hall's ticket could be read by all](ticket-file-open-to-all.md)
- [One agent floored a new cluster](one-agent-floors-new-cluster.md)
- [An import could repeat a padded row without bound](padded-row-is-joined-without-bound.md)
- [A lost circuit's revocation went unsaid](lost-circuit-revokes-unsaid.md)
- [Revoking a former circuit's name ends no key, and does not say so](former-circuit-revokes-unsaid.md)
- [A full disk lost the note of a revocation](full-disk-revives-admin.md)
- [A lost circuit's revoked keys work until it is added again (open)](lost-circuit-keeps-its-keys.md)
- [A recovered token could leave the cluster with no admin](recovered-token-expires-last-admin.md)
- [Expired tokens filled the list of 1,000](expired-tokens-fill-the-list.md)
- [Revoking a lost circuit's keys did nothing until it was added again](lost-circuit-keeps-its-keys.md)
- [An approval from before a revocation gave a session](approval-outlives-revocation.md)
- [A BMC's password in the wrong place went to the log](bmc-password-in-the-log.md)
- [A power cut emptied the files of `init` and `token create --out`](crash-loses-new-secrets.md)
- [`logout` said "signed out" of a session that still worked](logout-ends-nothing.md)
- [`meter check` used a person's session](meter-check-uses-a-session.md)
- [The default claim for a name can be edited at some providers](name-claim-can-be-edited.md)
- [One address could use up everybody's sign-ins](one-address-blocks-sign-in.md)
- [Sign-in failed at providers that are terse, slow or busy](real-providers.md)
- [A researcher was told that its own ended job did not exist](researcher-misses-own-jobs.md)
- [A researcher could read the machine's draw, and count others' jobs](researcher-reads-the-machine.md)
- [A researcher's denied reads left no trace](researchers-denials-go-unlogged.md)
- [A viewer's command ran as admin](session-falls-back-to-admin.md)
- [17 sign-outs ended a person's other session](sign-outs-end-another-session.md)
- [An error in the file for sign-in gave its secret to anybody](slip-hands-out-client-secret.md)
- [Revoking a token by its value published it](token-in-the-history.md)
- [A login dropped the session of another cluster at the same path](login-drops-another-clusters-session.md)
- [A hall's ticket outlived all of the hall's keys](new-keys-keep-a-halls-ticket.md)
- [One tenant's maximum slowed another's pod](pods-maximum-slows-another-tenant.md)
- [Errors still quoted secrets from files of BMCs and meters, and tokens from the command line](errors-still-quoted-secrets.md)
- [Sign-in could not start at Dex or Okta with a secret, or at Keycloak with the default scopes](particular-providers.md)
- [A power cut could undo the replacing of a file](crash-loses-a-replaced-file.md)
