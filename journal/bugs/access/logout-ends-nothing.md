# `logout` said "signed out" of a session that still worked

**Found by** an independent test of access, by a model (`logout-at-a-rehearsal-ends-nothing`, `logout-ignores-the-session-in-use`).

**Cause.** Any 401 was taken for "ended already", and `--token-file` was never read.

**Fix.** A refusal of a session has a cause, and only `session_over` counts as ended. At a rehearsal the file is kept. A session that a flag or the environment gives is the one that is ended.

**Test.** `TestASignOutAtARehearsalDoesNotSucceed` and `TestSigningInOnTheCommandLine`.
