package parts

import (
	"errors"
	"fmt"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Hardware is a part as its driver gives it, before any write is checked.
type Hardware interface {
	Describe() Description
	Limit() (power.Watts, error)
	Sense() (Reading, error)
	Save() (Registers, error)
	Close() error

	// Write hands a limit that is in range to the hardware, which may ignore it.
	Write(limit power.Watts) error

	// Restore hands what Save returned to the hardware, which may ignore it.
	Restore(Registers) error
}

// Found is hardware that a driver has found. It may overlap what another has, and its
// range is zero if the hardware does not give one.
type Found struct {
	Hardware

	// Doubt is empty, or says why the hardware should be used only if the site names it.
	Doubt string

	// LimitDoubt is empty, or says why the hardware should only be read unless the site names it.
	LimitDoubt string

	// Covered is empty, or says which other hardware counts this one's draw.
	Covered string

	// Unfit is empty, or says why the hardware must not be capped as it is now set up.
	Unfit string

	// NoLimit is empty, or says why the hardware can only be read, whatever range the site gives it.
	NoLimit string

	// Takes is all the limits that the hardware accepts, or zero if it does not say.
	Takes datasheet.Range
}

// Refusal returns why the hardware cannot be capped over a range, or "".
func (f Found) Refusal(r datasheet.Range) string {
	switch {
	case r.Min == r.Max: // It is left uncapped.
		return ""
	case f.NoLimit == "" && f.Takes.Max > 0 && (r.Min < f.Takes.Min || r.Max > f.Takes.Max) && f.Takes.Min <= f.Takes.Max:
		return fmt.Sprintf("it takes limits only from %v to %v; give --part a range within that", f.Takes.Min, f.Takes.Max)
	}
	return f.NoLimit
}

// Checked returns the part that checks each write to h, first by its range and then by reading back.
func Checked(h Hardware, access Access) Part { return checked{h, access} }

// checked does not embed its hardware, so that nothing can reach Write but through Set.
type checked struct {
	hardware Hardware
	access   Access
}

func (c checked) Describe() Description    { return c.hardware.Describe() }
func (c checked) Sense() (Reading, error)  { return c.hardware.Sense() }
func (c checked) Save() (Registers, error) { return c.hardware.Save() }
func (c checked) Close() error             { return c.hardware.Close() }

func (c checked) Limit() (power.Watts, error) {
	if d := c.Describe(); d.Fixed() {
		return d.Max, nil
	}
	return c.hardware.Limit()
}

func (c checked) Set(limit power.Watts) error {
	if err := c.set(limit); err != nil {
		return fmt.Errorf("setting %s to %v: %w", c.Describe().Name, limit, err)
	}
	return nil
}

func (c checked) set(limit power.Watts) error {
	d := c.Describe()
	switch {
	case c.access == ReadOnly:
		return ErrReadOnly
	case limit < d.Min || limit > d.Max:
		return fmt.Errorf("its range is %v to %v", d.Min, d.Max)
	case d.Fixed():
		return nil
	}
	if err := c.hardware.Write(limit); err != nil {
		return err
	}
	// Every interface holds whole watts exactly, so a lower limit means that the write wrapped.
	switch got, err := c.Limit(); {
	case err != nil:
		return fmt.Errorf("reading it back: %w", err)
	case got == Uncapped:
		return errors.New("the write was accepted, but no limit is in force")
	case got != limit:
		return fmt.Errorf("the write was accepted, but it reads back %v", got)
	}
	return nil
}
