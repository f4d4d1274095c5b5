# NVML's error and bias were swapped

**Found by** a model that compared the sheet with the data of arXiv 2312.02741, in which an A100 was off by a steady 5.5%. The sheet gave a bias of 1%, so the promised accuracy of bills was false.

**Fix.** The bias is 6% and the error 1%. Up to the A100 the error stays 5%, since that one looks for 25 ms in 100. A write is allowed 35 ms for each GPU, in case the driver takes them in turn. RAPL also finds zones named `psys-N`.

**Not measured.** None of this was run on real hardware. AMD's and RAPL's figures have no such source, and are unchanged.

**Tests.** `TestTheSheetCoversWhatWasMeasuredOnRealGPUs`, `TestEachWattIsFoundOnce`.
