# Leads on the cap and real nodes

| Suspicion | Outcome |
|---|---|
| A node whose watching guard fails after a reboot is uncapped and silent under an enforced cap | Only read, and likely real for a node that is registered to enforce. The gate lets jobs start if `GUARD_MODE` is `watch`, and the roots hear nothing |
| A loop of `circuit add` breaks a limit that was saved ahead | That case was not run. `added-circuits-hold-back-lowering`, which has its cause, passes |
| A lowering is not met if `keep` nodes lose control, or a node with no hold hangs | Not tried. Nothing reaches such a node, and the manual says so |
| A floor is drawn but not reserved after a power-up before `node on`, and in like cases | Not tried. The roots cannot know of a machine that they have not heard |
| Nothing is set aside for an overdraw if several strays share a name | Only read. Each stray's overdraw is now recorded under its own ID |
| An abandoned job notice, `limit remove` or `floor set` lands late | Only read. The deadline is checked on the path that they share with `cap set`, and `late-raise-undoes-lowering` passes |
| The cap is called enforced for about 4 s after a reboot into watching | [Fixed](../bugs/enforced/reboot-into-watching.md) |
| A change is called enforced over a device whose cut a raise undid | Not tried. A related bug is [open](../bugs/enforced/overdraw-in-a-long-dip.md) |
| The guard's unit cannot write to another `--originals` | Only read. That is still so, and the manual says to add `ReadWritePaths=` |
| `check` says nothing of an accelerator with no driver | Did not reproduce: `TestAnAcceleratorThatNoDriverServesIsNamed` passes. By reading, one of the VGA class is still left out |
| A display GPU hides a missing one | Did not reproduce: `TestADisplayGPUHidesNoMissingComputeGPU` passes |
| False overdraws of watched nodes cut an enforcing rack | That case was not run. `watched-dip-passes-for-an-overdraw` shows no such overdraw now |
| An MI300A's socket is counted twice | Only read. Nothing matches an HSMP package with an amdgpu device, so it would be if both drivers show it. That was not checked against their source |
| A part that refuses writes holds its node under its floor | Not tried |
| A raise is acknowledged before it is written | Not tried. The node then has less than it was granted, which passes no limit |
| After a restore, a hung guard's watts count twice | Not tried |
| Sound `bmc` devices are named as departing on 9,600 nodes | Not tried |
| A slight overdraw on `bmc` is named after 2.4 s | Not tried |
| A package with only a long window cannot be counted | Did not reproduce: `TestAPackageTooSlowToCapIsCountedIfGivenOneFigure` passes |
| HSMP nodes dip after a cut of 1.8 s | Not tried on HSMP. [One cause](../bugs/leases/crossed-grant-delays-renewal.md) of such dips was fixed |
| A new leader can halve a part's offer at a slight cut of its circuit | Seen once, and not traced. With a few more offers in its setup, `TestASlightCutAsTheRootsReturnTakesLittleFromKeepingNodes` cut a node from 2,100 W to 1,639 W |
