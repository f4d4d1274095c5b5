// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
/*
 * The power hardware of a test guest, below the kernel's own drivers: the registers of an ACPI
 * meter or of two RAPL packages. After every write it logs what the part may now draw, so the
 * tests see the limits without asking any process. It is written for Linux 6.1.
 */
#define pr_fmt(fmt) "hardware: " fmt

#include <linux/acpi.h>
#include <linux/intel_rapl.h>
#include <linux/kthread.h>
#include <linux/module.h>
#include <linux/sched.h>
#include <uapi/linux/sched/types.h>

static bool rapl;
module_param(rapl, bool, 0444);
MODULE_PARM_DESC(rapl, "Have two RAPL packages in place of the meter");

static bool failing, ignoring, locked;
module_param(failing, bool, 0644);
MODULE_PARM_DESC(failing, "Refuse writes with an error");
module_param(ignoring, bool, 0644);
MODULE_PARM_DESC(ignoring, "Drop writes with no error");
module_param(locked, bool, 0644);
MODULE_PARM_DESC(locked, "Set the lock bit of the RAPL limits, as firmware may");

static bool mute;
module_param(mute, bool, 0644);
MODULE_PARM_DESC(mute, "Fail every read of the meter's limit and draw");

static ulong reads;
module_param(reads, ulong, 0444);
MODULE_PARM_DESC(reads, "How often a RAPL register has been read");

static bool takes_writes(void)
{
	return !failing && !ignoring && !locked;
}

/* The meter's node would draw 2.97 kW, and comes out of a reset uncapped. */
static u64 meter_limit_mw = 3100000;
#define METER_DEMAND_MW 2970000ULL

static void meter_log(void)
{
	pr_info("meter may draw %llu W\n", DIV_ROUND_UP(meter_limit_mw, 1000));
}

/* The offsets are those of the field REGS in meter.asl. */
static acpi_status meter_access(u32 function, acpi_physical_address offset, u32 bits, u64 *value, void *handler, void *region)
{
	if (function == ACPI_WRITE) {
		if (takes_writes())
			meter_limit_mw = *value;
		meter_log();
	} else if (mute && offset < 8) {
		return AE_ERROR;
	} else if (offset == 0) {
		*value = meter_limit_mw;
	} else if (offset == 4) {
		*value = min(meter_limit_mw, METER_DEMAND_MW);
	} else {
		*value = failing ? 2 : 0; /* ACPI's "unknown hardware error" */
	}
	return AE_OK;
}

/*
 * The registers of a package are laid out as Intel's are. Power is in eighths of a watt, energy in
 * 2^-14 J and time in 2^-10 s. A package is rated for 350 W, and would draw 340 W.
 */
#define PACKAGES 2
#define UNITS 0xa0e03ULL
#define RATED_W 350ULL
#define PEAK_W 420ULL
#define DEMAND_W 340ULL
#define POWER_MASK 0x7fffULL
#define ENABLED BIT_ULL(15)
#define LOCKED BIT_ULL(63)
#define ONE_SECOND (10ULL << 17)

enum { REG_UNITS = 1, REG_LIMIT, REG_ENERGY, REG_INFO, REGS };

static DEFINE_SPINLOCK(packages_lock);
static struct package {
	struct rapl_if_priv interface;
	u64 limit; /* the long-term limit is its low half, and the short-term limit its high half */
	u64 nanojoules, counted_until;
} packages[PACKAGES];

static u64 watts_of(u32 half)
{
	return half & ENABLED ? DIV_ROUND_UP(half & POWER_MASK, 8) : PEAK_W;
}

/* A package may burst up to the higher of its two limits, so both must be set. */
static u64 may_draw(struct package *p)
{
	return max(watts_of(p->limit), watts_of(p->limit >> 32));
}

static void package_log(struct package *p)
{
	pr_info("package-%td may draw %llu W\n", p - packages, may_draw(p));
}

