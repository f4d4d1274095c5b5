# A circuit's lowest limit counted one rack's floors twice

**Found by** the promise check, as `chaos-site` with seed 9104, twice. A limit was refused with a lowest limit of 163.1 kW, where the floors came to 121.6.

**Traced** by replaying a root's log. The rack was switched off while its manager was cut off, so its nodes were not yet released. It was switched on again, and booted with new IDs at another port.
The old machines' floors were still reserved, and each new machine got a second floor. The rack lost its power again before it was adopted, so both stayed until the next `node off`, 9 s later.

**Not changed.** Both are the documented rules: a floor is freed only at the release, and a new ID at another address is a second machine. They err towards refusing a limit, and `status` names the machines.
A real agent listens on a fixed port, where a new ID counts as a reboot. Taking another port for the same machine would trust the operator's `node off` one step sooner, and gain only in tests like this one.
