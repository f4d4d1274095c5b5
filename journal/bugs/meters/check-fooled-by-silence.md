# `meter check` passed a meter far under its nodes

**Who found it.** A run of `meter-check-uses-a-session` with stalled processes, by a model.

**How it showed.** Once in six runs on a crowded host it printed other loads of -140 kW beside "ok".

**Cause.** One second of silent nodes passed for a swing that explained the reading.

**Fix.** Near a silence, a check holds the reading against the nodes' measured mean.

**Test.** `TestACheckIsNotFooledByASecondOfSilence`.
