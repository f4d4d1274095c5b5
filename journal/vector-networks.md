# How can the estimator's networks be quick, in Go, and give the same answers everywhere?

They use a library's vector dot products, on numbers that are rounded so that every sum is exact.

## The problem

The [trained estimator](trained-policy.md) made a manager a tenth dearer than in 0.5.0. On 16,000 `ideal` nodes its networks were 27% of the profile, and the means over a job's nodes another 4%.
A node's network has 9,216 weights, of which about 6,900 meet an input that is not zero. Plain Go took two cycles for each. Eight at a time, the floor is about 0.3 µs.

The project has [no assembly of its own](managers-cpu.md). And a seed must replay on any processor, so sums may not depend on the instruction set.

## Options

Each is the three products of one network, in a benchmark on a busy Xeon. Repeats differed by up to a half.

| Option | µs | The same sums everywhere? |
|---|---|---|
| As it was: four rows at a time in plain Go | 4.1 | yes |
| Twelve sums kept in registers | 6.1 | yes |
| gonum's `Sgemv` | 3.8 | on x86 |
| vek's `MatMul` | 5.2 | no |
| tphakala/simd: `AddScaled` for each row | 2.1 | no |
| Its `VecMat`, in 64 bits | 4.0 | yes |
| Its dot products of 16-bit integers, a call for each unit | 2.5 | yes, but the weights would need training again |
| Its `DotProductBatch`, in 32 bits | 1.3 | no |
| **The same in 64 bits, on rounded numbers** | 1.6 | yes |
| Go's own `simd/archsimd` | 1.5 | yes, but only under an experiment's flag, which `go install` would not set |

Weights and inputs are multiples of 2⁻²¹. A product is then a multiple of 2⁻⁴², and a sum of those under 2,048 fits a float64 exactly. So neither the order of the additions nor a fused multiply can change a bit.
A larger sum would cost only that sameness. The rounding moves an input by at most 0.0005 W of a 1.9 kW range.

## What it gains and costs

| Change | By itself |
|---|---|
| Vectors | A whole run of a node's network takes 1.9 to 2.0 µs, and took 4.8 to 5.1. The networks fell from 27% of a manager's profile to 12% |
| A job's means are summed once and then divided; a device is looked up only when it changes | About 1% of the profile together |

Side by side on 8,000 `ideal` nodes, on overloaded cores, managers took 0.34 cores against 0.45. That is one run, on the Xeon.
**On AMD EPYC, with own addresses, it saves only 5%:** 116 to 125 µs a second for each node, against 122 to 132. [Whole days there](large-days.md#each-cause-by-itself) still cost managers a little more than in 0.5.0.

The weights take twice the memory, 74 KB for a node's network. Inputs that are zero are no longer skipped, so the cost now follows the number of weights. The simulator's tests and the comparison with the trainer passed unchanged.

**Wrong guess.** I expected sums in registers to beat the plain loop. They were half as slow again; why was not traced.