static void count_energy(struct package *p)
{
	u64 now = ktime_get_ns();

	p->nanojoules += min(may_draw(p), DEMAND_W) * (now - p->counted_until);
	p->counted_until = now;
}

static int package_read(int cpu, struct reg_action *action)
{
	struct package *p = &packages[action->reg / REGS];

	spin_lock(&packages_lock);
	count_energy(p);
	reads++;
	switch (action->reg % REGS) {
	case REG_UNITS:
		action->value = UNITS;
		break;
	case REG_LIMIT:
		action->value = p->limit | (locked ? LOCKED : 0);
		break;
	case REG_ENERGY:
		action->value = (u32)(p->nanojoules / 1000 * 16384 / 1000000);
		break;
	case REG_INFO:
		action->value = RATED_W * 8 | PEAK_W * 8 << 32;
		break;
	}
	spin_unlock(&packages_lock);
	action->value &= action->mask;
	return 0;
}

static int package_write(int cpu, struct reg_action *action)
{
	struct package *p = &packages[action->reg / REGS];

	spin_lock(&packages_lock);
	count_energy(p);
	if (takes_writes())
		p->limit = (p->limit & ~action->mask) | action->value;
	package_log(p);
	spin_unlock(&packages_lock);
	return failing || locked ? -EIO : 0;
}

static int add_packages(void)
{
	struct powercap_control_type *control = powercap_register_control_type(NULL, "intel-rapl", NULL);
	int i, err = PTR_ERR_OR_ZERO(control);

	for (i = 0; i < PACKAGES && !err; i++) {
		struct package *p = &packages[i];
		u64 *regs = p->interface.regs[RAPL_DOMAIN_PACKAGE];

		p->limit = (RATED_W * 8 | ENABLED | ONE_SECOND) | (PEAK_W * 8 | ENABLED) << 32;
		p->interface.control_type = control;
		p->interface.read_raw = package_read;
		p->interface.write_raw = package_write;
		p->interface.limits[RAPL_DOMAIN_PACKAGE] = 2;
		p->interface.reg_unit = i * REGS + REG_UNITS;
		regs[RAPL_DOMAIN_REG_LIMIT] = i * REGS + REG_LIMIT;
		regs[RAPL_DOMAIN_REG_STATUS] = i * REGS + REG_ENERGY;
		regs[RAPL_DOMAIN_REG_INFO] = i * REGS + REG_INFO;
		package_log(p);

		/* The driver names a package after its processor's socket, and the guest has only one. */
		cpu_data(0).phys_proc_id = i;
		err = PTR_ERR_OR_ZERO(rapl_add_package(0, &p->interface));
		cpu_data(0).phys_proc_id = 0;
	}
	return err;
}

/*
 * The guest's clock counts instructions, except while its processor halts: then it follows the
 * host's, and jumps whenever the host stalls. So the processor is kept busy with instructions that
 * cost the emulator nothing when it is idle.
 */
static void pass_time(void)
{
	asm volatile(".rept 4000; nop; .endr");
}

static int never_halt(void *unused)
{
	sched_setattr_nocheck(current, &(struct sched_attr){ .sched_policy = SCHED_IDLE });
	while (!kthread_should_stop()) {
		pass_time();
		cond_resched();
	}
	return 0;
}

static int __init hardware_init(void)
{
	int err = PTR_ERR_OR_ZERO(kthread_run(never_halt, NULL, "never-halt"));

	if (err)
		return err;
	if (rapl)
		return add_packages();
	meter_log();
	return ACPI_FAILURE(acpi_install_address_space_handler(ACPI_ROOT_OBJECT, 0x80, meter_access, NULL, NULL)) ? -ENODEV : 0;
}
module_init(hardware_init);

MODULE_DESCRIPTION("Power hardware for the tests of wattlease");
MODULE_LICENSE("GPL"); /* which the kernel's headers define to include dual licences */
