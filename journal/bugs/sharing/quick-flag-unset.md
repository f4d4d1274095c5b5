# The networks were told that quick machines were slow

**Found by** printing the networks' mean inputs in the trainer and in the simulator. On `inband`, jobs that swing faster than the sensor reads misplaced 11.7% in the product, and 7.2% in the trainer with the same weights.

**Cause.** The root may leave an offer's `Quick` unset if all devices are quick, and nearly always does. The trainer always set it. So on `ideal` and `inband` machines one input had a value that training had never seen.
A swinging job's settings then sank to its troughs, where it looks like a light job. We had blamed the gradient, and 4,500 more steps on such lessons had changed nothing.

**Fix.** A quick device's own job sets the input. The same six files now misplace 8.0%.

**Test.** `TestTheTrainerIsLikeTheProduct`, whose transcripts now leave the flag unset as the root does.
