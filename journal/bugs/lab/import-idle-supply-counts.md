# A supply on standby counted at its last reading

**Found by** an independent test, by a model. One of a node's two supplies went to 0 W, and the other carried its 2,000 W. The trace played 3,000 W.

**Cause.** A zero among sensors that otherwise never read zero is a gap, which keeps the last reading. That is right for a GPU.

**Options.** Believing a zero only where the other device rises would need no names. But supplies go on standby when the load falls, and then nothing rises.

**Fix.** A supply's zero is believed while another supply of its node reads more. Supplies are known by their column's name, or by their own.

**Test.** Three rows of `TestAFileIsReadRightOrRefusedForItsCause`; on the program `import-idle-supply-counts`.
