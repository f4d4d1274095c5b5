# A large body under a new token stalled for 10 s

**Found by** an earlier check by a model.

**How it showed.** Now and then a body of 8 MB that was sent to a follower got 504 after 10 s.

**Cause.** A follower copies the accounts every 250 ms. It passed on a call whose token it lacked, but the connection stayed anonymous, and was paced at 256 KiB/s.

**A wrong guess.** It had been seen just after a viewer's refused body, so the refusal was blamed. Such checks make each token just before they use it.

**Fix.** Before a large body, a follower asks the leader about a token that it does not know. Copying its own accounts afresh would miss a log that lags.

**A second fault.** Through a follower, curl lost 13 of 40 refusals of such a body to a reset. It sends `Expect: 100-continue`, and the follower told it to go on
before the leader had. The follower now waits for the leader's word.

**Tests.** `TestAFollowerPassesOnALargeBodyUnderANewToken` and `TestAFollowerAsksForNoBodyThatTheLeaderRefuses`.

**Cost.** One more call to the leader for such a body.
