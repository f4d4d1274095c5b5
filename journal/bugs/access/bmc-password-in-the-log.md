# A BMC's password in the wrong place went to the log

**Found by** an independent test of access, by a model (`bmc-password-in-the-log`).

**Cause.** A missing `password_file` was named, and so was an unknown YAML alias, which is what a password that begins with a star is.

**Fix.** Neither is quoted now.

**Test.** Two cases of `TestTheFileNamesEachNodesBMCOrSaysWhatIsWrong`.
