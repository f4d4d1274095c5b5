// An ACPI power meter with a cap, in milliwatts. Its registers are those of hardware/hardware.c.
DefinitionBlock ("", "SSDT", 2, "TEST", "METER", 1)
{
    Device (\_SB.PMI0)
    {
        Name (_HID, "ACPI000D")
        Name (_UID, 0)
        Name (AVGI, 100) // the milliseconds that a reading averages

        OperationRegion (REGS, 0x80, 0, 12)
        Field (REGS, DWordAcc, NoLock, Preserve) { LIMT, 32, DRAW, 32, FAIL, 32 }

        // It measures and caps, is 98% accurate, samples every 100 ms, and takes caps from 1.2 kW to 3.1 kW.
        Method (_PMC) { Return (Package () { 0x05, 0, 0, 98000, 100, 100, 1000, 0xFFFFFFFF, 0xFFFFFFFF, 1200000, 3100000, "test", "1", "node" }) }
        Method (_PMD) { Return (Package () { \_SB }) }
        Method (_PMM) { Return (DRAW) }
        Method (_GAI) { Return (AVGI) }
        Method (_PAI, 1)
        {
            AVGI = Arg0
            Return (0)
        }
        Method (_GHL) { Return (LIMT) }
        Method (_SHL, 1)
        {
            LIMT = Arg0
            Return (FAIL)
        }
    }
}
