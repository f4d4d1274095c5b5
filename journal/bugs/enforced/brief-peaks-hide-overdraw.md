# Brief peaks hid a device that ignored its grants

**Found by** an independent test of the real programs, by a model.

**How it showed.** Stuck devices drew 3.1 kW for 0.2 s in every 6 s. They were never named, and the machine drew 160 kW under an enforced 130 kW.

**Cause.** The 5 s between two peaks forgave the first, although the job was idle then.

**Fix.** A reading that is a quarter above its bound is remembered for 5 minutes. Smaller ones are still forgiven after 5 s, since sound caps are passed by up to 19% when demand jumps. A stuck device whose peaks are as small and as brief as that cannot be told from a sound one.

**Tests.** `TestBriefPeaksFarAboveTheSettingAddUp`; script `brief-peaks-hide-overdraw`.

**Later.** A review by a model showed those smaller peaks with `small-brief-peaks-hide-overdraw`. The sixth now [names the device](../../quarantine.md#small-brief-peaks), and sets nothing aside (`TestADeviceIsNamedForSmallPeaksThatKeepComing`).
