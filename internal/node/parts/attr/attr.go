// Package attr reads and writes the attributes of devices in sysfs.
package attr

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"wattlease/internal/base/power"
)

// Microwatts is the unit of power in sysfs.
type Microwatts uint64

// Watt is one watt.
const Watt Microwatts = 1_000_000

// Down rounds down to whole watts.
func (u Microwatts) Down() power.Watts { return power.Watts(u / Watt) }

// Up rounds up to whole watts.
func (u Microwatts) Up() power.Watts { return u.Down() + power.Watts(min(u%Watt, 1)) }

// Watts does not round.
func (u Microwatts) Watts() float64 { return float64(u) / float64(Watt) }

// Dir is the directory of one device.
type Dir string

// Resolve returns the directory that a link leads to. Links such as class/hwmon/hwmon3
// may lead to another device once a driver has been reloaded, so none is kept.
func Resolve(link string) (Dir, error) {
	path, err := filepath.EvalSymlinks(link)
	return Dir(path), err
}

// Path returns the path of an attribute.
func (d Dir) Path(name string) string { return filepath.Join(string(d), name) }

// Has reports whether the attribute exists.
func (d Dir) Has(name string) bool {
	_, err := os.Stat(d.Path(name))
	return err == nil
}

// Writable reports whether root may write the attribute, without opening it.
func (d Dir) Writable(name string) bool {
	info, err := os.Stat(d.Path(name))
	return err == nil && info.Mode()&0o200 != 0
}

func (d Dir) line(name string) (string, error) {
	data, err := os.ReadFile(d.Path(name))
	line, _, _ := strings.Cut(string(data), "\n")
	return strings.TrimSpace(line), err
}

// Text returns an attribute, or "" if it cannot be read.
func (d Dir) Text(name string) string {
	line, _ := d.line(name)
	return line
}

// Number returns an attribute that is a whole number.
func (d Dir) Number(name string) (uint64, error) {
	line, err := d.line(name)
	if err != nil {
		return 0, err
	}
	n, err := strconv.ParseUint(line, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s holds %.40q, which is not a number", d.Path(name), line)
	}
	return n, nil
}

// Power returns an attribute that is in microwatts, or 0 with an error.
func (d Dir) Power(name string) (Microwatts, error) {
	n, err := d.Number(name)
	return Microwatts(n), err
}

// Write writes a number. It is the only place where a driver opens a file for writing.
func (d Dir) Write(name string, n uint64) error {
	f, err := os.OpenFile(d.Path(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	size, err := fmt.Fprintln(f, n)
	if err == nil {
		// The kernel ignores this. In a tree of plain files it comes last so that no reader finds one empty.
		_ = f.Truncate(int64(size))
	}
	return errors.Join(err, f.Close())
}

// WritePower writes an attribute that is in microwatts.
func (d Dir) WritePower(name string, w power.Watts) error {
	return d.Write(name, uint64(w)*uint64(Watt))
}

// Save reads some attributes that are whole numbers.
func (d Dir) Save(names ...string) (map[string]uint64, error) {
	saved := map[string]uint64{}
	for _, name := range names {
		n, err := d.Number(name)
		if err != nil {
			return nil, err
		}
		saved[name] = n
	}
	return saved, nil
}

// Restore writes those of the named attributes that were saved, in order.
func (d Dir) Restore(saved map[string]uint64, names ...string) (err error) {
	for _, name := range names {
		if n, ok := saved[name]; ok {
			err = errors.Join(err, d.Write(name, n))
		}
	}
	return err
}
