# Under a falling cap, one silent BMC wore all the others

The cap fell gently over 64 mock BMCs, of which one was silent. Each of the others was written 27 times in 30 s, against 3 with none silent.

**Cause.** The silent node held more than its offer, since it had missed a cut. At each step the policy cut a few nodes deeply, until the offers fitted. The kernel then made room for the missed cut,
and it does that by a slight cut of every node.

**Fix.** The policy's forced cuts go on until the offers fit beside what stuck nodes hold, so the kernel finds nothing to do. In the simulator, 20.0 writes a second became 6.5.

Cutting a node off did not show it. The node must fall silent with a cut on its way.

**Tests.** `TestACapThatFallsInSmallStepsCostsFewWrites`, and `silent-bmc-makes-a-ramp-wear-the-rest`.
